package rescue

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"

	"lifeboat/internal/event"
	"lifeboat/internal/export"
	"lifeboat/internal/phonehost/lines"
)

// seen is an event.Seen in a line: for each span, its first and last position.
type seen struct {
	All       [][2]event.Position `json:"all,omitempty"`
	Essential [][2]event.Position `json:"essential,omitempty"`
}

func pairs(spans event.Spans) (list [][2]event.Position) {
	for _, s := range spans {
		list = append(list, [2]event.Position{s.First(), s.Last()})
	}
	return list
}

// WriteLines writes the history as an export does, with one more field: what each author had seen,
// by which the new site will tell a conflict from a change of mind.
func (h *History) WriteLines(w io.Writer) error {
	out := bufio.NewWriterSize(w, 256<<10)
	var line []byte
	err := h.view.History(func(e *event.Entry) error {
		author, _ := h.roster.Member(e.ID.Phone)
		more, err := json.Marshal(seen{All: pairs(e.Seen.All), Essential: pairs(e.Seen.Essential)})
		if err == nil {
			line = export.AppendLine(line[:0], e, author.Name)
			_, err = fmt.Fprintf(out, "%s,\"seen\":%s}\n", bytes.TrimSuffix(line, []byte("}\n")), more)
		}
		return err
	})
	return errors.Join(err, out.Flush())
}

// A Line is one event of an export, at the position that it had in the old site.
type Line struct {
	event.Event
	Position event.Position
	seen     seen
}

// Lines reads an export in JSON Lines. It ends with an error that names the first line that is not from one.
func Lines(r io.Reader) iter.Seq2[Line, error] {
	return func(yield func(Line, error) bool) {
		for raw, err := range lines.Read(r) {
			var line Line
			if err == nil {
				if line, err = parseLine(raw); err != nil {
					err = fmt.Errorf("line %d: %w", raw.Number, err)
				}
			}
			if !yield(line, err) || err != nil {
				return
			}
		}
	}
}

func parseLine(raw lines.Line) (Line, error) {
	w, err := raw.Write()
	if err != nil {
		return Line{}, err
	}
	var in struct {
		ID       event.ID
		Position event.Position
		Time     int64
		Seen     *seen
	}
	if err := json.Unmarshal(bytes.TrimPrefix(raw.Text, []byte("\ufeff")), &in); err != nil {
		return Line{}, err
	}
	if in.ID == (event.ID{}) || !in.Position.Span().Valid() {
		return Line{}, errors.New(`it has no "id" or no "position", so it is not from an export`)
	}
	line := Line{Event: event.Event{ID: in.ID, Time: in.Time, Kind: w.Kind, Entities: w.Entities, Body: w.Body}, Position: in.Position}
	line.seen = *cmp.Or(in.Seen, &seen{All: everything})
	return line, line.Check()
}
