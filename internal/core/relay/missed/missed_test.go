package missed

import (
	"testing"
	"time"

	"lifeboat/internal/format/run"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

var term = event.NewTerm(1, 0).WithPageSize(1024)

func positions(from, to uint32) event.Spans { return event.Spans{{Term: term, From: from, To: to}} }

const runBytes = 64 << 10

// A testPhone gives one position in each answer.
type testPhone struct {
	*Exchange
	held   event.Spans
	peers  []Peer
	silent bool
	asked  int
}

func (p *testPhone) Lacks(set event.Spans) event.Spans { return set.Minus(p.held) }

func (p *testPhone) RunsOf(set event.Spans) []run.Run {
	held := set.Intersect(p.held)
	if len(held) == 0 {
		return nil
	}
	var r run.Run
	r.Seal.Term, r.Seal.From, r.Seal.To, r.Data[0] = term, held[0].From, held[0].From, make([]byte, runBytes)
	return []run.Run{r}
}

func (p *testPhone) KeepRuns(runs []run.Run) {
	for _, r := range runs {
		p.held = p.held.Union(event.Spans{r.Seal.Span()})
	}
}

// A site is some phones, numbered from 1 as the links to them are. The first two are hubs, which have dialled each
// other. The rest have dialled the first.
type site struct {
	phones map[Link]*testPhone
	now    time.Duration
	busy   bool
}

func newSite(phones Link) *site {
	s := &site{phones: map[Link]*testPhone{}, now: time.Second}
	for self := Link(1); self <= phones; self++ {
		p := &testPhone{peers: []Peer{{Link: 1, IsHub: true}}}
		p.Exchange = New(p, func(to Link, m wire.Message) {
			if _, asks := m.(*wire.AskMissed); asks {
				s.phones[to].asked++
			}
			if !s.phones[to].silent {
				s.phones[to].Receive(Peer{Link: self, IsHub: self <= 2}, m)
			}
		})
		s.phones[self] = p
		if self > 1 {
			s.phones[1].peers = append(s.phones[1].peers, Peer{Link: self, IsHub: self == 2})
		} else {
			p.peers = nil
		}
	}
	return s
}

// pass has one phone want some positions for a while.
func (s *site) pass(d time.Duration, wanter Link, wanted event.Spans) (lacked event.Spans) {
	for end := s.now + d; s.now < end; s.now += 50 * time.Millisecond {
		s.phones[wanter].Want(s.now, wanted)
		for n := range Link(len(s.phones)) {
			p := s.phones[n+1]
			p.Step(s.now, func() []Peer { return p.peers }, s.busy)
		}
	}
	return s.phones[wanter].Lacks(wanted)
}

func TestAHubGathersFromItsPeersWhatAMemberLacks(t *testing.T) {
	s := newSite(6)
	s.phones[2].held, s.phones[5].held, s.phones[4].silent = positions(1, 2), positions(3, 4), true
	if lacked := s.pass(30*time.Second, 6, positions(1, 4)); len(lacked) > 0 {
		t.Errorf("it still lacks %v", lacked)
	}
}

func TestWhatNobodyHasIsSoughtEverMoreSeldomAndHoldsUpNothing(t *testing.T) {
	s := newSite(6)
	s.phones[5].held = positions(9, 9)
	if s.pass(time.Hour, 6, positions(1, 1)); s.phones[3].asked > int(2*time.Hour/longestPause) {
		t.Errorf("a phone was asked %d times in an hour", s.phones[3].asked)
	}
	if lacked := s.pass(5*time.Second, 4, positions(9, 9)); len(lacked) > 0 {
		t.Error("another want waits behind it")
	}
	s.pass(time.Hour, 6, nil)
	before := s.phones[3].asked
	if s.pass(time.Hour, 6, nil); s.phones[3].asked != before {
		t.Error("it is sought when nobody wants it")
	}
}

func TestAHubGivesAtItsRateAndNotWhileTheAirIsBusy(t *testing.T) {
	s := newSite(3)
	all := positions(1, 1000)
	s.phones[1].held, s.busy = all, true
	if s.pass(time.Minute, 3, all); len(s.phones[3].held) > 0 {
		t.Error("it gives while busy")
	}
	s.busy = false
	s.pass(10*time.Second, 3, all)
	if got := s.phones[3].held.Len() * runBytes; got > 11*bytesPerSecond || got < 5*bytesPerSecond {
		t.Errorf("%d bytes came in 10 s", got)
	}
}
