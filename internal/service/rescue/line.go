package rescue

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"

	"lifeboat/internal/core/report"
	"lifeboat/internal/host/phonehost/lines"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/export"
)

// seen is an event.Seen in a line: for each span, its first and last position.
type seen struct {
	All       [][2]event.Position `json:"all,omitempty"`
	Essential [][2]event.Position `json:"essential,omitempty"`
}

// WriteLines writes the history as an export does. Then come the events that are for review, marked as that.
func (h *History) WriteLines(w io.Writer) error {
	out := bufio.NewWriterSize(w, 256<<10)
	var line []byte
	write := func(e *event.Entry, end string) error {
		author := h.roster.Author(e.ID.Phone)
		untrusted := author.Revoked && len(author.Untrusted(event.Spans{e.Position.Span()})) > 0
		if (untrusted || h.roster.Flagged()[e.ID] || e.ID.Phone == 0 && h.roster.Doubted().Has(e.Position)) && !h.roster.Reviewed()[e.ID] {
			author.Name += report.AfterRevocation
		}
		copied := author.Copied || slices.Contains(h.forked, e.ID.Phone)
		line = export.AppendLine(line[:0], e, export.Author{Name: author.Name, Ward: author.FirstWard, Copied: copied})
		line = bytes.TrimSuffix(line, []byte("}\n"))
		if e.ID.Phone != 0 && (e.After != event.ID{} || e.ID.Counter == 1 && h.showsBeginnings(e.Position.Term)) {
			line = fmt.Appendf(line, `,"after":"%s"`, e.After)
		}
		line = append(line, end...)
		_, err := out.Write(line)
		return err
	}
	err := h.view.History(func(e *event.Entry) error { return write(e, "}\n") })
	for i := 0; i < len(h.review) && err == nil; i++ {
		err = write(&h.review[i], `,"for_review":true}`+"\n")
	}
	return errors.Join(err, out.Flush())
}

// A Line is one event of an export, at the position that it had in the old site.
type Line struct {
	event.Event
	Position event.Position
	Stamped  int64 // in Unix seconds; zero if no server stamped it, or the export does not say
	// ForReview is set if a revoked server stamped it. The new site keeps it out of the history too.
	ForReview bool
	// Flagged is set if its phone had been revoked, and no operator has accepted it.
	Flagged    bool
	Ward       string    // its author's first
	Copied     bool      // its author has been on more than one device
	after      *event.ID // its link to its phone's earlier starts, if the export gives that; zero for a disk's first write
	seen       seen
	again      []event.Position // its later stamps
	seenAgain  []seen           // at those, if it is an outside write
	former     event.Position   // where it was, if its site took it in again over a lost page
	returnedAt event.Position   // where it was then put, once Position has been set to former
	seenAll    bool             // the export does not say what was seen
}

// link is the After that a line's event gets. Only a site that has its phone can follow that phone's earlier starts.
func (l Line) link(listed bool) event.ID {
	switch {
	case listed && l.after != nil:
		return *l.after
	case l.ID.Phone != 0 && l.ID.Counter == 1:
		return event.Unlinked
	}
	return event.ID{}
}

// Lines reads an export in JSON Lines. It ends with an error that names the first line that is not from one.
func Lines(r io.Reader) iter.Seq2[Line, error] {
	return func(yield func(Line, error) bool) {
		for raw, err := range lines.Read(r) {
			var line Line
			if err == nil {
				line, err = parseLine(raw)
				if err != nil {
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
	if err != nil && !errors.Is(err, event.ErrTooDeep) { // which an earlier release stored
		return Line{}, err
	}
	var in struct {
		ID        event.ID
		After     *event.ID
		Position  event.Position
		Time      int64
		Stamped   int64
		Seen      *seen
		Replaces  []event.ID
		Shown     []event.ID
		Fields    string
		Again     []event.Position `json:"stamped_again_at"`
		SeenAgain []seen           `json:"seen_again"`
		Former    event.Position   `json:"formerly_at"`
		ForReview bool             `json:"for_review"`
		Author    string
		Ward      string `json:"author_ward"`
		Copied    bool   `json:"author_copied"`
	}
	if err := json.Unmarshal(bytes.TrimPrefix(raw.Text, []byte("\ufeff")), &in); err != nil {
		return Line{}, err
	}
	if in.ID == (event.ID{}) || !in.Position.Span().Valid() {
		return Line{}, errors.New(`it has no "id" or no "position", so it is not from an export`)
	}
	line := Line{Event: event.Event{ID: in.ID, Time: in.Time, Kind: w.Kind, Entities: w.Entities, Body: w.Body}, Position: in.Position}
	if line.Fields, err = fieldsOf(in.Fields, in.Replaces, in.Shown); err != nil {
		return Line{}, err
	}
	line.Stamped = in.Stamped / 1000
	line.again = in.Again
	line.seenAgain = in.SeenAgain
	line.former = in.Former
	line.after = in.After
	line.ForReview = in.ForReview
	line.Flagged = strings.HasSuffix(in.Author, report.AfterRevocation)
	line.Ward = in.Ward
	line.Copied = in.Copied
	line.seen = *cmp.Or(in.Seen, &seen{All: everything})
	line.seenAll = in.Seen == nil
	return line, line.Check()
}

// fieldsOf puts an event's fields together again, byte for byte, from the parts that an export gives.
func fieldsOf(othersInHex string, replaces, shown []event.ID) (event.Fields, error) {
	others, err := hex.DecodeString(othersInHex)
	if err != nil || !event.Fields(others).Valid() {
		return "", errors.New(`"fields" is not as an export writes it`)
	}
	list := func(ids []event.ID) string {
		var value []byte
		for _, id := range ids {
			value = event.AppendEdge(value, id)
		}
		return string(value)
	}
	return event.Fields(others).With(event.TagReplaces, list(replaces)).With(event.TagShown, list(shown)), nil
}
