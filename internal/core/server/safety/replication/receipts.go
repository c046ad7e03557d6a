package replication

import (
	"time"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/air/transfer"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	// A receipt waits this long for keepers to name the earlier entries, before it carries a long index itself.
	receiptPatience = 300 * time.Millisecond
	// Keepers that are full can name so slowly that they never seem to have stopped. An index of up to so many entries
	// waits no longer than this.
	shortIndex     = 2048
	receiptOverdue = 5 * time.Second
	// No receipt carries a long index while more than this many prompt messages are being paced. It would only hold up
	// the indexes that keepers are being sent.
	mostPaced = 2 * event.SafeCopies
	// A receipt that must wait is looked at again after this long for each one that waits, so that thousands of
	// them take a bounded share of the server's thread.
	retryPause = 20 * time.Microsecond
	// One that is behind many unnamed entries can seldom go, and is weighed only once in so many of those pauses.
	pausesWhileFarBack = 16
)

// Receipts are what authors have yet to be told of their writes: that they are stamped, and then that they are safe.
type Receipts struct {
	replicator *Replicator
	authors    clients.Notes[*clients.Session, author]
	// declared is the stamps that each phone has declared since it last handed over, on any connection.
	declared map[event.PhoneID]event.Spans

	debtors clients.Queue // the sessions that are owed receipts
	carried time.Duration // when a receipt last went with a long index

	unsafe clients.Queue // the sessions that may have writes which are not safe yet
	untold clients.Queue // the sessions with writes that are safe
}

// An author is one session's stamped writes, by how much it has been told of them.
type author struct {
	owed      event.Spans    // it has had no receipt for these
	fresh     event.Spans    // those of them that were first stamped from its own batches
	ripe      event.Spans    // those of them that have become safe meanwhile
	lots      []stretch.Lots // which writes they are, if it may not read an index
	owedSince time.Duration
	retryAt   time.Duration // the receipt could not go, and is not looked at again before then
	weighedAt time.Duration // when the index that it would need was last worked out

	pending event.Spans // it has their receipts, and they are not yet safe
	safe    event.Spans // they are, and it has not been told
}

// NewReceipts makes the receipts for a replicator's entries.
func NewReceipts(r *Replicator) *Receipts {
	return &Receipts{replicator: r, declared: map[event.PhoneID]event.Spans{}}
}

// Owe notes that a session's writes have positions. Some are fresh: they had none before.
func (t *Receipts) Owe(c *clients.Session, placed, fresh event.Spans) {
	a := t.authors.Of(c)
	if !t.Owes(c) {
		a.owedSince = t.replicator.now()
		a.retryAt = 0
	}
	a.fresh = a.fresh.Union(fresh)
	// It has the receipts of its pending writes, and each new one would take a seal and part of a page's index.
	a.owed = a.owed.Union(placed.Minus(a.pending))
	t.debtors.Add(c)
	t.unsafe.Add(c)
	t.replicator.peak.noteBatch(t.replicator.now())
}

// Withdraw takes back the receipt that a session was to have for a position.
func (t *Receipts) Withdraw(c *clients.Session, at event.Position) {
	a := t.authors.Of(c)
	a.owed = a.owed.Minus(event.Spans{at.Span()})
	a.ripe = a.ripe.Intersect(a.owed)
}

// Owes reports whether a session is waiting for any receipt, other than one that waits for a blob.
func (t *Receipts) Owes(c *clients.Session) bool {
	owed := t.authors.Of(c).owed
	return len(owed) > 0 && owed.Len() > t.replicator.history.Bare(owed).Len()
}

// Declare takes a session's word, at the start of a term, on which of its writes are stamped and not yet safe.
func (t *Receipts) Declare(c *clients.Session, stamped event.Spans) {
	t.authors.Of(c).pending = stamped
	t.declared[c.Client.Member.Phone] = t.declared[c.Client.Member.Phone].Union(stamped)
	t.unsafe.Add(c)
	t.replicator.anchor(stamped)
	t.replicator.Await(stamped)
}

// HandedOver notes that a session has sent again all that it declared. A write whose position the server knows nothing of,
// or is void, has been given another. Nobody waits any more for the first, which may never be safe.
func (t *Receipts) HandedOver(c *clients.Session) {
	r := t.replicator
	a := t.authors.Of(c)
	phone := c.Client.Member.Phone
	unknown := a.pending.Union(t.declared[phone]).Minus(r.history.Ledger.Known())
	if len(unknown) == 0 {
		delete(t.declared, phone)
		return
	}
	left := unknown
	a.pending = a.pending.Minus(left)
	for _, h := range r.clients.All { // a clone may have the same write, and yet be answered at its first position
		if h.Session != nil && h.Member.Phone == phone {
			left = left.Minus(t.Pending(h.Session))
		}
	}
	t.declared[phone] = unknown.Minus(left)
	r.unsafe = r.unsafe.Minus(left)
	r.backlog = r.backlog.Minus(left)
}

