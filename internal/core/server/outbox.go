package server

import (
	"slices"
	"sync"
	"time"

	"lifeboat/internal/core/planner"
	"lifeboat/internal/core/replication"
	"lifeboat/internal/core/transfer"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	// Writes that may have reached the last server wait this long at most for its tail, so that few are stamped twice.
	tailPatience = 3 * time.Second
	// The site does not wait for one phone's outbox once that has been coming for this long.
	outboxPatience = 10 * time.Second
)

// An outboxState is how far a phone has got in handing over the writes that it cannot send unasked.
type outboxState int

const (
	outboxEmpty    outboxState = iota
	outboxWaiting              // the phone has a batch, and has not been asked for it
	outboxSending              // a batch is on its way, or is being stamped
	outboxDeferred             // all that is left is in pages, and is asked for once the history is in
)

// An outbox is what the server knows of one session's.
type outbox struct {
	state    outboxState
	more     bool          // the phone has said that another batch waits behind the one that it is sending
	owed     int           // of the writes that it declared in its first report, how many have yet to come
	stamped  event.Spans   // the positions that it declared as stamped and not yet safe
	declared time.Duration // when it made that report
	awaited  time.Duration // since when staff have been waiting for a write that is behind these; zero if none are
	resent   bool          // some of those writes may have reached an earlier server
	leftOut  bool          // stamped writes have been left out of a batch, because their pages are coming
	placed   bool          // all that it declared, and has not handed over, has a position in a page
	airtime  time.Duration // spent on it since it was last empty
	lengthy  bool          // it would hold the channel for seconds
}

// handedOver reports whether the phone has no write that the server has yet to see.
func (o *outbox) handedOver() bool { return o.state == outboxEmpty || o.state == outboxDeferred }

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
	if o.state == outboxSending {
		o.more = true
	} else {
		o.state = outboxWaiting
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
	}
	switch {
	case more || o.more:
		o.state = outboxWaiting
	case o.leftOut:
		o.state = outboxDeferred
		o.placed = true
	default:
		o.state = outboxEmpty
		o.airtime = 0
		o.awaited = 0
		o.lengthy = false
	}
	o.more = false
	return o.owed == 0 && !o.leftOut
}

// declareOutbox takes what a phone's first report in the term says of its writes.
func (s *Server) declareOutbox(c *session, m *wire.Report) {
	h, o := c.Client, &state(c).outbox
	unheld := o.stamped.Len() - s.ledger.CountHeld(o.stamped)
	o.owed = max(m.Local, 0) + unheld
	o.resent = (m.Resent || unheld > 0) && !notes(h).heldBack
	o.declared = s.now.Mono
	o.placed = false
	if o.owed == 0 {
		h.Heard = true
		return
	}
	notes(h).heldBack = notes(h).heldBack || o.resent
	for _, age := range m.Recent {
		if written := s.now.Mono - time.Duration(age)*time.Millisecond; age >= 0 && written >= s.began {
			o.await(written)
		}
	}
	s.wantOutbox(c)
}

func (s *Server) onWaiting(c *session, m *wire.Waiting) {
	if !m.Again {
		s.wantOutbox(c)
	}
	if state(c).outbox.state != outboxEmpty {
		state(c).outbox.await(s.now.Mono)
	}
	for u := range s.transfers.Uploads() {
		u.Awaited = u.Awaited || u.Peer == c.Peer && uploadOf(u).isOutbox()
	}
}

func (s *Server) wantOutbox(c *session) {
	if !c.Fenced && !c.Client.Revoked {
		return
	}
	state(c).outbox.want()
	s.outboxes.Add(c)
	if s.roll.Over() && !s.wasWorking {
		limitWait(c.Client, s.now.Mono)
	}
}

// limitWait sets when the site stops waiting for the holder's outbox, unless an earlier time is set.
func limitWait(h *holder, until time.Duration) {
	if notes(h).awaitedUntil == 0 || until < notes(h).awaitedUntil {
		notes(h).awaitedUntil = max(until, 1)
	}
}

// outboxesComing reports whether the site is waiting for any outbox. It never waits long for one, nor for one that
// turns up after the rebuild, unless that fills a gap. Such a phone stays unheard, and only its own staff wait.
func (s *Server) outboxesComing() bool { return slices.ContainsFunc(s.outboxes, s.outboxComing) }

// unplacedComing leaves out the outboxes whose writes are all in pages, such as weeks of photos that had no room.
// A chart that lacks one of those knows it from the page.
func (s *Server) unplacedComing() bool {
	return slices.ContainsFunc(s.outboxes, func(c *session) bool { return !state(c).outbox.placed && s.outboxComing(c) })
}

