package event_test

import (
	"slices"
	"testing"

	"lifeboat/internal/model/event"
)

// The tests exhaust every set over two terms of five positions. A set's naive twin is a bit mask.
const (
	perTerm = 5
	bitsIn  = 2 * perTerm
	allSets = 1 << bitsIn
)

func positionOf(bit int) event.Position {
	return event.Position{Term: event.NewTerm(uint32(1+bit/perTerm), 7), Seq: uint32(1 + bit%perTerm)}
}

func setOf(mask int) event.Spans {
	var out event.Spans
	for bit := range bitsIn {
		switch p := positionOf(bit); {
		case mask>>bit&1 == 0:
		case p.Seq > 1 && mask>>(bit-1)&1 == 1:
			out[len(out)-1].To++
		default:
			out = append(out, p.Span())
		}
	}
	return out
}

func everySet() []event.Spans {
	sets := make([]event.Spans, allSets)
	for mask := range sets {
		sets[mask] = setOf(mask)
	}
	return sets
}

func TestSetOperationsMatchBitMasks(t *testing.T) {
	sets := everySet()
	for x, a := range sets {
		for y, b := range sets {
			if !slices.Equal(a.Union(b), sets[x|y]) || !slices.Equal(a.Intersect(b), sets[x&y]) || !slices.Equal(a.Minus(b), sets[x&^y]) {
				t.Fatalf("%v with %v: union %v, intersection %v, difference %v", a, b, a.Union(b), a.Intersect(b), a.Minus(b))
			}
		}
	}
	if !slices.EqualFunc(sets, everySet(), slices.Equal) {
		t.Fatal("an operation changed its operand")
	}
}

func TestSpanQueriesMatchBitMasks(t *testing.T) {
	sets := everySet()
	for y, single := range sets {
		if len(single) != 1 {
			continue
		}
		s := single[0]
		for x, a := range sets {
			if a.Covers(s) != (x&y == y) || a.Overlaps(s) != (x&y != 0) || !slices.Equal(a.Within(s), sets[x&y]) || a.CountWithin(s) != sets[x&y].Len() {
				t.Fatalf("%v with %v: covers %v, overlaps %v, within %v", a, s, a.Covers(s), a.Overlaps(s), a.Within(s))
			}
		}
	}
}

func TestSetsAgreeWithTheirPositions(t *testing.T) {
	for mask, a := range everySet() {
		var singles, widened []event.Span
		for bit := bitsIn - 1; bit >= 0; bit-- {
			p, in := positionOf(bit), mask>>bit&1 == 1
			if a.Has(p) != in || a.OfTerm(p.Term).Has(p) != in {
				t.Fatalf("%v has %v: want %v", a, p, in)
			}
			if in {
				singles, widened = append(singles, p.Span()), append(widened, event.Span{Term: p.Term, From: 1, To: p.Seq})
			}
		}
		if a.Len() != len(singles) || !slices.Equal(event.SpansOf(singles...), a) || !slices.Equal(a.FromStart(), event.SpansOf(widened...)) {
			t.Fatalf("%v: length %d, from start %v", a, a.Len(), a.FromStart())
		}
	}
}

func TestSetsSurviveEncoding(t *testing.T) {
	widest := event.Spans{{Term: 1, From: 1, To: event.MaxSeq}, {Term: 1<<64 - 1, From: event.MaxSeq, To: event.MaxSeq}}
	for _, a := range append(everySet(), widest) {
		var back event.Spans
		if err := back.UnmarshalBinary(a.Append(nil)); err != nil || !slices.Equal(a, back) {
			t.Fatalf("%v came back as %v, %v", a, back, err)
		}
	}
}

func TestDisorderedSetsAreRefused(t *testing.T) {
	for name, a := range map[string]event.Spans{
		"touching":        {{Term: 1, From: 1, To: 2}, {Term: 1, From: 3, To: 4}},
		"overlapping":     {{Term: 1, From: 1, To: 3}, {Term: 1, From: 3, To: 4}},
		"terms backwards": {{Term: 2, From: 1, To: 1}, {Term: 1, From: 1, To: 1}},
		"position zero":   {{Term: 1, From: 0, To: 1}},
		"past the end":    {{Term: 1, From: 2, To: event.MaxSeq + 1}},
	} {
		if new(event.Spans).UnmarshalBinary(a.Append(nil)) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}
