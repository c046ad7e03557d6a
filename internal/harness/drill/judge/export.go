package judge

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"

	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/model/event"
)

// batchBytes is how much of an export is parsed at once, over all cores.
const batchBytes = 8 << 20

// A Line is what the judge keeps of one line.
type Line struct {
	ID       event.ID
	Position event.Position
	Author   string
	Digest   uint64
	Err      error
}

// A placed is a write at its place in the export.
type placed struct {
	write  number
	author event.PhoneID
}

// readExport checks each line by itself, and returns the writes in the export's order, once each.
func (t *trial) readExport() ([]placed, error) {
	var history []placed
	var spans event.Spans
	err := ScanExport(t.Export, func(l Line) {
		if n := t.accept(l); n != 0 {
			history = append(history, placed{write: n, author: l.ID.Phone})
			spans = appendPosition(spans, l.Position)
		}
	})
	t.present = event.SpansOf(spans...)
	t.Recovered = len(history)
	return history, err
}

// ScanExport parses an export on all cores, and calls f with each line in order.
func ScanExport(export io.Reader, f func(Line)) error {
	lines := bufio.NewScanner(export)
	lines.Buffer(make([]byte, 1<<16), 2*event.MaxLine)
	for batch := nextBatch(lines); len(batch) > 0; batch = nextBatch(lines) {
		for _, l := range parseAll(batch) {
			f(l)
		}
	}
	if err := lines.Err(); err != nil {
		return fmt.Errorf("reading the export: %w", err)
	}
	return nil
}

func appendPosition(spans []event.Span, p event.Position) []event.Span {
	if last := len(spans) - 1; last >= 0 && spans[last].Term == p.Term && spans[last].To+1 == p.Seq {
		spans[last].To++
		return spans
	}
	return append(spans, p.Span())
}

// accept returns the write that a line is the first to give, or 0.
func (t *trial) accept(l Line) number {
	n := t.find(l.ID)
	switch {
	case l.Err != nil:
		t.fault(&t.Altered, "a line of the export cannot be read: %v", l.Err)
	case n == 0:
		t.fault(&t.Altered, "the export has %s at %s, which no phone wrote", l.ID, l.Position)
	case t.recovered(n):
		t.fault(&t.Duplicated, "line %d is exported at %s, and again at %s", t.line(n), t.exported[n], l.Position)
	default:
		t.exported[n] = l.Position
		t.checkContent(&t.Writes[n], l)
		return n
	}
	return 0
}

func (t *trial) checkContent(w *write, l Line) {
	// A phone that was enrolled again, or is a clone, may rightly go by another name.
	if w.Life == 0 && l.Author != scenario.PhoneName(int(w.Phone)) {
		t.fault(&t.Altered, "line %d, by phone %d, is exported as by %q", w.Line, w.Phone, l.Author)
	} else if l.Digest != w.Digest {
		t.fault(&t.Altered, "line %d is exported at %s with other entities, kind or body", w.Line, l.Position)
	}
}

func nextBatch(lines *bufio.Scanner) (batch [][]byte) {
	for size := 0; size < batchBytes && lines.Scan(); size += len(lines.Bytes()) {
		batch = append(batch, bytes.Clone(lines.Bytes()))
	}
	return batch
}

func parseAll(batch [][]byte) []Line {
	out := make([]Line, len(batch))
	share := len(batch)/runtime.GOMAXPROCS(0) + 1
	first := 0
	var workers sync.WaitGroup
	for texts := range slices.Chunk(batch, share) {
		part := out[first:]
		first += share
		workers.Go(func() {
			for i, text := range texts {
				part[i] = parse(text)
			}
		})
	}
	workers.Wait()
	return out
}

func parse(text []byte) Line {
	var in struct {
		event.Entity
		Also     []event.Entity  `json:"also"`
		Kind     string          `json:"kind"`
		Body     json.RawMessage `json:"body"`
		ID       event.ID        `json:"id"`
		Author   string          `json:"author"`
		Position event.Position  `json:"position"`
	}
	err := json.Unmarshal(text, &in)
	if err == nil && !in.Position.Span().Valid() {
		err = fmt.Errorf("%s has no position", in.ID)
	}
	sum := Digest(append([]event.Entity{in.Entity}, in.Also...), in.Kind, in.Body)
	return Line{ID: in.ID, Position: in.Position, Author: in.Author, Digest: sum, Err: err}
}
