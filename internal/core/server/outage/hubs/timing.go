package hubs

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/wire"
)

// Every write of an outage crosses its hub's radio several times, so one slow hub fills the whole channel. A server
// learns phones' speeds from a rebuild, and may never have had one. So it times the few phones that are on the list.
//
// Other traffic can make a timing a hundred times as long, so two can be compared only if one followed the other. A phone
// that seems much slower than the quickest is therefore timed again, and then so is the quickest. That pair decides.
const (
	timingBytes = 24 << 10
	// ampleTime is how long those bytes take at 20 Mbit/s. No phone is slow for falling short of a higher rate.
	ampleTime = 10 * time.Millisecond
	// A phone is slow if it takes this many times as long as the quickest.
	slowFactor = 4
	timeEvery  = 10 * time.Minute
	// The list waits for the answer to a timing for this much longer than a slow phone would take.
	answersWithin = 2 * time.Second
	// Two timings that are this far apart say nothing of each other.
	comparableFor = 10 * time.Second
	// A comparison is given up if it has taken this long.
	longestComparison = time.Minute
)

// A speed is the verdict on a phone's radio.
type speed int

const (
	unknown speed = iota
	fast
	slow
)

// timing is what is known of the speed of one phone's radio.
type timing struct {
	dueAt      time.Duration
	asked      bool
	askedAt    time.Duration
	took       time.Duration // zero until the phone has been timed
	tookAt     time.Duration // when that was asked for
	comparedAt time.Duration // when its last comparison ended
	speed      speed
}

// A comparison is a second timing of a phone that seems slow, followed by one of the quickest.
type comparison struct {
	doubted, quickest *listener
	began             time.Duration
	quickestAsked     bool
}

// timeOne sends at most one timing. A powered phone that was slow is timed again although it is off the list, so that one
// bad spell does not keep it off.
func (l *List) timeOne(now time.Duration, shortlist []*listener, send func(*clients.Session, wire.Message)) {
	passedOver := slices.DeleteFunc(slices.Clone(l.listeners), func(one *listener) bool { return !one.Self.Powered || !one.Self.Slow })
	candidates := slices.Concat(shortlist, passedOver)
	one := l.continueComparison(now)
	if one == nil {
		one = takeDue(now, candidates)
	}
	if one == nil && l.comparison == nil {
		one = l.beginComparison(now, candidates)
	}
	if one != nil {
		one.timing.asked, one.timing.askedAt = true, now
		send(one.session, &wire.Timing{})
		send(one.session, &wire.Timing{Padding: make([]byte, timingBytes)})
	}
}

// takeDue gives the first phone whose regular timing is due, if any.
func takeDue(now time.Duration, candidates []*listener) *listener {
	for _, one := range candidates {
		if one.online() && now >= one.timing.dueAt {
			one.timing.dueAt = now + timeEvery
			return one
		}
	}
	return nil
}

// beginComparison gives the first phone that is doubted, if any.
func (l *List) beginComparison(now time.Duration, candidates []*listener) *listener {
	for _, one := range candidates {
		if one.online() && !one.timing.asked && l.doubted(one) {
			l.comparison = &comparison{doubted: one, quickest: l.quickestBut(one), began: now}
			return one
		}
	}
	return nil
}

// continueComparison gives the quickest phone, once the doubted one has again been long.
func (l *List) continueComparison(now time.Duration) *listener {
	switch c := l.comparison; {
	case c == nil:
	case now-c.began > longestComparison, !c.doubted.online(), !c.quickest.online(), !l.doubted(c.doubted):
		l.comparison = nil
	case !c.doubted.timing.asked && !c.quickest.timing.asked:
		c.quickestAsked = true
		return c.quickest
	}
	return nil
}

