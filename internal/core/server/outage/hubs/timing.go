package hubs

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/wire"
)

// Every write of an outage crosses its hub's radio several times, so one slow hub fills the whole channel. A server
// learns phones' speeds from a rebuild, and may never have had one. So it times the few phones that are on the list.
const (
	timingBytes = 24 << 10
	// ampleTime is how long those bytes take at 20 Mbit/s. No phone is slow for falling short of a higher rate.
	ampleTime = 10 * time.Millisecond
	// A phone is slow if it takes this many times as long as the quickest.
	slowFactor = 4
	timeEvery  = 10 * time.Minute
	// The list waits this long for the answer to a timing.
	answersWithin = 2 * time.Second
)

// timing is what is known of the speed of one phone's radio.
type timing struct {
	dueAt    time.Duration
	asked    bool
	askedAt  time.Duration
	doubtful time.Duration // a long first try, which waits for a second; other traffic may have got in its way
	took     time.Duration // zero until the phone has been timed
}

// timeOne sends a timing to one phone that is due for it. A powered phone that was slow is timed again although it is
// off the list, so that one bad spell does not keep it off.
func (l *List) timeOne(now time.Duration, shortlist []*listener, send func(*clients.Session, wire.Message)) {
	passedOver := slices.DeleteFunc(slices.Clone(l.listeners), func(one *listener) bool { return !one.Self.Powered || !one.Self.Slow })
	for _, one := range slices.Concat(shortlist, passedOver) {
		if one.online() && now >= one.timing.dueAt {
			one.timing.dueAt, one.timing.asked, one.timing.askedAt = now+timeEvery, true, now
			send(one.session, &wire.Timing{})
			send(one.session, &wire.Timing{Padding: make([]byte, timingBytes)})
			return
		}
	}
}

// Timed takes a phone's answer to a timing.
func (l *List) Timed(c *clients.Session, m *wire.Timed) {
	i := slices.IndexFunc(l.listeners, func(one *listener) bool { return one.session == c && one.timing.asked })
	if i < 0 {
		return
	}
	t := &l.listeners[i].timing
	switch took := max(time.Duration(m.Micros)*time.Microsecond, ampleTime); {
	case l.untimed():
		t.dueAt, t.asked = 0, false
	case t.doubtful > 0:
		*t = timing{dueAt: t.dueAt, took: min(took, t.doubtful)}
	case took > slowFactor*ampleTime:
		*t = timing{took: t.took, doubtful: took}
	default:
		*t = timing{dueAt: t.dueAt, took: took}
	}
}

func (l *List) untimed() bool { return l.Untimed != nil && l.Untimed() }

// headInDoubt reports whether timings that are to come may show the first of a shortlist to be slow. Every phone dials that
// one, and if it is slow their handshakes fill the channel. All phones would then be timed as slow, or as alike. A small
// site's handshakes are soon over.
func (l *List) headInDoubt(now time.Duration, shortlist []*listener) bool {
	if len(shortlist) == 0 || wire.LongestStagger(len(l.clients.All)) == 0 {
		return false
	}
	if took := shortlist[0].timing.took; took > 0 && took <= slowFactor*ampleTime {
		return false
	}
	return slices.ContainsFunc(shortlist, func(one *listener) bool {
		t := one.timing
		return one.online() && t.took == 0 && (!t.asked || now-t.askedAt < answersWithin)
	})
}

// judgeSpeeds marks the slow phones among those that are connected. One that has not been timed is judged by what it
// has sent in a rebuild.
func judgeSpeeds(online []*listener) {
	var times []time.Duration
	for _, one := range online {
		if one.timing.took > 0 {
			times = append(times, one.timing.took)
		}
	}
	for _, one := range online {
		if one.timing.took > 0 {
			one.Self.Slow = one.timing.took > slowFactor*slices.Min(times)
		} else {
			one.Self.Slow = isSlow(one.client, one.Self.Slow)
		}
	}
}
