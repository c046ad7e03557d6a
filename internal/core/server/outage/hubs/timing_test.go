package hubs

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

func TestAPhoneIsSlowOnlyIfItIsTwiceMuchSlowerThanAnother(t *testing.T) {
	for name, c := range map[string]struct {
		ms   [2][]uint32 // each phone's timings in turn
		want []bool
	}{
		"one is at the edge":        {[2][]uint32{{12, 12}, {130, 125}}, []bool{false, true}},
		"one was held up once":      {[2][]uint32{{12}, {130, 14}}, []bool{false, false}},
		"the whole channel is slow": {[2][]uint32{{100}, {130}}, []bool{false, false}},
		"the channel became busy":   {[2][]uint32{{12, 110}, {130, 125}}, []bool{false, false}},
		"one is merely very fast":   {[2][]uint32{{1}, {20}}, []bool{false, false}},
	} {
		l := &List{}
		answers := map[*clients.Session][]uint32{}
		for _, ms := range c.ms {
			one := &listener{client: &clients.Client{}, session: &clients.Session{}}
			one.Self.Addresses, one.session.Fenced = []string{"here"}, true
			l.listeners = append(l.listeners, one)
			answers[one.session] = ms
		}
		for now := time.Duration(0); now < time.Minute; now += tendEvery {
			l.timeOne(now, l.listeners, func(to *clients.Session, m wire.Message) {
				if len(m.(*wire.Timing).Padding) == 0 {
					return
				}
				if len(answers[to]) == 0 {
					t.Fatalf("%s: a phone was timed too often", name)
				}
				l.Timed(to, &wire.Timed{Micros: 1000 * answers[to][0]})
				answers[to] = answers[to][1:]
			})
		}
		l.judgeSpeeds(l.listeners)
		if got := []bool{l.listeners[0].Self.Slow, l.listeners[1].Self.Slow}; !slices.Equal(got, c.want) {
			t.Errorf("%s: slow is %v", name, got)
		}
	}
}

func TestNoPhoneIsTimedWhileAppsCatchUpAfterARebuild(t *testing.T) {
	for rebuild, want := range map[time.Duration]time.Duration{time.Second: 0, 20 * time.Second: restAfterRebuild} {
		one := &listener{client: &clients.Client{}, session: &clients.Session{}}
		one.Self.Addresses, one.session.Fenced = []string{"here"}, true
		l := &List{clients: &clients.Table{}, listeners: []*listener{one}}
		l.Rebuilding(0)
		l.Rebuilding(rebuild)
		now := rebuild
		for ; now < time.Hour; now += tendEvery {
			if l.Tend(now, func(*clients.Session, wire.Message) {}); one.timing.asked {
				break
			}
		}
		if now-rebuild != want {
			t.Errorf("after a rebuild of %v, the first was timed %v later", rebuild, now-rebuild)
		}
	}
}

// listening is the list of a site of 180. Those that listen rank in the order given, and take so many milliseconds over a timing. Zero never answers.
func listening(ms ...uint32) (l *List, answer func(*clients.Session, wire.Message)) {
	l = &List{clients: &clients.Table{All: slices.Repeat([]*clients.Client{{}}, 180)}}
	took := map[*clients.Session]uint32{}
	for i := range ms {
		one := &listener{client: &clients.Client{}, session: &clients.Session{}}
		one.Self.Phone, one.Self.Addresses, one.session.Fenced = event.PhoneID(i+1), []string{"here"}, true
		one.Reached = true
		l.listeners = append(l.listeners, one)
		took[one.session] = ms[i]
	}
	return l, func(to *clients.Session, m wire.Message) {
		if timing, ok := m.(*wire.Timing); ok && len(timing.Padding) > 0 && took[to] > 0 {
			l.Timed(to, &wire.Timed{Micros: 1000 * took[to]})
		}
	}
}

// Every phone dials the first on the list. If that is slow, their handshakes fill the channel, and spoil every timing.
func TestTheFirstListIsNotHeadedByAPhoneThatTurnsOutSlow(t *testing.T) {
	for name, c := range map[string]struct {
		ms     []uint32
		first  event.PhoneID
		within time.Duration
	}{
		"the best is fast":          {[]uint32{12, 130, 12, 12}, 1, tendEvery},
		"the best two are slow":     {[]uint32{130, 130, 12, 12}, 3, 5 * tendEvery},
		"the whole channel is slow": {[]uint32{130, 130}, 1, 4 * tendEvery},
		"the best never answers":    {[]uint32{0, 12}, 2, answersWithin + tendEvery},
	} {
		l, answer := listening(c.ms...)
		for now := time.Duration(0); now <= c.within && len(l.best) == 0; now += tendEvery {
			l.Tend(now, answer)
		}
		if len(l.best) == 0 || l.best[0].Phone != c.first {
			t.Errorf("%s: the list is %v", name, l.best)
		}
	}
}

