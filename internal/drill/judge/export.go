package judge

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"sync"

	"lifeboat/internal/event"
)

// batchBytes is how much of an export is parsed at once, over all cores.
const batchBytes = 8 << 20

// An exportLine is what the judge keeps of one line.
type exportLine struct {
	id       event.ID
	position event.Position
	author   string
	digest   uint64
	err      error
}

// A placed is a write at its place in the export.
type placed struct {
	write  number
	author event.PhoneID
}

// readExport checks each line by itself, and returns the writes in the export's order, once each.
func (t *trial) readExport() ([]placed, error) {
	lines := bufio.NewScanner(t.Export)
	lines.Buffer(make([]byte, 1<<16), 2*event.MaxLine)
	var history []placed
	var spans event.Spans
	for batch := nextBatch(lines); len(batch) > 0; batch = nextBatch(lines) {
		for _, l := range parseAll(batch) {
			if n := t.accept(l); n != 0 {
				history = append(history, placed{write: n, author: l.id.Phone})
				spans = appendPosition(spans, l.position)
			}
		}
	}
	if err := lines.Err(); err != nil {
		return nil, fmt.Errorf("reading the export: %w", err)
	}
	t.present, t.Recovered = event.SpansOf(spans...), len(history)
	return history, nil
}

func appendPosition(spans []event.Span, p event.Position) []event.Span {
	if last := len(spans) - 1; last >= 0 && spans[last].Term == p.Term && spans[last].To+1 == p.Seq {
		spans[last].To++
		return spans
	}
	return append(spans, p.Span())
}

// accept returns the write that a line is the first to give, or 0.
func (t *trial) accept(l exportLine) number {
	n := t.find(l.id)
	switch {
	case l.err != nil:
		t.fault(&t.Altered, "a line of the export cannot be read: %v", l.err)
	case n == 0:
		t.fault(&t.Altered, "the export has %s at %s, which no phone wrote", l.id, l.position)
	case t.recovered(n):
		t.fault(&t.Duplicated, "line %d is exported at %s, and again at %s", t.line(n), t.exported[n], l.position)
	default:
		t.exported[n] = l.position
		t.checkContent(&t.Writes[n], l)
		return n
	}
	return 0
}

func (t *trial) checkContent(w *write, l exportLine) {
	// A phone that was enrolled again, or is a clone, may rightly go by another name.
	if w.Life == 0 && l.author != phoneName(int(w.Phone)) {
		t.fault(&t.Altered, "line %d, by phone %d, is exported as by %q", w.Line, w.Phone, l.author)
	} else if l.digest != w.Digest {
		t.fault(&t.Altered, "line %d is exported at %s with other entities, kind or body", w.Line, l.position)
	}
}

func phoneName(n int) string { return "phone-" + strconv.Itoa(n) }

func nextBatch(lines *bufio.Scanner) (batch [][]byte) {
	for size := 0; size < batchBytes && lines.Scan(); size += len(lines.Bytes()) {
		batch = append(batch, bytes.Clone(lines.Bytes()))
	}
	return batch
}

func parseAll(batch [][]byte) []exportLine {
	out := make([]exportLine, len(batch))
	share, first := len(batch)/runtime.GOMAXPROCS(0)+1, 0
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

func parse(text []byte) exportLine {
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
	sum := digest(append([]event.Entity{in.Entity}, in.Also...), in.Kind, in.Body)
	return exportLine{id: in.ID, position: in.Position, author: in.Author, digest: sum, err: err}
}
