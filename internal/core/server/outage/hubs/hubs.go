// Package hubs prepares a site's phones to do without their server. It tells each which phones to dial if the server goes,
// and has phones try each other now, since some access points keep their clients apart and nobody would know until the night.
//
// Nothing here is needed for safety. A wrong or stale list costs a phone only the time to find hubs for itself.
package hubs

import (
	"errors"
	"slices"
	"time"

	"lifeboat/internal/clinic/words"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/wire"
)

const (
	tendEvery = 250 * time.Millisecond
	// The list has the best few phones of the site, and the best of each ward too, for a tent that is cut off by itself.
	bestOfSite = 8
	bestOfWard = 2
	// So many of them are kept told of who has been heard, even if they run on batteries.
	leastForemost = 3
	// A phone stays on the list this long after it was last connected, so that roaming and short sleeps change nothing.
	listedFor = 10 * time.Minute
	// Each change is a message to every phone. So the list changes no more often than this for each phone.
	changePerPhone = 50 * time.Millisecond
	// A phone that nobody could reach is tried again after this long, doubling up to longestRetry.
	firstRetry   = 5 * time.Second
	longestRetry = 10 * time.Minute
	// A try takes about 10 ms of airtime. Once so many phones have been reached, the rest are tried at a slower pace.
	plentyReached = 32
	slowTryEvery  = 3 * time.Second
	// After a rebuild that took so long, apps need the air to catch up, and a timing would only measure their traffic.
	longRebuild      = 5 * time.Second
	restAfterRebuild = time.Minute
)

// A List is the phones that could be hubs.
type List struct {
	// Untimed, if set, reports whether the radio's limits are lifted, as when a drill skips time. No phone is then timed.
	Untimed func() bool

	clients   *clients.Table
	listeners []*listener // in order of their first word
	best      []wire.Hub
	version   int
	told      clients.Notes[*clients.Session, told]
	tendAt    time.Duration
	changeAt  time.Duration
	tries     int
	tryAt     time.Duration

	comparison *comparison // nil unless one is under way

	rebuilding   bool
	rebuildBegan time.Duration
	restUntil    time.Duration // before this, no phone is timed or tried, and a full list is not changed
}

type listener struct {
	wire.Listening
	client     *clients.Client
	session    *clients.Session // the one that sent the word
	lastOnline time.Duration
	tryAt      time.Duration
	retry      time.Duration
	timing     timing
}

// told is what a session was last sent.
type told struct {
	version int
	slow    bool
}

// New makes an empty list.
func New(table *clients.Table) *List { return &List{clients: table} }

// Heard takes a phone's word on where it listens.
func (l *List) Heard(c *clients.Session, m *wire.Listening) error {
	if !m.Self.Valid() || m.Self.Phone != c.Client.Member.Phone {
		return errors.New("an impossible address")
	}
	i := slices.IndexFunc(l.listeners, func(one *listener) bool { return one.client == c.Client })
	if i < 0 {
		i = len(l.listeners)
		l.listeners = append(l.listeners, &listener{client: c.Client})
	}
	one := l.listeners[i]
	if m.Reached || !slices.Equal(m.Self.Addresses, one.Self.Addresses) {
		one.tryAt, one.retry = 0, firstRetry
	}
	if one.timing.asked && one.session != c { // the answer was lost with the last connection
		one.timing.dueAt, one.timing.asked = 0, false
	}
	one.Listening, one.session = *m, c
	l.told.Of(c).slow = m.Self.Slow
	return nil
}

func (one *listener) online() bool {
	return len(one.Self.Addresses) > 0 && !one.session.Closed && one.session.Fenced
}

// Count is how many connected phones listen, and how many of those another phone has reached.
func (l *List) Count() (listening, reached int) {
	for _, one := range l.listeners {
		if one.online() {
			listening++
			if one.Reached {
				reached++
			}
		}
	}
	return listening, reached
}

// Foremost gives the connected phones that are likeliest to be hubs if the server goes now, the best first: a few, or more if they are powered.
func (l *List) Foremost() (sessions []*clients.Session) {
	online := slices.DeleteFunc(slices.Clone(l.listeners), func(one *listener) bool { return !one.online() || !one.client.Member.Role.Reads() })
	slices.SortStableFunc(online, func(a, b *listener) int { return a.Self.Compare(b.Self) })
	for i, one := range online {
		if i < leastForemost || i < bestOfSite && one.Self.Powered {
			sessions = append(sessions, one.session)
		}
	}
	return sessions
}

// Rebuilding is called in place of Tend during a rebuild.
func (l *List) Rebuilding(now time.Duration) {
	if !l.rebuilding {
		l.rebuilding, l.rebuildBegan = true, now
	}
	if now-l.rebuildBegan > longRebuild {
		l.restUntil = now + restAfterRebuild
	}
}