func TestNothingIsLearntFromATimingWhileTheRadioHasNoLimits(t *testing.T) {
	l, answer := listening(130, 12)
	untimed := false
	l.Untimed = func() bool { return untimed }
	l.Tend(tendEvery, func(*clients.Session, wire.Message) {})
	untimed = true
	l.Timed(l.listeners[0].session, &wire.Timed{Micros: 1})
	l.Tend(2*tendEvery, func(_ *clients.Session, m wire.Message) { t.Errorf("a phone was sent a %T", m) })
	untimed = false
	for now := 3 * tendEvery; now < time.Minute; now += tendEvery {
		l.Tend(now, answer)
	}
	if !l.listeners[0].Self.Slow {
		t.Error("the slow phone passes for a fast one")
	}
}

// A largeSite has 500 phones in 16 wards, of which every ninth is slow. Its timings take as long as a channel's load makes them.
type largeSite struct {
	*List
	now     time.Duration
	load    func(now time.Duration) time.Duration // what a fast phone takes
	answers map[*listener]answer
	timings int
}

type answer struct{ at, took time.Duration }

func isNinth(phone event.PhoneID) bool { return phone%9 == 0 }

func newLargeSite(load func(time.Duration) time.Duration) *largeSite {
	s := &largeSite{List: &List{clients: &clients.Table{}}, load: load, answers: map[*listener]answer{}}
	for n := range 500 {
		one := &listener{client: &clients.Client{}, session: &clients.Session{}}
		one.Self.Phone, one.Self.Addresses, one.session.Fenced = event.PhoneID(n+1), []string{"here"}, true
		one.Reached, one.client.Member.Ward = true, fmt.Sprint("ward ", n%16)
		s.listeners, s.clients.All = append(s.listeners, one), append(s.clients.All, one.client)
	}
	return s
}

func (s *largeSite) tend() {
	s.now += tendEvery
	for _, one := range s.listeners {
		if a, asked := s.answers[one]; asked && s.now >= a.at {
			delete(s.answers, one)
			s.Timed(one.session, &wire.Timed{Micros: uint32(a.took.Microseconds())})
		}
	}
	s.Tend(s.now, func(to *clients.Session, m wire.Message) {
		if timing, ok := m.(*wire.Timing); ok && len(timing.Padding) > 0 {
			one, took := s.listeners[slices.IndexFunc(s.listeners, func(one *listener) bool { return one.session == to })], s.load(s.now)
			if s.timings++; isNinth(one.Self.Phone) {
				took *= 8
			}
			s.answers[one] = answer{s.now + took, took}
		}
	})
}

// The figures are those of 500 phones that connect at once to a server on a 20 Mbit/s channel.
func TestALargeSitesHubsAreFastHoweverTheLoadChangesWhileTheyAreTimed(t *testing.T) {
	const idle, busy = 12 * time.Millisecond, 2 * time.Second
	for name, load := range map[string]func(time.Duration) time.Duration{
		"idle":    func(time.Duration) time.Duration { return idle },
		"rising":  func(now time.Duration) time.Duration { return min(300*time.Millisecond+now/5, busy) },
		"falling": func(now time.Duration) time.Duration { return max(busy-now/20, idle) },
		"busy when they are timed again": func(now time.Duration) time.Duration {
			return min(max(idle, now-timeEvery), busy/4)
		},
	} {
		s := newLargeSite(load)
		for s.now < timeEvery+3*time.Minute {
			s.tend()
			if i := slices.IndexFunc(s.best, func(hub wire.Hub) bool { return isNinth(hub.Phone) }); i >= 0 {
				t.Fatalf("%s: after %v the list has a slow phone, number %d", name, s.now, s.best[i].Phone)
			}
			if s.now > 30*time.Second && len(s.best) < bestOfSite {
				t.Fatalf("%s: after %v the list has %d phones", name, s.now, len(s.best))
			}
		}
		for _, one := range s.listeners {
			if one.Self.Slow && !isNinth(one.Self.Phone) {
				t.Errorf("%s: phone %d is taken to be slow", name, one.Self.Phone)
			}
		}
		if len(s.best) != 16*bestOfWard || s.timings > 8*len(s.best) {
			t.Errorf("%s: the list has %d phones, after %d timings", name, len(s.best), s.timings)
		}
	}
}
