package rescue

import (
	"bytes"
	"io"
	"slices"

	"lifeboat/internal/host/phonehost/lines"
	"lifeboat/internal/model/event"
)

// An export lists last the records that its site took in again over a lost page. An import must stamp them where they
// first were, or their successors would be sealed before they had a position to name.

type returnedLine struct {
	former event.Position
	text   []byte
}

// InFormerOrder gives an export with such lines moved back. It reads the file twice.
func InFormerOrder(export io.ReadSeeker) (io.ReadCloser, error) {
	var returned []returnedLine
	for raw, err := range lines.Read(export) {
		if err != nil {
			return nil, err
		}
		if !bytes.Contains(raw.Text, []byte(`"formerly_at"`)) {
			continue
		}
		if line, err := parseLine(raw); err == nil && line.wasReturned() {
			returned = append(returned, returnedLine{line.former, bytes.Clone(raw.Text)})
		}
	}
	if _, err := export.Seek(0, io.SeekStart); err != nil || len(returned) == 0 {
		return io.NopCloser(export), err
	}
	slices.SortStableFunc(returned, func(a, b returnedLine) int { return a.former.Compare(b.former) })
	out, in := io.Pipe()
	go func() { in.CloseWithError(weaveIn(in, export, returned)) }()
	return out, nil
}

func (l Line) wasReturned() bool { return l.former.Span().Valid() && !l.ForReview }

func weaveIn(out io.Writer, export io.Reader, returned []returnedLine) (failed error) {
	write := func(text []byte) {
		if failed == nil {
			_, failed = out.Write(slices.Concat(bytes.TrimSpace(text), []byte("\n")))
		}
	}
	for raw, err := range lines.Read(export) {
		if err != nil {
			return err
		}
		line, _ := parseLine(raw) // the server refuses one that is bad
		if line.wasReturned() {
			continue
		}
		for ; len(returned) > 0 && returned[0].former.Before(line.Position); returned = returned[1:] {
			write(returned[0].text)
		}
		if write(raw.Text); failed != nil {
			return failed
		}
	}
	for _, rest := range returned {
		write(rest.text)
	}
	return failed
}