func (s *Server) outboxComing(c *session) bool {
	h, o := c.Client, &state(c).outbox
	if o.owed == 0 && !o.leftOut || h.Heard || c.Stalled {
		return false
	}
	awaited := !o.lengthy && (notes(h).awaitedUntil == 0 || s.now.Mono < notes(h).awaitedUntil)
	return awaited || s.ledger.CountHeld(o.stamped) < o.stamped.Len()
}

// backlogComing reports whether the site is waiting for any outbox that can be asked for now.
func (s *Server) backlogComing() bool {
	return s.outboxesComing() && slices.ContainsFunc(s.outboxes, func(c *session) bool {
		return state(c).outbox.kind() == transfer.Outboxes && !c.Stalled && !c.Closed
	})
}

// weighOutbox sends an outbox to the back once it is plain that it will take long.
func (s *Server) weighOutbox(u *upload) {
	o := &state(u.session).outbox
	o.lengthy = o.lengthy || o.airtime+s.transfers.Airtime(&u.Upload) > transfer.LengthyAfter
	u.Kind = o.kind()
	u.Awaited = o.awaited != 0
}

// askOutbox asks for a batch of one kind, and returns the airtime of the request.
func (s *Server) askOutbox(m *transfer.Medium, kind transfer.Kind) time.Duration {
	if len(s.outboxes) == 0 || s.replicator.NamingBehind() || kind != transfer.LiveOutboxes && m.Dozing(s.now.Mono) {
		return 0
	}
	var next *session
	historyComing := sync.OnceValue(func() bool { return s.planner.Busy() || s.ledger.Behind() })
	tailComing := sync.OnceValue(s.tailComing)
	coming := 0 // writes; many channels could bring far more than keepers can name
	s.outboxes.Serve(func(c *session) bool {
		o := &state(c).outbox
		switch {
		case o.state == outboxEmpty:
			return true
		case c.Stalled:
		case o.state == outboxSending && c.Client.Slow(): // its writes come too slowly to outrun the keepers
		case o.state == outboxSending:
			coming += min(o.owed, wire.MaxBatch)
		case o.kind() != kind, s.mediumOf(c.Client) != m, next != nil && !s.sooner(c, next):
		case o.state == outboxDeferred && historyComing():
		case o.resent && s.now.Mono-o.declared < tailPatience && tailComing():
		default:
			next = c
		}
		return false
	})
	if next == nil || coming > replication.MostNamedAtOnce {
		return 0
	}
	return s.startOutbox(next, historyComing())
}

// sooner reports whether one phone's outbox should be asked for before another's. A write cannot be stamped before its
// phone's backlog, so the phones on which staff have written go first, in that order. Of the others, one whose radio is
// awake answers at once, and a slow one takes the time of ten.
func (s *Server) sooner(a, b *session) bool {
	if state(a).outbox.awaited != state(b).outbox.awaited {
		return state(b).outbox.awaited == 0 || state(a).outbox.awaited != 0 && state(a).outbox.awaited < state(b).outbox.awaited
	}
	if a.Client.Slow() != b.Client.Slow() {
		return b.Client.Slow()
	}
	if awake := a.Client.Link.Awake(s.now.Mono); awake != b.Client.Link.Awake(s.now.Mono) {
		return awake
	}
	return state(a).outbox.owed < state(b).outbox.owed
}

// startOutbox leaves out, while history is coming, the stamped writes that are in pages. Where few writes become safe
// those are most of the history, and would be fetched twice, or stamped twice before their index came.
func (s *Server) startOutbox(c *session, historyComing bool) time.Duration {
	h, o := c.Client, &state(c).outbox
	limitWait(h, s.now.Mono+outboxPatience)
	held := s.ledger.Held(o.stamped) // or it would send what it did not owe, and be heard too soon
	var later event.Spans
	if historyComing {
		later = o.stamped.Minus(held).Intersect(h.Holdings.Paged)
	} else if o.leftOut {
		o.owed += o.stamped.Minus(held).Len()
	}
	o.state = outboxSending
	o.leftOut = len(later) > 0
	first, airtime := s.startUpload(&upload{session: c}, o.kind())
	s.sendNow(c, &wire.AskOutbox{Read: first, Held: held.Union(later)})
	return airtime
}

func (s *Server) tailComing() bool {
	return s.planner.Stage() == planner.Tail || slices.ContainsFunc(s.history.Extent, func(term event.Span) bool {
		return term.Term != s.terms.Open() && s.ledger.Absorbing(term.Last().Page())
	})
}