// Tend sends the list to the phones that lack it, and has one phone try another.
func (l *List) Tend(now time.Duration, send func(*clients.Session, wire.Message)) {
	if l.rebuilding = false; len(l.listeners) == 0 || now < l.tendAt {
		return
	}
	l.tendAt = now + tendEvery
	online := slices.DeleteFunc(slices.Clone(l.listeners), func(one *listener) bool { return !one.online() })
	for _, one := range online {
		one.lastOnline = now
	}
	l.judgeSpeeds(online)
	shortlist := l.shortlist(now)
	resting := now < l.restUntil
	timing := !resting && !l.untimed()
	withheld := timing && l.awaitsTimings(now, shortlist)
	if now >= l.changeAt && (!resting || len(l.best) < bestOfSite) && !withheld {
		l.publish(now, l.trusted(shortlist))
	}
	if len(l.best) > 0 || !withheld { // the last server's list is better than none
		l.tell(online, send)
	}
	if timing {
		l.timeOne(now, shortlist, send)
	}
	if !resting {
		l.tryOne(now, online, send)
	}
}

// tell sends the list to each phone that lacks it, or that has been found slower or quicker than it was told.
func (l *List) tell(online []*listener, send func(*clients.Session, wire.Message)) {
	verdicts := map[*clients.Session]bool{}
	for _, one := range online {
		verdicts[one.session] = one.Self.Slow
	}
	for c := range l.clients.Online {
		t := l.told.Of(c)
		slow, listens := verdicts[c]
		if !listens {
			slow = isSlow(c.Client, t.slow)
		}
		if *t != (told{l.version, slow}) {
			*t = told{l.version, slow}
			send(c, &wire.Hubs{Best: l.best, Slow: slow})
		}
	}
}

// isSlow goes by what an earlier server told the phone, until this one has measured its link.
func isSlow(h *clients.Client, earlier bool) bool {
	if h.Measured {
		return h.Slow()
	}
	return earlier
}

// shortlist is the phones that belong on the list, the best first.
func (l *List) shortlist(now time.Duration) (best []*listener) {
	ranked := slices.DeleteFunc(slices.Clone(l.listeners), func(one *listener) bool {
		return len(one.Self.Addresses) == 0 || now-one.lastOnline > listedFor || one.client.Member.Revoked || !one.client.Member.Role.Reads()
	})
	slices.SortStableFunc(ranked, func(a, b *listener) int { return a.Self.Compare(b.Self) })
	ofWard := map[string]int{}
	for _, one := range ranked {
		if ward := words.WardKey(one.client.Member.Ward); len(best) < bestOfSite || ofWard[ward] < bestOfWard && len(best) < wire.MaxNamed {
			best = append(best, one)
			ofWard[ward]++
		}
	}
	return best
}

// publish makes a shortlist the list that phones are told.
func (l *List) publish(now time.Duration, shortlist []*listener) {
	var best []wire.Hub
	for _, one := range shortlist {
		best = append(best, one.Self)
	}
	if !slices.EqualFunc(best, l.best, wire.Hub.Equal) {
		if len(l.best) >= bestOfSite {
			l.changeAt = now + time.Duration(len(l.clients.All))*changePerPhone
		}
		l.best = best
		l.version++
	}
}

// tryOne picks a phone that has not been reached, and another to dial it.
func (l *List) tryOne(now time.Duration, online []*listener, send func(*clients.Session, wire.Message)) {
	i := slices.IndexFunc(online, func(one *listener) bool { return !one.Reached && now >= one.tryAt })
	if i < 0 || now < l.tryAt {
		return
	}
	dialler := l.diallerFor(online, i)
	if dialler == nil {
		return
	}
	if _, reached := l.Count(); reached >= plentyReached {
		l.tryAt = now + slowTryEvery
	}
	target := online[i]
	target.tryAt, target.retry = now+target.retry, min(2*target.retry, longestRetry)
	l.tries++
	send(dialler, &wire.TryHub{Hub: target.Self})
}

// diallerFor chooses who tries the listener at an index. The other listeners take turns. If there are none, browsers do,
// whose handshakes take more airtime. It returns nil if no other phone is connected.
func (l *List) diallerFor(online []*listener, target int) *clients.Session {
	turn := l.tries + 1
	if others := len(online) - 1; others > 0 {
		return online[(target+1+turn%others)%len(online)].session
	}
	browsers := slices.DeleteFunc(slices.Collect(l.clients.Online), func(c *clients.Session) bool { return c == online[target].session })
	if len(browsers) == 0 {
		return nil
	}
	return browsers[turn%len(browsers)]
}
