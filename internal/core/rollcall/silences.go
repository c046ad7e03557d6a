package rollcall

import (
	"cmp"
	"slices"
	"time"

	"lifeboat/internal/core/clients"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/silence"
)

// This file decides which silent phones may hold a dose. Most do not: they said that they were put away with nothing
// unsent. A phone is doubted if it fell silent while in use. All are after an outage, since any could have been taken out.

const (
	// lostAfter is longer than any phone waits between pings.
	lostAfter = 15 * time.Second
	// Links whose last messages came this close together may have been lost to one fault.
	together = 12 * time.Second
	// shortestOutage is about the least time in which a phone can be taken out, record a dose, and be put away.
	shortestOutage = 30 * time.Second
	// While other phones are still heard, it takes so many lost links to show an outage. Fewer may be one ward round.
	leastLost = 3
	// A time that follows the clock moves in steps, since each change has the server's board folded again.
	timeStep = 15 * time.Minute
	// mostSilences bounds the list, which every open app is sent every few seconds.
	mostSilences = 32
)

// attendance is one phone's comings and goings, by the monotonic clock.
type attendance struct {
	stance   wire.Stance
	opened   silence.Opened
	ward     string        // as it last knew it
	writes   bool          // by the role that it last knew
	contact  time.Duration // its last message in an open term
	returned time.Duration // its first since it was last silent
	seen     bool          // there has been one
	weighed  bool          // its present silence has been looked at as part of an outage
	onSite   bool          // it may have been on the site in an outage of the network, and has not been heard since
	vanished time.Duration // from when it may hold doses; zero if it does not
}

func (a *attendance) silent(now time.Duration) bool { return now-a.contact > lostAfter }

// An outage is the last time that the network failed while this server ran.
type outage struct {
	goesOn     bool
	began      time.Duration
	long       bool          // it, or an earlier one, lasted long enough for any phone to come and go
	ended      time.Duration // zero if there has been none
	lastReturn time.Duration // when a phone last got through that had been silent
}

// attend takes any message from a phone that has reported in the open term.
func (r *RollCall) attend(c *clients.Session) {
	if c.Client.Mirror != nil {
		return
	}
	now := r.clock.Now.Mono
	a := r.attendances.Of(c.Client)
	if !a.seen || a.silent(now) {
		r.noteReturn(a)
	}
	a.stance, a.opened = c.Presence.Stance, c.Presence.Opened
	a.contact, a.seen, a.weighed, a.onSite = now, true, false, false
	a.ward, a.writes = c.Client.Member.Ward, c.Client.Member.Role.Writes()
	if a.stance != wire.InUse || c.Client.Current.Mono >= a.vanished {
		a.vanished = 0
	}
}

func (r *RollCall) noteReturn(back *attendance) {
	now := r.clock.Now.Mono
	back.returned, r.outage.lastReturn = now, now
	if r.outage.goesOn {
		r.endOutage()
	}
	if back.vanished == 0 {
		return
	}
	// Those that vanished with it may have been shown the orders that it brings.
	for _, h := range r.clients.All {
		if a := r.attendances.Of(h); a != back && a.vanished != 0 && (a.contact-back.contact).Abs() <= together {
			a.vanished = now
		}
	}
}

// WatchSilences notices the phones that have fallen silent. It is called about once a second.
func (r *RollCall) WatchSilences() {
	now := r.clock.Now.Mono
	var lost []*attendance
	heard, lasting := 0, 0
	for _, h := range r.clients.All {
		a := r.attendances.Of(h)
		if !a.seen || !clients.Expected(h.Member) {
			continue
		}
		// On a weak link, a phone can be heard for a long time while its writes do not get through.
		stuck := h.Heard && now-max(h.Current.Mono, a.returned) > lapseAfter
		if a.stance == wire.InUse && a.vanished == 0 && (a.silent(now) || stuck) {
			a.vanished = now
		}
		switch {
		case !a.silent(now) && a.stance == wire.Away:
			heard++
		case !a.silent(now):
			heard++
			lasting++
		case a.stance != wire.Away && !a.weighed:
			lost = append(lost, a)
		}
	}
	if n := r.lostTogether(lost); n > 1 && heard == 0 || n >= leastLost && n > lasting {
		r.beginOutage()
	}
}

// lostTogether counts the links that were lost with the first of some, once none has come back for long enough.
func (r *RollCall) lostTogether(lost []*attendance) (n int) {
	if len(lost) == 0 {
		return 0
	}
	first := slices.MinFunc(lost, func(a, b *attendance) int { return cmp.Compare(a.contact, b.contact) }).contact
	if r.clock.Now.Mono-first <= shortestOutage {
		return 0
	}
	for _, a := range lost {
		if a.weighed = a.contact-first <= together; a.weighed && r.outage.lastReturn <= first+together {
			n++
		}
	}
	return n
}

// Silences lists the phones that may hold doses which this server lacks, given the result of a Call.
// heardBefore says when an earlier server last heard a line, if it is known to have held no dose then.
func (r *RollCall) Silences(roll Result, heardBefore func(line event.PhoneID) time.Time) []silence.Silence {
	now := r.clock.Now.Mono
	until := r.siteTime(now.Truncate(timeStep) + timeStep)
	var all []silence.Silence
	var ended int64 // the last outage that some phone has not been heard since
	termOrOutage := r.siteTime(max(now-r.terms.Age(), r.outage.ended))
	if len(roll.Unheard) > 0 {
		ended = termOrOutage
	}
	for _, h := range r.clients.All {
		a := r.attendances.Of(h)
		if !a.seen || !clients.Expected(h.Member) {
			continue
		}
		if a.contact < r.outage.ended {
			ended = max(ended, r.siteTime(r.outage.ended))
		}
		if a.writes && (a.vanished != 0 || a.onSite && now-r.outage.ended > staysAwayAfter) {
			knew := r.siteTime(max(a.vanished, r.outage.ended))
			all = append(all, silence.Silence{Phone: h.Member.Phone, Ward: a.ward, Opened: a.opened, Knew: knew, Until: until})
		}
	}
	for _, m := range r.leftInServersOutage(heardBefore) {
		all = append(all, silence.Silence{Phone: m.Phone, Ward: m.Ward, Knew: termOrOutage, Until: until})
	}
	if r.outage.goesOn {
		ended = until
	}
	slices.SortStableFunc(all, func(a, b silence.Silence) int { return cmp.Compare(b.Knew, a.Knew) })
	if len(all) > mostSilences { // the oldest bear on the fewest orders, so one stands for them all
		all = append(all[:mostSilences], silence.Silence{Knew: all[mostSilences].Knew, Until: until})
	}
	if ended != 0 {
		all = append(all, silence.AfterOutage(ended))
	}
	return all
}

// siteTime turns a reading of the monotonic clock into the site's time, which dates orders and doses. The answer changes
// only if that clock is corrected, so that whatever is worked out from it can be cached.
func (r *RollCall) siteTime(mono time.Duration) int64 {
	const rounding = 1000
	if origin := r.clock.Believed() - r.clock.Now.Mono.Milliseconds(); max(origin-r.origin, r.origin-origin) > rounding {
		r.origin = origin
	}
	return r.origin + mono.Milliseconds()
}
