package planner

import (
	"fmt"
	"slices"
	"testing"

	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

var term = event.NewTerm(1, 0).WithPageSize(8)

func positions(from, to uint32) event.Spans { return event.Spans{{Term: term, From: from, To: to}} }

// In a fakeLibrary, symbols decode as soon as there are enough.
type fakeLibrary struct {
	runstore.Holdings
	shortage *run.Shortage
	taken    map[taking]int
	times    map[uint32]int64 // of pages, by their first position
	awaited  map[uint32]run.Parts
	spared   event.Spans
	unlisted event.Spans
}

type taking struct {
	page  event.Span
	layer share.Layer
	phone event.PhoneID
}

func (l *fakeLibrary) Has(page event.Span, level run.Parts) event.Spans {
	return AtLevel(l.Holdings, level).Union(positions(21, 1000)).Within(page)
}

func (*fakeLibrary) PicturesIn(event.Spans) event.Spans { return nil }

func (*fakeLibrary) PicturesWanted() (opened, inCare event.Spans) { return nil, nil }

func (l *fakeLibrary) LargeSymbols(event.Spans) (need event.Spans, lacking int) { return nil, 0 }

func (*fakeLibrary) Absorbing(event.Span) bool { return false }

func (l *fakeLibrary) Shortage(event.Span) *run.Shortage { return l.shortage }

func (l *fakeLibrary) Stamped(page event.Span) (int64, bool) {
	return l.times[page.From], l.times != nil
}

func (l *fakeLibrary) Awaited(page event.Span) run.Parts { return l.awaited[page.From] }

func (*fakeLibrary) Recent() int64 { return 4 * 60 * 60 }

func (l *fakeLibrary) Spared() event.Spans { return l.spared }

func (l *fakeLibrary) Unlisted() event.Spans { return l.unlisted }

func (l *fakeLibrary) Symbols(page event.Span, level run.Parts) (layer share.Layer, need event.Spans, lacking int) {
	if lacking = share.K; level == run.Whole {
		layer = share.Rest
	}
	for t, n := range l.taken {
		if t.page == page && t.layer == layer {
			lacking -= n
		}
	}
	return layer, event.Spans{page}.Minus(l.Has(page, level)), lacking
}

func (*fakeLibrary) Lengths(event.Spans, share.Layer) []int { return nil }

func (l *fakeLibrary) Taken(of event.Spans, layer share.Layer, phone event.PhoneID) (least, most int) {
	taken := l.taken[taking{of[0].Page(), layer, phone}]
	return taken, taken
}

func (l *fakeLibrary) take(piece Piece) {
	level := piece.Level
	if piece.Coded() {
		l.taken[taking{piece.Page(), piece.Layer, piece.Holder.Number}] = piece.Count
		level = map[share.Layer]run.Parts{share.Essentials: essentialLevel, share.Rest: run.Whole}[piece.Layer]
		if _, _, lacking := l.Symbols(piece.Page(), level); lacking > 0 {
			return
		}
	}
	l.Holdings = l.With(piece.Spans.Hull(), level)
}

// lastSender is links on which only the holder that was last asked is streaming.
type lastSender struct{ *Holder }

func (lastSender) Free(*Holder) bool          { return true }
func (l lastSender) Streaming(h *Holder) bool { return h == l.Holder }

func coded(from, to uint32, count int) *Holder {
	h := &Holder{Ready: true}
	for _, layer := range share.Layers {
		h.Shares = append(h.Shares, share.Holding{Layer: layer, Count: count, Spans: positions(from, to)})
	}
	return h
}

func holding(from, to uint32, parts run.Parts) *Holder {
	return &Holder{Ready: true, Holdings: runstore.Holdings{}.With(positions(from, to)[0], parts)}
}

// fetch plays a rebuild one piece at a time. It lists each as "holder:first-last/level", or with "xcount" for symbols.
func fetch(lib *fakeLibrary, settled bool, outcome func(Piece) Outcome, holders ...*Holder) (asked []string, p *Planner) {
	lib.taken, p = map[taking]int{}, New(lib)
	for i, h := range holders {
		h.Number = event.PhoneID(i + 1)
	}
	p.Survey(positions(1, 20), holders)
	var links lastSender
	for piece, ok := p.Next(settled, links); ok; piece, ok = p.Next(settled, links) {
		span, what := piece.Spans.Hull(), fmt.Sprint("/", piece.Level)
		if links.Holder = piece.Holder; piece.Coded() {
			what = fmt.Sprintf("%cx%d", "ER"[piece.Layer], piece.Count)
		}
		asked = append(asked, fmt.Sprintf("%d:%d-%d%s", slices.Index(holders, piece.Holder), span.From, span.To, what))
		result := outcome(piece)
		if result == Delivered {
			lib.take(piece)
		}
		p.Done(piece, result)
	}
	return asked, p
}

func delivered(Piece) Outcome { return Delivered }

const page = run.Whole | run.Paged

func TestOrderOfARebuild(t *testing.T) {
	slow := func(h *Holder) *Holder { h.Slowness = 10; return h }
	wired := func(h *Holder) *Holder { h.Wired = true; return h }
	for name, c := range map[string]struct {
		holders []*Holder
		times   map[uint32]int64
		awaited map[uint32]run.Parts
		spared  event.Spans
		early   bool
		outcome func(Piece) Outcome
		want    string
	}{
		"the tail, then essentials, then the rest, newest first": {
			holders: []*Holder{holding(1, 16, page), holding(17, 20, run.Whole)}, want: "[1:17-20/7 0:9-16/3 0:1-8/3 0:9-16/7 0:1-8/7]",
		},
		"a page, and not the loose runs that it was made of": {
			holders: []*Holder{holding(1, 8, run.Whole), holding(1, 8, page)}, want: "[1:1-8/3 1:1-8/7]",
		},
		"no loose runs of a coded page before most have reported": {
			holders: []*Holder{holding(1, 8, run.Whole), coded(1, 8, 1)}, early: true, want: "[]",
		},
		"a sole copy first, and a slow phone only for that": {
			holders: []*Holder{slow(holding(1, 16, page)), holding(9, 16, page)}, want: "[0:1-8/3 1:9-16/3 1:9-16/7 0:1-8/7]",
		},
		"neither the tail nor a slow phone before most have reported": {
			holders: []*Holder{slow(holding(1, 8, page)), holding(9, 16, page), holding(17, 20, run.Whole)}, early: true, want: "[1:9-16/3 1:9-16/7]",
		},
		"an opened chart's page before all but the tail": {
			holders: []*Holder{holding(1, 16, page), holding(17, 20, run.Whole)}, awaited: map[uint32]run.Parts{1: run.Whole},
			want: "[1:17-20/7 0:1-8/3 0:1-8/7 0:9-16/3 0:9-16/7]",
		},
		"recent bodies before the essentials that a snapshot has": {
			holders: []*Holder{holding(1, 16, page)}, times: map[uint32]int64{1: 0, 9: 20_000, 17: 20_001}, spared: positions(1, 8),
			want: "[0:9-16/3 0:9-16/7 0:1-8/3 0:1-8/7]",
		},
		"the pages after a snapshot before the recent ones that it has": {
			holders: []*Holder{holding(1, 16, page)}, spared: positions(1, 8), want: "[0:9-16/3 0:9-16/7 0:1-8/3 0:1-8/7]",
		},
		"a mirror before the air": {
			holders: []*Holder{holding(1, 8, page), wired(holding(1, 8, page))}, want: "[1:1-8/3 1:1-8/7]",
		},
		"an index, then each slice once": {
			holders: []*Holder{holding(1, 8, run.Index|run.Sliced|run.Paged), slow(holding(1, 8, run.Index|run.Sliced|run.Paged))},
			want:    "[0:1-8/1 0:1-8/32 1:1-8/32]",
		},
		"the last hours' bodies before old essentials": {
			holders: []*Holder{holding(1, 16, page)}, times: map[uint32]int64{1: 1, 9: 1e6, 17: 1e6}, want: "[0:9-16/3 0:9-16/7 0:1-8/3 0:1-8/7]",
		},
		"a fast phone's copy before symbols": {
			holders: []*Holder{holding(1, 8, page), coded(1, 8, 129), coded(1, 8, 129)}, want: "[0:1-8/3 0:1-8/7]",
		},
		"symbols before a slow phone's copy, no more than are needed, and all that one phone has in a row": {
			holders: []*Holder{coded(1, 16, 129), coded(1, 16, 129), slow(holding(1, 16, page))},
			want:    "[0:9-16Ex129 0:1-8Ex129 1:9-16Ex127 1:1-8Ex127 1:9-16Rx129 1:1-8Rx129 0:9-16Rx127 0:1-8Rx127]",
		},
		"symbols that cannot be decoded only after all else": {
			holders: []*Holder{holding(1, 8, page), coded(9, 16, 64)}, want: "[0:1-8/3 0:1-8/7 1:9-16Ex64 1:9-16Rx64]",
		},
		"another holder after a useless answer": {
			holders: []*Holder{holding(1, 8, page), slow(holding(1, 8, page))}, want: "[0:1-8/3 1:1-8/3 0:1-8/7 1:1-8/7]",
			outcome: func(p Piece) Outcome { return map[bool]Outcome{true: Delivered, false: Useless}[p.Holder.Slow()] },
		},
	} {
		if c.outcome == nil {
			c.outcome = delivered
		}
		asked, _ := fetch(&fakeLibrary{times: c.times, awaited: c.awaited, spared: c.spared}, !c.early, c.outcome, c.holders...)
		if got := fmt.Sprint(asked); got != c.want {
			t.Errorf("%s: asked %s, want %s", name, got, c.want)
		}
	}
}

func TestThePlannerCountsThePhonesThatItLacksAndIsNotBusyMeanwhile(t *testing.T) {
	holders := []*Holder{coded(1, 16, 19), coded(1, 16, 19), coded(1, 16, 19)}
	p := New(&fakeLibrary{})
	if p.Survey(positions(1, 16), holders); p.Shortfall() != 11 || p.Busy() || p.Idle() {
		t.Errorf("with 3 of 14 phones: %d more are wanted, busy is %v and idle %v", p.Shortfall(), p.Busy(), p.Idle())
	}
}

func TestNoPhonesAreWantedForPagesThatComeAnotherWay(t *testing.T) {
	holders := []*Holder{coded(1, 16, 19), coded(1, 16, 19), coded(1, 16, 19)}
	library := &fakeLibrary{}
	p := New(library)
	p.Survey(positions(1, 16), holders)
	library.Holdings = runstore.Holdings{Index: positions(1, 16), Essential: positions(1, 16), Whole: positions(1, 16)}
	if wanted := p.Shortfall(); wanted != 0 {
		t.Errorf("%d more phones are wanted for pages that have come", wanted)
	}

	library.Holdings = runstore.Holdings{}
	holders[0].Outbox = positions(1, 8)
	if p.Survey(positions(1, 16), holders); p.Shortfall() != 11 {
		t.Errorf("with one page of two in an outbox, %d more are wanted", p.Shortfall())
	}
	holders[1].Outbox = positions(9, 16)
	if p.Survey(positions(1, 16), holders); p.Shortfall() != 0 {
		t.Errorf("with both in outboxes, %d more are wanted", p.Shortfall())
	}
}

func TestTheEssentialsThatNoVolumeListsComeWithTheTailAndNothingElseDoes(t *testing.T) {
	p := New(&fakeLibrary{unlisted: positions(9, 20)})
	p.Survey(positions(1, 20), []*Holder{holding(1, 16, page), holding(17, 20, run.Whole)})
	var asked []string
	for piece, ok := p.NextOfTail(true, lastSender{}); ok; piece, ok = p.NextOfTail(true, lastSender{}) {
		asked = append(asked, fmt.Sprint(piece.Spans.Hull().From, "/", piece.Level))
	}
	if got, want := fmt.Sprint(asked), "[17/7 9/3]"; got != want {
		t.Errorf("it asks for %s, and not %s", got, want)
	}
}

func TestAPieceThatWasAskedForBeforeTheVolumesCameMayHoldUpTheLists(t *testing.T) {
	library, holders := &fakeLibrary{}, []*Holder{holding(1, 16, page)}
	p := New(library)
	p.Survey(positions(1, 16), holders)
	newer, _ := p.Next(true, lastSender{})
	older, _ := p.Next(true, lastSender{})
	if p.HoldsUpLists(newer) {
		t.Error("with no volume, the newest page holds up the lists")
	}
	library.unlisted = positions(9, 16)
	if p.Survey(positions(1, 16), holders); !p.HoldsUpLists(newer) || p.HoldsUpLists(older) {
		t.Errorf("only %v should hold up the lists, and not %v", newer.Spans, older.Spans)
	}
}
