package planner

import "testing"

// busy is links on which one holder can be asked for no more.
type busy struct{ *Holder }

func (b busy) Free(h *Holder) bool  { return h != b.Holder }
func (busy) Streaming(*Holder) bool { return false }

func TestOnlyAMirrorOnACableIsWaitedFor(t *testing.T) {
	for name, link := range map[string]Holder{"cable": {}, "slow": {Slowness: 150}, "distant": {Distant: true}} {
		mirror, phone := holding(1, 20, page), holding(1, 20, page)
		mirror.Wired, mirror.Slowness, mirror.Distant = true, link.Slowness, link.Distant
		p := New(&fakeLibrary{})
		p.Survey(positions(1, 20), []*Holder{mirror, phone})
		if piece, asked := p.Next(true, busy{mirror}); asked != (name != "cable") || asked && piece.Holder != phone {
			t.Errorf("%s: the phone was asked: %t", name, asked)
		}
	}
}

func TestASlowHoldersPageIsGivenUpOnceQuickerOnesCanSendIt(t *testing.T) {
	slow := func(h *Holder) *Holder {
		h.Slowness = 150
		return h
	}
	for name, c := range map[string]struct {
		newcomers []*Holder
		outrun    bool
	}{
		"nobody":          {nil, false},
		"a slow copy":     {[]*Holder{slow(holding(1, 20, page))}, false},
		"too few symbols": {[]*Holder{coded(1, 20, 5)}, false},
		"a copy":          {[]*Holder{holding(1, 20, page)}, true},
		"symbols":         {crowdOf(60, func(int) *Holder { return coded(1, 20, 5) }), true},
	} {
		mirror := slow(holding(1, 20, page))
		p := New(&fakeLibrary{})
		p.Survey(positions(1, 20), []*Holder{mirror})
		piece, asked := p.Next(true, lastSender{})
		if !asked {
			t.Fatal("the only holder was not asked")
		}
		if p.Survey(positions(1, 20), append(c.newcomers, mirror)); p.Outrun(piece) != c.outrun {
			t.Errorf("%s: outrun is %t", name, !c.outrun)
		}
	}
}
