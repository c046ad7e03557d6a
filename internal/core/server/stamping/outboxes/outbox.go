package outboxes

import (
	"time"

	"lifeboat/internal/core/server/air/transfer"
	"lifeboat/internal/core/server/safety/replication"
	"lifeboat/internal/model/event"
)

// A state is how far a phone has got in handing over the writes that it cannot send unasked.
type state int

const (
	empty    state = iota
	waiting        // the phone has a batch, and has not been asked for it
	sending        // a batch is on its way, or is being stamped
	deferred       // all that is left is in pages, and is asked for once the history is in
)

// An outbox is what the server knows of one session's writes. Its times are by the monotonic clock.
type outbox struct {
	state    state
	more     bool // the phone has said that another batch waits behind the one that it is sending
	owed     int  // of the writes that it declared in its first report, how many have yet to come
	listing  listing
	unlisted int           // how many of those with no receipt it did not list
	stamped  event.Spans   // the positions that it declared as stamped and not yet safe
	declared time.Duration // when it made that report
	awaited  time.Duration // since when staff have been waiting for a write that is behind these; zero if none are
	resent   int           // how many of those writes may have reached an earlier server
	leftOut  bool          // stamped writes have been left out of a batch, because their pages are coming
	placed   bool          // all that it declared, and has not handed over, has a position in a page
	airtime  time.Duration // spent on it since it was last empty
	lengthy  bool          // it would hold the channel for seconds
}

// handedOver reports whether the phone has no write that the server has yet to see.
func (o *outbox) handedOver() bool { return o.state == empty || o.state == deferred }

func (o *outbox) kind() transfer.Kind {
	switch {
	case o.lengthy:
		return transfer.Lengthy
	case o.owed <= replication.LiveWrites:
		return transfer.LiveOutboxes
	}
	return transfer.Outboxes
}

// want notes that the phone has writes to be asked for.
func (o *outbox) want() {
	if o.state == sending {
		o.more = true
	} else {
		o.state = waiting
	}
}

// await notes that staff have been waiting since some time for a write in the outbox.
func (o *outbox) await(since time.Duration) {
	if o.awaited == 0 {
		o.awaited = max(since, 1)
	}
}

// took notes that a batch has been stamped, and reports whether all that the phone declared has now come.
func (o *outbox) took(writes int, more bool) (heard bool) {
	o.owed -= writes
	if !more || o.owed < 0 {
		o.owed = 0
		o.listing.ids = nil
	}
	switch {
	case more || o.more:
		o.state = waiting
	case o.leftOut:
		o.state = deferred
		o.placed = true
	default:
		o.state = empty
		o.airtime = 0
		o.awaited = 0
		o.lengthy = false
	}
	o.more = false
	return o.owed == 0 && !o.leftOut
}
