package planner

import (
	"testing"

	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// counting is a fakeLibrary that counts how often it is asked about a phone.
type counting struct {
	*fakeLibrary
	asked int
}

func (l *counting) Taken(of event.Spans, layer share.Layer, phone event.PhoneID) (least, most int) {
	l.asked++
	return l.fakeLibrary.Taken(of, layer, phone)
}

func crowdOf(n int, each func(i int) *Holder) (holders []*Holder) {
	for i := range n {
		holders = append(holders, each(i))
		holders[i].Number = event.PhoneID(i + 1)
	}
	return holders
}

func TestAPieceIsFoundAmongThousandsWithoutAskingThemAll(t *testing.T) {
	lib := &counting{fakeLibrary: &fakeLibrary{taken: map[taking]int{}}}
	p := New(lib)
	p.Survey(positions(1, 20), crowdOf(2000, func(int) *Holder { return coded(1, 20, 5) }))
	lib.asked = 0
	if _, ok := p.Next(true, lastSender{}); !ok || lib.asked > enoughLookedAt {
		t.Fatalf("found one: %v, after asking about %d phones", ok, lib.asked)
	}
}

func TestAShortSearchOverlooksNeitherACableNorTheOneFastPhone(t *testing.T) {
	const special = 1500
	for name, prepare := range map[string]func(h *Holder, isSpecial bool){
		"cable": func(h *Holder, isSpecial bool) { h.Wired = isSpecial },
		"fast": func(h *Holder, isSpecial bool) {
			if !isSpecial {
				h.Slowness = 10
			}
		},
	} {
		holders := crowdOf(2000, func(i int) *Holder {
			h := holding(1, 20, page)
			prepare(h, i == special)
			return h
		})
		p := New(&fakeLibrary{})
		p.Survey(positions(1, 20), holders)
		if piece, ok := p.Next(true, lastSender{}); !ok || piece.Holder != holders[special] {
			t.Errorf("%s: another holder was asked", name)
		}
	}
}

func TestALargeSiteTakesSymbolsInPlaceOfAFewPhonesCopies(t *testing.T) {
	for _, c := range []struct {
		phones, plain int
		coded         bool
	}{{2000, 4, true}, {2000, 500, false}, {180, 4, false}} {
		holders := crowdOf(c.phones, func(i int) *Holder {
			if i < c.plain {
				return holding(1, 20, page)
			}
			return coded(1, 20, 5)
		})
		p := New(&fakeLibrary{taken: map[taking]int{}})
		p.Survey(positions(1, 20), holders)
		if piece, ok := p.Next(true, lastSender{}); !ok || piece.Coded() != c.coded {
			t.Errorf("with %d copies among %d phones, symbols were asked for: %v", c.plain, c.phones, piece.Coded())
		}
	}
}
