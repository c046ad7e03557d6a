package archive

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"strconv"

	"lifeboat/internal/model/event"
	"lifeboat/internal/service/export/jsontext"
)

// The body comes last, so that it can be cut out of its line byte for byte.
const beforeBody = `,"body":`

var errNotAnEntry = errors.New("it is not an entry as a server writes them")

func appendEntry(b []byte, e *event.Entry) []byte {
	b = jsontext.AppendPosition(append(b, `{"position":`...), e.Position)
	b = strconv.AppendInt(append(b, `,"stamped":`...), e.Stamped, 10)
	b = strconv.AppendBool(append(b, `,"essential":`...), e.Essential)
	b = jsontext.AppendID(append(b, `,"id":`...), e.ID)
	if e.After.Counter != 0 {
		b = jsontext.AppendID(append(b, `,"after":`...), e.After)
	}
	b = strconv.AppendInt(append(b, `,"time":`...), e.Time, 10)
	b = jsontext.AppendString(append(b, `,"kind":`...), e.Kind)
	b = append(b, `,"entities":[`...)
	for i, entity := range e.Entities {
		if i > 0 {
			b = append(b, ',')
		}
		b = jsontext.AppendEntity(append(b, '{'), entity)
		b = append(strconv.AppendUint(append(b, `,"count":`...), uint64(e.Counts[i]), 10), '}')
	}
	b = jsontext.AppendSpans(append(b, `],"seen_all":`...), e.Seen.All)
	b = jsontext.AppendSpans(append(b, `,"seen_essential":`...), e.Seen.Essential)
	if e.Fields != "" {
		b = append(hex.AppendEncode(append(b, `,"fields":"`...), []byte(e.Fields)), '"')
	}
	b = append(b, beforeBody...)
	if e.Body == nil {
		return append(b, "null}"...)
	}
	return append(append(b, e.Body...), '}')
}

// entryLine is an entry's line, less its body.
type entryLine struct {
	Position  event.Position `json:"position"`
	Stamped   int64          `json:"stamped"`
	Essential bool           `json:"essential"`
	ID        event.ID       `json:"id"`
	After     event.ID       `json:"after"`
	Time      int64          `json:"time"`
	Kind      string         `json:"kind"`
	Entities  []struct {
		event.Entity
		Count uint32 `json:"count"`
	} `json:"entities"`
	SeenAll       [][2]event.Position `json:"seen_all"`
	SeenEssential [][2]event.Position `json:"seen_essential"`
	Fields        string              `json:"fields"`
}

// parseEntry takes only what appendEntry writes. Otherwise a line could show a reader something that is not hashed,
// such as a second "kind". The body shares the line's memory.
func parseEntry(line []byte) (*event.Entry, error) {
	head, body, found := bytes.Cut(line, []byte(beforeBody))
	var in entryLine
	if !found || json.Unmarshal(append(bytes.Clone(head), '}'), &in) != nil || !in.Position.Span().Valid() {
		return nil, errNotAnEntry
	}
	e := &event.Entry{Position: in.Position, Stamped: in.Stamped, Essential: in.Essential}
	e.Event = event.Event{ID: in.ID, After: in.After, Time: in.Time, Kind: in.Kind}
	e.Seen = event.Seen{All: spansOf(in.SeenAll), Essential: spansOf(in.SeenEssential)}
	fields, _ := hex.DecodeString(in.Fields) // if this fails, the line differs from the one that is written below
	e.Fields = event.Fields(fields)
	for _, entity := range in.Entities {
		e.Entities = append(e.Entities, entity.Entity)
		e.Counts = append(e.Counts, entity.Count)
	}
	body = bytes.TrimSuffix(body, []byte("}"))
	if string(body) != "null" {
		e.Body = body
	}
	if len(e.Entities) == 0 || !e.Fields.Valid() || e.CheckBlob() != nil || !bytes.Equal(appendEntry(nil, e), line) {
		return nil, errNotAnEntry
	}
	return e, nil
}

func spansOf(pairs [][2]event.Position) (spans event.Spans) {
	for _, pair := range pairs {
		spans = append(spans, event.Span{Term: pair[0].Term, From: pair[0].Seq, To: pair[1].Seq})
	}
	return spans
}
