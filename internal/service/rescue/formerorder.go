package rescue

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"lifeboat/internal/host/phonehost/lines"
	"lifeboat/internal/model/event"
)

// An export lists last the records that its site took in again over a lost page. An import must stamp them where they
// first were, or their successors would be sealed before they had a position to name.

// A movingLine is one that is not sent where the file has it.
type movingLine struct {
	place event.Place
	text  []byte
}

// InFormerOrder gives an export with such lines moved back. It reads the file twice, or four times if it has any.
func InFormerOrder(export io.ReadSeeker) (io.ReadCloser, error) {
	found := false
	err := eachLine(export, func(raw lines.Line) error {
		if !found && bytes.Contains(raw.Text, []byte(`"formerly_at"`)) {
			line, _ := parseLine(raw)
			found = line.wasReturned()
		}
		return nil
	})
	if err != nil || !found {
		return io.NopCloser(export), err
	}
	listed, err := listingsOf(export)
	if err != nil {
		return nil, err
	}
	out, in := io.Pipe()
	go func() { in.CloseWithError(weaveIn(in, export, listed)) }()
	return out, nil
}

func (l Line) wasReturned() bool { return l.former.Span().Valid() && !l.ForReview }

// eachLine leaves the file at its start.
func eachLine(export io.ReadSeeker, visit func(lines.Line) error) error {
	for raw, err := range lines.Read(export) {
		if err == nil {
			err = visit(raw)
		}
		if err != nil {
			return err
		}
	}
	_, err := export.Seek(0, io.SeekStart)
	return err
}

// listingsOf gives the place of each line of the history, by its number.
func listingsOf(export io.ReadSeeker) (map[int]*event.Listing, error) {
	byNumber := map[int]*event.Listing{}
	var listed []*event.Listing
	err := eachLine(export, func(raw lines.Line) error {
		line, bad := parseLine(raw) // the server refuses one that is bad
		if bad == nil && !line.ForReview {
			first := line.Position
			if line.wasReturned() {
				first = line.former
			}
			held := event.Seen{All: spansIn(line.seen.All), Essential: spansIn(line.seen.Essential)}
			l := &event.Listing{ID: line.ID, Time: line.Time, Seen: held, Position: line.Position, First: first, Place: event.PlaceAt(first)}
			byNumber[raw.Number] = l
			listed = append(listed, l)
		}
		return nil
	})
	event.RestorePlaces(listed)
	return byNumber, err
}

func spansIn(ranges [][2]event.Position) (spans event.Spans) {
	for _, r := range ranges {
		if span := (event.Span{Term: r[0].Term, From: r[0].Seq, To: r[1].Seq}); r[0].Term == r[1].Term && span.Valid() {
			spans = append(spans, span)
		}
	}
	return event.SpansOf(spans...)
}

func weaveIn(out io.Writer, export io.ReadSeeker, listed map[int]*event.Listing) error {
	moves := func(l *event.Listing) bool { return l != nil && (l.Restored || l.First != l.Position) }
	var moving []movingLine
	if err := eachLine(export, func(raw lines.Line) error {
		if l := listed[raw.Number]; moves(l) {
			moving = append(moving, movingLine{l.Place, bytes.Clone(raw.Text)})
		}
		return nil
	}); err != nil {
		return err
	}
	slices.SortStableFunc(moving, func(a, b movingLine) int { return a.place.Compare(b.place) })
	write := func(text []byte) error {
		_, err := out.Write(slices.Concat(bytes.TrimSpace(text), []byte("\n")))
		return err
	}
	// A line with no place, such as one for review, comes after the history.
	writeBefore := func(l *event.Listing) (err error) {
		for ; err == nil && len(moving) > 0 && (l == nil || moving[0].place.Compare(l.Place) < 0); moving = moving[1:] {
			err = write(moving[0].text)
		}
		return err
	}
	err := eachLine(export, func(raw lines.Line) error {
		if l := listed[raw.Number]; !moves(l) {
			return errors.Join(writeBefore(l), write(raw.Text))
		}
		return nil
	})
	if err != nil {
		return err
	}
	return writeBefore(nil)
}
