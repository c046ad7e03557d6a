package sim

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"lifeboat/internal/harness/sim/check"
	"lifeboat/internal/model/event"
)

// What a site may take, once it has no fault and one server in one term.
const (
	reconnectWithin = 15 * time.Second // to give up the links that the faults have broken
	stampWithin     = 30 * time.Second
	copyWithin      = 15 * time.Second // more, for a write to be safe
)

// leastGrant is the fewest bytes that cross a link in one round trip.
const leastGrant = 2 << 10

// A calm is a time with no faults.
type calm struct {
	since time.Duration // or since the server or its term last changed
	term  event.Term
	kept  time.Duration // since when there have been enough keepers
}

// watchOutboxes holds each phone's writes to their deadlines.
func (w *World) watchOutboxes() {
	c := w.calm
	chief := w.chief()
	switch {
	case c == nil:
		return
	case chief == nil || len(w.leaders(false)) > 1:
		c.since = w.now
		c.term = 0
		return
	case chief.durableTerm != c.term:
		c.since = w.now
		c.term = chief.durableTerm
	}
	if w.now%time.Second != 0 {
		return
	}
	members := w.members(chief)
	safeWithin := w.safeWithin()
	if keepers := slices.DeleteFunc(slices.Clone(members), func(d *device) bool { return d.isCopy() || d.mayDecline() }); len(keepers) < event.SafeCopies {
		c.kept = w.now
	}
	for _, d := range members {
		if w.now-max(c.since, d.joined) > stampWithin {
			w.record.Fail(d.disk.truth.Reached(event.Stamped, w.now-stampWithin))
		}
		if w.now-max(c.since, c.kept) > safeWithin {
			w.record.Fail(d.disk.truth.Reached(event.Safe, w.now-safeWithin))
		}
	}
}

// mayDecline reports whether a phone may rightly keep no copy. A scope or an age limit does not apply to custody.
func (d *device) mayDecline() bool {
	return d.world.choosy && d.world.noCustody || d.leastBudget > 0
}

// safeWithin allows for copies of all that was written at the slowest pace: a page or the least grant to a round trip.
// The deadlines are there to find stalls. Speed is for the drill to judge.
func (w *World) safeWithin() time.Duration {
	trips := w.writes/w.pageSize + event.SafeCopies*w.padding/leastGrant
	limit := stampWithin + copyWithin + time.Duration(trips)*(w.latency+w.fsync+w.work)
	if w.noCustody {
		limit += 2 * w.syncPeriod // only syncs make copies
	}
	return limit
}

// members is the phones that a server should be taking writes from.
func (w *World) members(l *leader) []*device {
	return slices.DeleteFunc(w.living(), func(d *device) bool {
		m, listed := l.core.Roster().Member(d.id)
		return !listed || m.Revoked || d.joined == 0
	})
}

// isCopy reports whether a phone's copies may not count.
func (d *device) isCopy() bool {
	m, _ := d.world.chief().core.Roster().Member(d.id)
	return m.WrittenOff || d.world.copied[d.id]
}

// checkHangUp fails a connection that ends in a calm, since a new one would start a stalled outbox again.
// A clone's is ended when it gets a line of its own, and any may be once for each file of a server's that is damaged.
func (w *World) checkHangUp(k *link) {
	c := w.calm
	enrolment := k.client.disk.truth.Enrolment
	if c == nil || c.term == 0 || k.leader.durableTerm != c.term || w.copied[enrolment] {
		return
	}
	if fresh := k.welcomed && k.opened > c.since; !fresh && w.now-c.since < reconnectWithin {
		return
	}
	if !slices.ContainsFunc(w.members(k.leader), func(d *device) bool { return d.app == k.client && d.joined < k.opened }) {
		return
	}
	k.client.hangUps++
	if k.client.hangUps > w.rottenFiles {
		w.record.Fail(fmt.Errorf("%w: %s loses its connection, with no fault to blame", check.ErrWaited, k.client.name))
	}
}

// awaitDelivery waits for every outbox to be stamped. It does so again after one more write on each phone, which
// would stay behind if an empty outbox had stalled.
func (w *World) awaitDelivery() error {
	stamped := func() (err error) {
		if chief := w.chief(); chief != nil {
			for _, d := range w.members(chief) {
				err = errors.Join(err, d.disk.truth.Reached(event.Stamped, math.MaxInt64))
			}
		}
		return err
	}
	if err := w.waitFor(patience, stamped); err != nil {
		return err
	}
	for _, d := range w.living() {
		d.write(w.compose(20))
	}
	w.wait(w.work + w.fsync + tickEvery)
	return w.waitFor(patience, stamped)
}
