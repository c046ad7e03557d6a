package hubs

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/clients"
	"lifeboat/internal/format/wire"
)

func TestAPhoneIsSlowOnlyIfItIsTwiceMuchSlowerThanAnother(t *testing.T) {
	for name, c := range map[string]struct {
		ms   [2][]uint32 // each phone's timings in turn
		want []bool
	}{
		"one is at the edge":        {[2][]uint32{{12}, {130, 125}}, []bool{false, true}},
		"one was held up once":      {[2][]uint32{{12}, {130, 14}}, []bool{false, false}},
		"the whole channel is slow": {[2][]uint32{{100, 100}, {130, 125}}, []bool{false, false}},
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
		judgeSpeeds(l.listeners)
		if got := []bool{l.listeners[0].Self.Slow, l.listeners[1].Self.Slow}; !slices.Equal(got, c.want) {
			t.Errorf("%s: slow is %v", name, got)
		}
	}
}
