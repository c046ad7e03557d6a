package planner

import (
	"fmt"
	"slices"
	"testing"

	"lifeboat/internal/event"
	"lifeboat/internal/run"
	"lifeboat/internal/stock"
)

var term = event.NewTerm(1, 0).WithPageSize(8)

func positions(from, to uint32) event.Spans { return event.Spans{{Term: term, From: from, To: to}} }

type library struct{ stock.Holdings }

func (l *library) Has(page event.Span, level run.Parts) event.Spans {
	return AtLevel(l.Holdings, level).Within(page)
}

func (*library) Absorbing(event.Span) bool { return false }

func holding(from, to uint32, parts run.Parts) *Holder {
	return &Holder{Ready: true, Holdings: stock.Holdings{}.With(positions(from, to)[0], parts)}
}

// fetch plays a rebuild one piece at a time, and lists each as "holder:first-last/level".
func fetch(settled bool, outcome func(Piece) Outcome, holders ...*Holder) (asked []string) {
	lib := &library{}
	p := New(lib)
	p.Survey(positions(1, 20), holders)
	for piece, ok := p.Next(settled, true, true); ok; piece, ok = p.Next(settled, true, true) {
		span := piece.Spans.Hull()
		asked = append(asked, fmt.Sprintf("%d:%d-%d/%d", slices.Index(holders, piece.Holder), span.From, span.To, piece.Level))
		result := outcome(piece)
		if result == Delivered {
			lib.Holdings = lib.With(span, piece.Level)
		}
		p.Done(piece, result)
	}
	return asked
}

func delivered(Piece) Outcome { return Delivered }

const page = run.Whole | run.Paged

func TestOrderOfARebuild(t *testing.T) {
	slow := func(h *Holder) *Holder { h.Slowness = 10; return h }
	wired := func(h *Holder) *Holder { h.Wired = true; return h }
	for name, c := range map[string]struct {
		holders []*Holder
		early   bool
		outcome func(Piece) Outcome
		want    string
	}{
		"the tail, then essentials, then the rest, newest first": {
			holders: []*Holder{holding(1, 16, page), holding(17, 20, run.Whole)}, want: "[1:17-20/7 0:9-16/3 0:1-8/3 0:9-16/7 0:1-8/7]",
		},
		"a sole copy first, and a slow phone only for that": {
			holders: []*Holder{slow(holding(1, 16, page)), holding(9, 16, page)}, want: "[0:1-8/3 1:9-16/3 0:1-8/7 1:9-16/7]",
		},
		"neither the tail nor a slow phone before most have reported": {
			holders: []*Holder{slow(holding(1, 8, page)), holding(9, 16, page), holding(17, 20, run.Whole)}, early: true, want: "[1:9-16/3 1:9-16/7]",
		},
		"a mirror before the air": {
			holders: []*Holder{holding(1, 8, page), wired(holding(1, 8, page))}, want: "[1:1-8/3 1:1-8/7]",
		},
		"an index, then each slice once": {
			holders: []*Holder{holding(1, 8, run.Index|run.Sliced|run.Paged), slow(holding(1, 8, run.Index|run.Sliced|run.Paged))},
			want:    "[0:1-8/1 0:1-8/32 1:1-8/32]",
		},
		"another holder after a useless answer": {
			holders: []*Holder{holding(1, 8, page), slow(holding(1, 8, page))}, want: "[0:1-8/3 1:1-8/3 0:1-8/7 1:1-8/7]",
			outcome: func(p Piece) Outcome { return map[bool]Outcome{true: Delivered, false: Useless}[p.Holder.Slow()] },
		},
	} {
		if c.outcome == nil {
			c.outcome = delivered
		}
		if got := fmt.Sprint(fetch(!c.early, c.outcome, c.holders...)); got != c.want {
			t.Errorf("%s: asked %s, want %s", name, got, c.want)
		}
	}
}
