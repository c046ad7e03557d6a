package outboxes

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// A phone with a backlog lists it by id. It is then not asked for the writes that the server holds already, nor for those
// that holders are about to bring.

// All is how many writes an author is asked for, when no holder has any of its next.
const All = wire.MaxBatch

// A listing is the backlog that a phone has listed.
type listing struct {
	ids     []stretch.Range // the writes that have yet to come, oldest first
	copied  bool            // the phone says that others hold them
	own     int             // how many of them it is to send next; none while they are left to holders
	skipped stretch.Lots    // those that have come some other way, and that it has not been told of
}

// listingOf ignores a list that cannot be right. The phone is then asked for all of its writes.
func listingOf(c *clients.Session, m *wire.Report) listing {
	writes := 0
	for _, r := range m.Backlog {
		writes += r.Len()
		if !r.Valid() || r.Phone != c.Client.Member.Phone || writes > m.Local || len(m.Backlog) > wire.MaxBacklogRanges {
			return listing{}
		}
	}
	return listing{ids: m.Backlog, copied: m.Copied}
}

// unlistLast has the phone send its last listed write itself, because staff are waiting for it. If it came from a holder,
// its receipt would wait until the whole backlog was safe.
func (o *outbox) unlistLast() {
	ids := o.listing.ids
	if len(ids) == 0 {
		return
	}
	o.unlisted++
	if last := &ids[len(ids)-1]; last.Len() > 1 {
		last.To--
	} else {
		o.listing.ids = ids[:len(ids)-1]
	}
}

func (l *listing) leftToHolders() bool { return len(l.ids) > 0 && l.own == 0 }

// passed drops the writes up to one, which has come.
func (l *listing) passed(id event.ID) {
	i := slices.IndexFunc(l.ids, func(r stretch.Range) bool { return r.Has(id) })
	if i < 0 {
		return
	}
	l.ids[i].From = id.Counter + 1
	if id.Counter == l.ids[i].To {
		i++
	}
	l.ids = l.ids[i:]
}

// A Head is the next writes of a listed backlog.
type Head struct {
	IDs     stretch.Range
	Last    bool          // no other listed writes follow them
	Since   time.Duration // when they were listed
	Copied  bool          // the phone says that others hold them
	Resent  Resent
	Awaited time.Duration // since when staff have been waiting for a write that is behind them; zero if none are
	Slow    bool          // the phone is
}

// Listed is the sessions with listed writes that have yet to come.
func (b *Outboxes) Listed() []*clients.Session {
	return slices.DeleteFunc(slices.Clone(b.queue), func(c *clients.Session) bool { return len(b.outboxes.Of(c).listing.ids) == 0 })
}

// StaffWaiting counts the listed backlogs that have a live write behind them.
func (b *Outboxes) StaffWaiting() (n int) {
	for _, c := range b.queue {
		if o := b.outboxes.Of(c); o.awaited != 0 && len(o.listing.ids) > 0 {
			n++
		}
	}
	return n
}

// Skip passes over the first listed writes of a session, as far as the server holds them. The function says how many of
// the rest the phone is to send itself. If that completes what the phone declared, it is heard, and Skip also returns
// how long ago it made that declaration. The caller must then tell the phone: see TakeSkipped.
func (b *Outboxes) Skip(c *clients.Session, own func(Head) int) (ago time.Duration, complete bool) {
	o := b.outboxes.Of(c)
	l := &o.listing
	if len(l.ids) == 0 || o.state != waiting {
		return 0, false
	}
	for len(l.ids) > 0 && b.skipRange(o) {
	}
	if len(l.ids) > 0 {
		l.own = own(Head{
			IDs: l.ids[0], Last: len(l.ids) == 1, Since: o.declared, Copied: l.copied, Resent: b.resent(o), Awaited: o.awaited, Slow: c.Client.Slow(),
		})
		return 0, false
	}
	if o.unlisted > 0 || b.history.Ledger.CountHeld(o.stamped) < o.stamped.Len() {
		o.owed = max(o.owed, 1)
		return 0, false
	}
	o.leftOut = false
	return b.Took(c, nil, false)
}

// skipRange reports whether it passed over all of the first range.
func (b *Outboxes) skipRange(o *outbox) bool {
	l := &o.listing
	left := l.ids[0]
	for id, at := range b.history.HeldOf(left) {
		if id.Counter != left.From {
			break
		}
		left.From++
		o.owed--
		l.skipped = l.skipped.With(id, at)
		l.passed(id)
	}
	return left.From > left.To
}

// TakeSkipped returns the writes that Skip has passed over since it was last called. The phone must be told of those before
// it is asked for any, and is owed their receipts.
func (b *Outboxes) TakeSkipped(c *clients.Session) (skipped stretch.Lots) {
	l := &b.outboxes.Of(c).listing
	skipped, l.skipped = l.skipped, nil
	return skipped
}

// Most is how many writes a session's next batch may have, or zero for as many as fit.
func (b *Outboxes) Most(c *clients.Session) int {
	o := b.outboxes.Of(c)
	if len(o.listing.ids) == 0 {
		return 0
	}
	return o.listing.own + o.stamped.Len() - b.history.Ledger.CountHeld(o.stamped)
}
