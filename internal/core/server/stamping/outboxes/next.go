package outboxes

import (
	"lifeboat/internal/core/server/air/transfer"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/safety/replication"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// A Turn is room on the air for one more batch.
type Turn struct {
	Kind     transfer.Kind
	OnMedium func(*clients.Client) bool // whether a phone is on the medium that has the room
	// These say whether any history, the last server's tail, and the end of that tail are still to be taken in. They are asked only if needed.
	HistoryComing func() bool
	TailComing    func() bool
	EndComing     func() bool
}

// Any reports whether some outbox may have writes.
func (b *Outboxes) Any() bool { return len(b.queue) > 0 }

// Next chooses the phone that gets a turn, or nil.
func (b *Outboxes) Next(turn Turn) (next *clients.Session) {
	coming := 0 // writes; many channels could bring far more than keepers can name
	b.queue.Serve(func(c *clients.Session) (done bool) {
		o := b.outboxes.Of(c)
		switch {
		case o.state == empty:
			return true
		case c.Stalled:
		case o.state == sending && c.Client.Slow(): // its writes come too slowly to outrun the keepers
		case o.state == sending:
			coming += min(o.owed, wire.MaxBatch)
		case o.kind() != turn.Kind || o.listing.leftToHolders() || !turn.OnMedium(c.Client):
		case c.NoRoom && turn.HistoryComing(): // it has not declared which of its writes have a stamp that is on its way
		case next != nil && !b.sooner(c, next):
		case !b.putOff(o, turn):
			next = c
		}
		return false
	})
	if coming > replication.MostNamedAtOnce {
		return nil
	}
	return next
}

// putOff reports whether an outbox is better asked for once more of the history is in.
func (b *Outboxes) putOff(o *outbox, turn Turn) bool {
	if o.state == deferred && turn.HistoryComing() {
		return true
	}
	return b.now()-o.declared < tailPatience && turn.AwaitsStamps(b.resent(o))
}

// sooner reports whether one phone's outbox should be asked for before another's. The phones on which staff have written
// go first, in that order. Of the others, one whose radio is awake answers at once, and a slow one takes the time of ten.
func (b *Outboxes) sooner(one, other *clients.Session) bool {
	mine := b.outboxes.Of(one)
	theirs := b.outboxes.Of(other)
	if mine.awaited != theirs.awaited {
		return theirs.awaited == 0 || mine.awaited != 0 && mine.awaited < theirs.awaited
	}
	if one.Client.Slow() != other.Client.Slow() {
		return other.Client.Slow()
	}
	if awake := one.Client.Link.Awake(b.now()); awake != other.Client.Link.Awake(b.now()) {
		return awake
	}
	return mine.owed < theirs.owed
}

// Start notes that a phone is being asked for a batch. It returns the kind of that, and the positions to leave out of it.
//
// While history is coming, it leaves out the stamped writes that are in pages. Where few writes become safe those are
// most of the history, and would be fetched twice, or stamped twice before their index came.
func (b *Outboxes) Start(c *clients.Session, historyComing bool) (kind transfer.Kind, leaveOut event.Spans) {
	o := b.outboxes.Of(c)
	b.phones.Of(c.Client).limit(b.now() + outboxPatience)
	// Writes that the server has were not counted as owed. If they came too, the phone would be heard too soon.
	held := b.history.Ledger.Held(o.stamped)
	var later event.Spans
	if historyComing {
		later = o.stamped.Minus(held).Intersect(c.Client.Holdings.Paged)
	} else if o.leftOut {
		o.owed += o.stamped.Minus(held).Len()
	}
	o.state = sending
	o.leftOut = len(later) > 0
	return o.kind(), held.Union(later)
}
