package relaying

import (
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/post"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/silence"
)

const (
	// lostAfter is longer than any phone waits between pings.
	lostAfter = 15 * time.Second
	// On a weak link, a phone can be heard for a long time while its writes do not get through. After this long it is silent.
	stuckAfter = time.Minute
	// mostSilences bounds the list that apps are sent.
	mostSilences = 32
)

// attendance is when this server last heard one device, by the monotonic clock.
type attendance struct {
	heard bool
	at    time.Duration
}

// Attend takes any message from a phone that has reported in the open term, once the roll call has weighed it.
func (r *Relay) Attend(c *clients.Session) {
	h, now := c.Client, r.Clock.Now.Mono
	if h.Mirror != nil {
		return
	}
	table, behind := r.watch(), now-h.Current.Mono
	if !h.Heard || behind > stuckAfter || behind > lostAfter && !r.InTouch(h.Member) {
		return
	}
	*r.attendances.Of(h) = attendance{heard: true, at: now}
	table.Hear(h.Member.Phone, 0)
}

func (r *Relay) heardWithin(m roster.Member, within time.Duration) bool {
	h := r.Clients.Line(m.Line)
	return h != nil && r.attendances.Of(h).heard && r.Clock.Now.Mono-r.attendances.Of(h).at <= within
}

// InTouch reports whether the server has all that a device had written until a few seconds ago.
func (r *Relay) InTouch(m roster.Member) bool { return r.heardWithin(m, lostAfter) }

// Has reports whether the server knows of all the writes that a row names. Any that it knows of and lacks is a gap, which
// puts its own charts in doubt.
func (r *Relay) Has(row post.Row) bool {
	for _, unsaved := range row.Unsaved {
		if len(r.History.Provable(unsaved.At(unsaved.To))) == 0 {
			return false
		}
	}
	return row.Saved.Seq == 0 || r.knows(row.Saved)
}

func (r *Relay) knows(at event.Position) bool {
	return r.History.Extent.Has(at) || r.History.Roster.Void().Has(at) || r.History.Roster.WrittenOff().Has(at)
}

// Silences lists the phones that may hold doses which this server lacks. It is told whether the roll call still lacks any phone.
func (r *Relay) Silences(someUnheard bool) []silence.Silence {
	var expected []roster.Member
	for _, m := range r.History.Roster.Members() {
		if clients.Expected(m) {
			expected = append(expected, m)
		}
	}
	all := r.table().Silences(expected, r, r.siteNow())
	if len(all) > mostSilences { // the oldest bear on the fewest orders, so one stands for them all
		all = append(all[:mostSilences], silence.Silence{Knew: all[mostSilences].Knew, Until: all[mostSilences].Until})
	}
	if someUnheard && r.behindItsForerunner() {
		all = append(all, r.Table.Anyone(r.Clock.Now.Mono-r.reachedAt))
	}
	for _, spell := range r.History.Roster.BlindSpells() { // their phones are written off, and may have had every copy of a dose
		all = append(all, silence.AfterOutage(spell.Until))
	}
	return all
}

// behindItsForerunner reports whether an earlier server stamped records of which no phone that has been heard knows.
func (r *Relay) behindItsForerunner() bool {
	progress := r.Table.Progress()
	for _, settled := range progress.Settled {
		if !r.knows(settled.Last()) {
			return true
		}
	}
	for _, o := range progress.Outside {
		if !r.knows(o.Position) {
			return true
		}
	}
	return false
}

// siteNow is the time that dates orders and doses.
func (r *Relay) siteNow() int64 {
	now := r.Clock.Believed()
	if r.Clock.Agreed() == 0 { // any of the clocks may be the right one, and the later time doubts more
		now = max(now, r.Clock.Poll.Phones(r.Clock.Now.Mono))
	}
	return now
}
