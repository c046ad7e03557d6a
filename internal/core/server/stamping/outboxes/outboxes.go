// Package outboxes decides whose waiting writes a server asks for next, and which of them the site waits for.
//
// A phone sends a few writes unasked. For more, it says that they are waiting, and the server asks for one batch at a time.
// After a server has been lost every phone has such a backlog, and together they would jam the channel.
//
// Its invariants:
//  1. A phone is heard only when all that it declared in its first report of the term has come, from it or from holders.
//  2. A phone has one batch on its way at most, so its writes are stamped in the order that it made them.
//  3. A write cannot be stamped before its phone's backlog, so the outboxes that staff are waiting on go first.
//  4. The site never waits long for one outbox, unless that fills a gap. Such a phone stays unheard, and only its own staff wait.
//  5. No more writes are asked for than keepers can name.
package outboxes

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/air/transfer"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/known/sitetime"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	// Writes that may have reached the last server wait this long at most for its tail, so that few are stamped twice.
	tailPatience = 3 * time.Second
	// The site does not wait for one phone's outbox once that has been coming for this long.
	outboxPatience = 10 * time.Second
)

// Outboxes are those of all the connected phones.
type Outboxes struct {
	clock   *sitetime.Clock
	history *history.History
	began   time.Duration // when the server was opened

	queue    clients.Queue // the sessions whose outboxes may not be empty
	outboxes clients.Notes[*clients.Session, outbox]
	phones   clients.Notes[*clients.Client, patience]
}

// patience is how long one phone has been waited for, over all of its connections. On a link that keeps breaking, a
// wait that began afresh with each could last for ever.
type patience struct {
	until    time.Duration // when the site stops waiting for its outbox, or zero
	heldBack bool          // its outbox has waited for the tail once
}

// limit sets when the site stops waiting, unless an earlier time is set.
func (p *patience) limit(until time.Duration) {
	if p.until == 0 || until < p.until {
		p.until = max(until, 1)
	}
}

// New makes the outboxes of a server that was opened at some time.
func New(clock *sitetime.Clock, h *history.History, began time.Duration) *Outboxes {
	return &Outboxes{clock: clock, history: h, began: began}
}

func (b *Outboxes) now() time.Duration { return b.clock.Now.Mono }

// Reset forgets a session's outbox, at the end of its connection or of the term.
func (b *Outboxes) Reset(c *clients.Session) { b.outboxes.Reset(c) }

// Declare takes what a phone's first report in the term says of its writes, of which some are stamped and not yet safe.
// A phone is late if the rebuild is over, and the site then does not wait for it. One that owes nothing is heard at once.
func (b *Outboxes) Declare(c *clients.Session, m *wire.Report, stamped event.Spans, late bool) (heard bool) {
	o := b.outboxes.Of(c)
	phone := b.phones.Of(c.Client)
	unheld := stamped.Len() - b.history.Ledger.CountHeld(stamped)
	o.stamped = stamped
	o.owed = max(m.Local, 0) + unheld
	o.listing = listingOf(c, m)
	o.unlisted = m.Local - stretch.RangesOf(o.listing.ids...).Len()
	o.resent = 0
	if !phone.heldBack {
		o.resent = max(m.Resent, 0) + unheld
	}
	o.declared = b.now()
	o.placed = false
	// A new boot may be a backup on a second device, whose writes are older than the first device's word that it had none.
	if c.Client.Rebooted {
		c.Client.Rebooted = false
		c.Client.Heard = false
	}
	if o.owed == 0 {
		c.Client.Heard = true
		return true
	}
	phone.heldBack = phone.heldBack || o.resent > 0
	for _, age := range m.Recent {
		written := b.now() - time.Duration(age)*time.Millisecond
		if age >= 0 && written >= b.began {
			o.await(written)
			o.unlistLast()
		}
	}
	b.Want(c, late)
	return false
}

// Want notes that a phone has writes to be asked for.
func (b *Outboxes) Want(c *clients.Session, late bool) {
	if !c.MaySubmit() {
		return
	}
	b.outboxes.Of(c).want()
	b.queue.Add(c)
	if late {
		b.phones.Of(c.Client).limit(b.now())
	}
}