// Timed takes a phone's answer to a timing.
func (l *List) Timed(c *clients.Session, m *wire.Timed) {
	i := slices.IndexFunc(l.listeners, func(one *listener) bool { return one.session == c && one.timing.asked })
	if i < 0 {
		return
	}
	one, pair := l.listeners[i], l.comparison
	took := max(time.Duration(m.Micros)*time.Microsecond, ampleTime)
	switch one.timing.asked = false; {
	case l.untimed():
		one.timing.dueAt, l.comparison = 0, nil
	case pair != nil && pair.quickestAsked && one == pair.quickest:
		t := &pair.doubted.timing
		if t.comparedAt, t.speed = one.timing.askedAt, fast; t.took > slowFactor*took {
			t.speed = slow
		}
		l.comparison = nil
	default:
		one.timing.took, one.timing.tookAt = took, one.timing.askedAt
	}
}

func (l *List) untimed() bool { return l.Untimed != nil && l.Untimed() }

// quickestBut is the connected phone whose timing was shortest, leaving out one. It is nil if no other has been timed.
func (l *List) quickestBut(except *listener) (quickest *listener) {
	for _, one := range l.listeners {
		if one != except && one.online() && one.timing.took > 0 && (quickest == nil || one.timing.took < quickest.timing.took) {
			quickest = one
		}
	}
	return quickest
}

// doubted reports whether a phone's timing was long, and only a comparison can say why.
func (l *List) doubted(one *listener) bool {
	t := one.timing
	if t.took <= slowFactor*ampleTime {
		return false
	}
	quickest := l.quickestBut(one)
	if quickest == nil {
		return false
	}
	if q := quickest.timing; t.took > slowFactor*q.took {
		return t.comparedAt <= max(t.tookAt, q.tookAt)
	}
	return t.comparedAt <= t.tookAt && t.tookAt-quickest.timing.tookAt > comparableFor
}

// judgeSpeeds marks the slow phones among those that are connected. One that is doubted keeps its last verdict, and one that
// has had none is judged by what it has sent in a rebuild.
func (l *List) judgeSpeeds(online []*listener) {
	for _, one := range online {
		t := &one.timing
		if t.took > 0 && t.comparedAt <= t.tookAt && !l.doubted(one) {
			t.speed = fast
		}
		if t.speed == unknown {
			one.Self.Slow = isSlow(one.client, one.Self.Slow)
		} else {
			one.Self.Slow = t.speed == slow
		}
	}
}

// awaitsTimings reports whether timings that are to come may show a phone that many would dial to be slow. Their handshakes
// and writes would then fill the channel. That is the first of a shortlist, or any of it at a site that is divided into cells.
// A small site's handshakes are soon over.
func (l *List) awaitsTimings(now time.Duration, shortlist []*listener) bool {
	phones := len(l.clients.All)
	if len(shortlist) == 0 || wire.LongestStagger(phones) == 0 {
		return false
	}
	if took := shortlist[0].timing.took; took > 0 && took <= slowFactor*ampleTime && phones <= wire.LargestSingleCell {
		return false
	}
	patience := answersWithin
	if quickest := l.quickestBut(nil); quickest != nil {
		patience += slowFactor * quickest.timing.took
	}
	return slices.ContainsFunc(shortlist, func(one *listener) bool {
		t := one.timing
		return one.online() && t.took == 0 && (!t.asked || now-t.askedAt < patience)
	})
}

// trusted leaves out of a shortlist the phones that may be slow, unless none is known not to be. Those are the ones whose
// timings are in doubt or unanswered, and at a divided site any that has yet to be timed.
func (l *List) trusted(shortlist []*listener) []*listener {
	phones := len(l.clients.All)
	if wire.LongestStagger(phones) == 0 || !slices.ContainsFunc(shortlist, func(one *listener) bool { return one.timing.speed == fast }) {
		return shortlist
	}
	return slices.DeleteFunc(slices.Clone(shortlist), func(one *listener) bool {
		t := one.timing
		if t.speed == unknown {
			return t.dueAt != 0 || phones > wire.LargestSingleCell
		}
		return !slices.ContainsFunc(l.best, one.Self.Equal) && l.doubted(one)
	})
}