// Pending is a session's writes that have receipts and are not yet safe. They stay in its outbox until they are.
func (t *Receipts) Pending(c *clients.Session) event.Spans { return t.authors.Of(c).pending }

// Reset forgets a session's writes, at the end of its connection or of the term. Its next report declares them again.
func (t *Receipts) Reset(c *clients.Session) { t.authors.Reset(c) }

// Send sends each receipt that may go now. A site is large if it has phones enough for thick shares.
func (t *Receipts) Send(round Round, largeSite bool) {
	r := t.replicator
	calm := largeSite && !round.WasRebuilding
	copying := !round.PhonesFull && !r.clients.NoCustody
	atPeak := copying && r.peak.on(r.now()) && !round.WasRebuilding
	withSafe := atPeak || copying && r.peak.longRebuild
	pause := time.Duration(len(t.debtors)) * retryPause
	crowded := r.transfers.Downloads(transfer.Prompt) > mostPaced
	farBack := r.naming.farBack()
	t.debtors.Serve(func(c *clients.Session) bool {
		a := t.authors.Of(c)
		if r.now() < a.retryAt {
			return false
		}
		a.retryAt = r.now() + pause
		if r.now()-a.weighedAt < pausesWhileFarBack*pause && len(a.owed) > 0 && farBack.Has(a.owed[0].First()) && len(a.ripe) == 0 {
			return false
		}
		a.weighedAt = r.now()
		due := r.history.Ledger.Held(a.owed)
		if len(due) == 0 {
			return len(a.owed) == 0
		}
		if withSafe && t.awaitsCopies(a, round) {
			return false
		}
		if withSafe && len(a.ripe) > 0 { // later writes wait for their own copies
			due = due.Intersect(a.ripe.FromStart())
			a.owedSince = r.now()
		}
		earlier := r.indexOwed(c, due)
		if !t.mayCarry(c, earlier.Len(), crowded) {
			return false
		}
		// While keepers name new entries soon enough by themselves, the author's word that it has the index can wait for
		// its next message. That saves a turn on the air for each write.
		keepersSuffice := atPeak || withSafe && len(a.ripe) > 0 || calm && r.naming.unnamed.Len() <= ManyUnnamed/2
		like := wire.Runs{Receipt: due, AckLater: c.Client.Slow() || keepersSuffice, Anchored: r.anchoredFromStart()}
		r.lanes.Add(c, delivery.Prompt, r.receipt(like, t.outlined(c, due, round.Large), earlier))
		t.sendNames(c, due)
		t.noteSent(c, due, earlier)
		return len(a.owed) == 0
	})
}

// awaitsCopies reports whether all the writes that an author is owed a receipt for are about to be safe, and none is yet.
func (t *Receipts) awaitsCopies(a *author, round Round) bool {
	r := t.replicator
	if len(a.ripe) > 0 || r.now()-a.owedSince > r.patience() {
		return false
	}
	owed := a.owed.Minus(r.history.Bare(a.owed))
	return round.withoutLarge(owed).Intersect(r.unsafe).Minus(r.backlog).Len() == owed.Len()
}

func (t *Receipts) noteSent(c *clients.Session, due, earlier event.Spans) {
	r := t.replicator
	a := t.authors.Of(c)
	ripe := a.ripe.Intersect(due)
	a.ripe = a.ripe.Minus(due)
	a.safe = a.safe.Union(ripe)
	t.flushSafe(c) // it shares the receipt's turn on the air
	a.fresh = a.fresh.Minus(due)
	a.owed = a.owed.Minus(due)
	a.pending = a.pending.Union(due.Minus(ripe))
	r.noteIndexSent(c, due.Union(earlier))
	r.involve(c.Client)
	if len(due.Minus(ripe).Minus(r.unsafe)) > 0 {
		r.Await(due.Minus(ripe))
	}
}

// mayCarry reports whether a receipt may go now, with the index of so many earlier entries.
// A long index goes only when keepers have stopped naming, and one at a time: many at once would delay the keepers,
// and so grow longer still.
func (t *Receipts) mayCarry(c *clients.Session, earlier int, crowded bool) bool {
	r := t.replicator
	now := r.now()
	switch {
	case earlier <= ManyUnnamed:
		return true
	case crowded:
		return false
	}
	since := t.authors.Of(c).owedSince
	overdue := earlier <= shortIndex && now-since > receiptOverdue && now-t.carried > receiptPatience
	keepersStopped := now-max(since, t.carried, r.naming.namedAt) >= receiptPatience+8*r.transfers.Air().Latency()
	if !overdue && !keepersStopped {
		return false
	}
	t.carried = now
	return true
}