// Waiting takes a phone's word that someone has written on it, and that the write cannot be sent unasked.
func (b *Outboxes) Waiting(c *clients.Session, m *wire.Waiting, late bool) {
	if !m.Again {
		b.Want(c, late)
	}
	if o := b.outboxes.Of(c); o.state != empty {
		o.await(b.now())
	}
}

// Took notes that a batch that was asked for has been stamped. If that completes what the phone declared, it is heard,
// and Took also returns how long ago it made that declaration.
func (b *Outboxes) Took(c *clients.Session, writes []event.Event, more bool) (ago time.Duration, complete bool) {
	o := b.outboxes.Of(c)
	for i := range writes {
		o.listing.passed(writes[i].ID)
	}
	if !o.took(len(writes), more) {
		return 0, false
	}
	c.Client.Heard = c.Client.Counted
	return b.now() - o.declared, true
}

// Sending reports whether a batch of a session's is on its way, or is being stamped.
func (b *Outboxes) Sending(c *clients.Session) bool { return b.outboxes.Of(c).state == sending }

// HandedOver reports whether a phone has no write that the server has yet to see.
func (b *Outboxes) HandedOver(c *clients.Session) bool { return b.outboxes.Of(c).handedOver() }

// Owed is how many declared writes have yet to come.
func (b *Outboxes) Owed() (writes int) {
	for _, c := range b.queue {
		writes += b.outboxes.Of(c).owed
	}
	return writes
}

// ExpectedBytes is about the size of a session's next batch, or zero if it has not said how many writes it has.
func (b *Outboxes) ExpectedBytes(c *clients.Session) int {
	const ofBatch, ofWrite = 400, 60
	if owed := b.outboxes.Of(c).owed; owed > 0 {
		return ofBatch + ofWrite*owed
	}
	return 0
}

// Coming reports whether the site is waiting for any outbox.
func (b *Outboxes) Coming() bool { return slices.ContainsFunc(b.queue, b.Awaited) }

// UnplacedComing leaves out the outboxes whose writes are all in pages, such as weeks of photos that had no room.
// A chart that lacks one of those knows it from the page.
func (b *Outboxes) UnplacedComing() bool {
	return slices.ContainsFunc(b.queue, func(c *clients.Session) bool { return !b.outboxes.Of(c).placed && b.Awaited(c) })
}

// BacklogComing reports whether the site is waiting for outboxes, and some ordinary backlog is within reach.
func (b *Outboxes) BacklogComing() bool {
	return b.Coming() && slices.ContainsFunc(b.queue, func(c *clients.Session) bool {
		return b.outboxes.Of(c).kind() == transfer.Outboxes && !c.Stalled && !c.Closed
	})
}

// Awaited reports whether the site is waiting for one session's outbox.
func (b *Outboxes) Awaited(c *clients.Session) bool {
	o := b.outboxes.Of(c)
	if o.owed == 0 && !o.leftOut || c.Client.Heard || c.Stalled {
		return false
	}
	until := b.phones.Of(c.Client).until
	if !o.lengthy && (until == 0 || b.now() < until) {
		return true
	}
	fillsGap := b.history.Ledger.CountHeld(o.stamped) < o.stamped.Len()
	return fillsGap
}

// Weigh takes the airtime that a batch on its way will need, and sends its outbox to the back once it is plain that that
// will take long. It returns the kind that the batch now is, and whether staff are waiting on it.
func (b *Outboxes) Weigh(c *clients.Session, airtime time.Duration) (kind transfer.Kind, awaited bool) {
	o := b.outboxes.Of(c)
	o.lengthy = o.lengthy || o.airtime+airtime > transfer.LengthyAfter
	return o.kind(), o.awaited != 0
}

// Arrived counts the airtime of a batch that has come.
func (b *Outboxes) Arrived(c *clients.Session, airtime time.Duration) {
	b.outboxes.Of(c).airtime += airtime
}
