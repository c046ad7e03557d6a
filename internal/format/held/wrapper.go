package held

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"

	"lifeboat/internal/model/event"
)

// A wrapper is an ordinary outside write, so copies, shares, spares, sticks and archives carry it as they do any other. Its body
// is a piece of a record:
//
//	{"of": the first 16 bytes of the record's SHA-256, "piece": from 0, "pieces": how many, "data": those bytes}
//	record = entry | 'W' event
//
// Bytes are in base 64. A wrapper's id comes from its body, so every server wraps a record alike, and two writes with one id
// cannot collide.

// pieceBytes keeps a wrapper below the size of a large body.
const pieceBytes = 16 << 10

const unstampedPrefix = 'W'

type piece struct {
	Of     []byte `json:"of"`
	Piece  int    `json:"piece"`
	Pieces int    `json:"pieces"`
	Data   []byte `json:"data"`
}

func nameOf(record []byte) []byte {
	sum := sha256.Sum256(record)
	return sum[:16]
}

// Wrap gives the wrappers of an entry that is outside the history or, if its position is zero, of its event.
func Wrap(e *event.Entry) (wrappers []event.Event) {
	record := e.Event.Append([]byte{unstampedPrefix})
	if e.Position.Seq != 0 {
		record = e.Append(nil)
	}
	p := piece{Of: nameOf(record), Pieces: (len(record) + pieceBytes - 1) / pieceBytes}
	for p.Data = range slices.Chunk(record, pieceBytes) {
		body, _ := json.Marshal(p) // numbers and bytes cannot fail
		wrappers = append(wrappers, wrapperOf(body))
		p.Piece++
	}
	return wrappers
}

func wrapperOf(body []byte) event.Event {
	sum := sha256.Sum256(append([]byte{'H'}, body...))
	return event.Event{
		ID:   event.ID{Boot: binary.BigEndian.Uint64(sum[:]) >> (64 - event.BootBits), Counter: max(1, binary.BigEndian.Uint32(sum[8:])>>1)},
		Kind: "held", Entities: []event.Entity{event.WrapperChart}, Body: body,
		Fields: event.Fields("").WithCaller(event.Caller{Token: event.WrapperTag}),
	}
}

// An Unwrapper puts records together from their wrappers, in any order. The zero value has none.
type Unwrapper struct {
	partial map[string]map[int]met // by the record's name, and then by piece
}

type met struct {
	data []byte
	at   event.Position
}

// Add takes a wrapper. If that completes a sound record, it gives the record, and the positions of its wrappers.
func (u *Unwrapper) Add(wrapper *event.Entry) (e event.Entry, at event.Spans, complete bool) {
	var p piece
	if json.Unmarshal(wrapper.Body, &p) != nil || p.Piece < 0 || p.Piece >= p.Pieces {
		return e, nil, false
	}
	if u.partial == nil {
		u.partial = map[string]map[int]met{}
	}
	name := fmt.Sprintf("%x %d", p.Of, p.Pieces)
	if u.partial[name] == nil {
		u.partial[name] = map[int]met{}
	}
	pieces := u.partial[name]
	if pieces[p.Piece] = (met{p.Data, wrapper.Position}); len(pieces) < p.Pieces {
		return e, nil, false
	}
	delete(u.partial, name)
	var record []byte
	for i := range p.Pieces {
		record, at = append(record, pieces[i].data...), at.Union(event.Spans{pieces[i].at.Span()})
	}
	e, err := parseRecord(record)
	return e, at, err == nil && bytes.Equal(nameOf(record), p.Of)
}

func parseRecord(record []byte) (e event.Entry, _ error) {
	if rest, unstamped := bytes.CutPrefix(record, []byte{unstampedPrefix}); unstamped {
		r := event.NewReader(rest)
		e.Event = r.Event()
		return e, r.Close()
	}
	r := event.NewReader(record)
	e = r.Entry()
	return e, r.Close()
}
