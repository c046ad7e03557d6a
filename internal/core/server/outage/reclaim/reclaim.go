// Package reclaim gets back the writes that phones have carried for each other, and releases them once those are safe.
//
// A holder lists what it carries by id. What the server lacks of that, the holder owes. Holders are asked even for the writes
// of authors who are here: a few fast phones then send everything, in large and well-compressed answers.
//
// Its invariants:
//  1. A holder counts as heard only while it owes nothing. So "whole" covers every write on a heard phone, but for the pictures that it lists,
//     and a write that reaches a holder later takes that back until the write has come.
//  2. A carried write is believed only under its author's signature. It says nothing of what else the author wrote, so it
//     never makes the author heard.
//  3. A holder is released only from writes that are safe, or archived, and from spread copies later still (release.go). A retiring one is also released from those that the
//     server has stored for review, or it could never leave.
//  4. An author's writes are asked for in order, from one holder at a time. A spread copy is asked for only if no first copy is in reach.
//  5. The site never waits long for one holder. Such a holder stays unheard.
package reclaim

import (
	"errors"
	"slices"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/known/sitetime"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	reviewEvery = 50 * time.Millisecond
	// A review takes longer the more ranges are listed, so each adds this much to the time between two.
	reviewPause = 2 * time.Microsecond
	// Beyond so many ranges the lists no longer fit in a processor's cache, and each adds this much more.
	manyCopies   = 8192
	crowdedPause = 10 * time.Microsecond
	// It is followed by a look at each author's list, so each phone adds this much.
	authorPause = 50 * time.Microsecond
	// A rebuild waits at most this long for one holder, over all of its connections.
	holderPatience = 30 * time.Second
)

var errImpossibleList = errors.New("an impossible list of carried writes")

// Books are what one server knows of all that is carried.
type Books struct {
	clock   *sitetime.Clock
	history *history.History

	lists clients.Notes[*clients.Session, wire.Carrying] // the last on each connection, made whole

	holders  []*holder // those that carry anything, in order of their first lists
	stale    bool      // a list has come since the last Review
	reviewAt time.Duration

	// These are worked out from the lists: see authors.go.
	indexed bool
	carried stretch.Ranges // by anybody
	authors []*author      // in order of their phones
	copies  int            // how many ranges the lists have in all

	wanted stretch.Ranges // what is owed, less what is coming some other way
	asking asking

	placed    placed
	forReview stretch.Ranges // the server has stored these for review
	ofRevoked stretch.Ranges // and these of them because their authors were revoked
	bare      stretch.Ranges // these are pictures that lack only their blobs: see pictures.go
	unjudged  stretch.Ranges // these have come bare, and must come whole to be held for review
	filling   stretch.Ranges // these have come, and are on their way into holes

	fromRevoked stretch.Ranges // these are for review only because a revoked holder brought them: see revoked.go
	askAgain    stretch.Ranges // and another holder has these of them, as of the last Review

	releasedAt time.Duration
	tally      Tally
}

// A holder is one phone's account.
type holder struct {
	client  *clients.Client
	session *clients.Session // the one that sent the list
	list    *wire.Carrying   // its IDs have the spread copies too
	first   stretch.Ranges   // and these do not
	// witnessed is those of them that it had before their authors were seized: see seized.go.
	witnessed stretch.Ranges

	listedAt  time.Duration // when it first sent one
	waitUntil time.Duration // the site waits for it until then
	retryAt   time.Duration // its last answer was of no use, and it is not asked before then

	outdated    bool           // as of the last Review
	hasWanted   bool           // at the last Review it had something to be asked for
	ask         *Ask           // nil unless it has been asked for some of that
	blobsListed stretch.Ranges // see NewBlobs
	rivalsSeen  stretch.Ranges
	differing   stretch.Ranges // those of them under which it has a write that the history lacks
	released    stretch.Ranges // what it has been told to drop since its last list
	spreadGone  stretch.Ranges // the same, of its spread copies
	spreadDueAt time.Duration  // when those are next looked at
	dueAt       time.Duration  // it is released from nothing before this
}

// New makes empty books.
func New(clock *sitetime.Clock, h *history.History) *Books {
	return &Books{clock: clock, history: h, tally: Tally{KnownUntil: map[event.PhoneID]int64{}}}
}

func (b *Books) now() time.Duration { return b.clock.Now.Mono }

func (b *Books) find(client *clients.Client) *holder {
	if i := slices.IndexFunc(b.holders, func(h *holder) bool { return h.client == client }); i >= 0 {
		return b.holders[i]
	}
	return nil
}

// Listed takes a phone's word on all that it carries. A phone is late if the rebuild is over, and the site then does not
// wait for it.
func (b *Books) Listed(c *clients.Session, m *wire.Carrying, late bool) error {
	if !possible(m) || c.Client.Mirror != nil {
		return errImpossibleList
	}
	last := b.lists.Of(c)
	*last = m.WholeAfter(*last)
	list := new(*last)
	if !possible(list) {
		return errImpossibleList
	}
	first := list.IDs
	if list.IDs = first.Union(list.Spread); len(list.IDs) == 0 {
		b.forget(c.Client)
		return nil
	}
	h := b.find(c.Client)
	if h == nil {
		h = &holder{client: c.Client, listedAt: b.now()}
		if !late {
			h.waitUntil = b.now() + holderPatience
		}
		b.holders = append(b.holders, h)
	}
	h.session, h.list, h.first = c, list, first
	h.released, h.spreadGone = nil, nil
	b.placed.find(b.history, list.IDs)
	b.findBare(list.IDs)
	c.Client.Owes = h.owes(b.lacked(list.IDs))
	b.stale, b.indexed = true, false
	return nil
}

func possible(list *wire.Carrying) bool {
	valid := list.IDs.Valid() && list.Spread.Valid() && list.Rivals.Valid()
	return valid && max(len(list.IDs), len(list.Spread), len(list.Rivals)) <= wire.MaxCarriedRanges && len(list.Locks) <= wire.MaxLocks
}

// Reported follows a phone's first report in a term. A phone that has sent no list ahead of that carries nothing.
// It returns the sealed keys of the phone's locked stretches.
func (b *Books) Reported(c *clients.Session) []stretch.SealedKey {
	if h := b.find(c.Client); h != nil && h.session == c {
		return h.list.Locks
	}
	b.forget(c.Client)
	return nil
}

// Reset gives up on what a session was asked for, at the end of its connection or of the term. Its releases are sent
// again, since a phone ignores one from a term that it knows to be over.
func (b *Books) Reset(c *clients.Session) {
	h := b.find(c.Client)
	if h == nil {
		return
	}
	h.released, h.spreadGone, h.blobsListed = nil, nil, nil
	if h.ask != nil && h.ask.From == c {
		h.ask = nil
		b.asking.idle = false
	}
}

// RosterChanged has holders owe again the writes of any author whose revocation has been undone. Those were held for review,
// and the standing no longer names their author as an exception.
func (b *Books) RosterChanged() {
	reinstated := slices.DeleteFunc(slices.Clone(b.ofRevoked), func(r stretch.Range) bool { return !b.trusts(r.Phone) })
	if len(reinstated) == 0 {
		return
	}
	b.ofRevoked = b.ofRevoked.Minus(reinstated)
	b.forReview = b.forReview.Minus(reinstated)
	b.stale = true
	for _, h := range b.holders {
		h.client.Owes = h.owes(b.lacked(h.list.IDs))
	}
}

func (b *Books) trusts(author event.PhoneID) bool {
	member, listed := b.history.Roster.Member(author)
	return listed && !member.Revoked && member.Role.Writes()
}

func (b *Books) forget(client *clients.Client) {
	if gone := b.find(client); gone != nil {
		b.holders = slices.DeleteFunc(b.holders, func(h *holder) bool { return h == gone })
		gone.list, gone.first = &wire.Carrying{}, nil
		b.indexed = false
	}
	client.Owes = false
}

// lacked is those of some writes that the server has neither in its history nor for review.
func (b *Books) lacked(ids stretch.Ranges) stretch.Ranges {
	return ids.Minus(b.placed.ids).Minus(b.forReview).Minus(b.bare)
}

// owes reports whether a holder has any of the writes that the server lacks. Where it has two under one id, the server
// cannot know which it lacks until it has seen both.
func (h *holder) owes(lacked stretch.Ranges) bool {
	return h.hasAny(lacked) || len(h.unseenRivals()) > 0
}

func (h *holder) hasAny(ids stretch.Ranges) bool {
	if len(h.list.IDs) < len(ids) {
		return slices.ContainsFunc(h.list.IDs, ids.Overlaps)
	}
	return slices.ContainsFunc(ids, h.list.IDs.Overlaps)
}

func (h *holder) unseenRivals() stretch.Ranges { return h.list.Rivals.Minus(h.rivalsSeen) }

// Review works out what each holder owes, if that is due, and reports whether it was. It is told whether holes are being
// filled, and can ask whether the site is waiting for an author's own outbox. The caller must then call Expect for each
// of those authors that has listed its writes.
func (b *Books) Review(filling bool, outboxComing func(author event.PhoneID) bool) (reviewed bool) {
	if b.now() < b.reviewAt {
		return false
	}
	b.index()
	b.stale, b.asking.idle = false, false
	b.reviewAt = b.now() + reviewEvery + time.Duration(b.copies)*reviewPause + time.Duration(b.history.Roster.Size())*authorPause
	b.reviewAt += time.Duration(max(0, b.copies-manyCopies)) * crowdedPause
	if !filling {
		b.filling = nil
	}
	b.placed.find(b.history, b.carried)
	b.findBare(b.carried)
	b.askAgain = b.onTrustedHolders(b.fromRevoked.Minus(b.placed.ids))
	lacked := b.lacked(b.carried).Union(b.askAgain)
	b.wanted = slices.DeleteFunc(lacked.Minus(b.filling), func(r stretch.Range) bool { return outboxComing(r.Phone) })
	for _, h := range b.holders {
		h.client.Owes = h.owes(lacked)
		h.outdated = b.outdated(h)
		h.hasWanted = h.hasAny(b.wanted) || len(h.unseenRivals().Minus(b.filling)) > 0
	}
	for _, a := range b.authors {
		a.expected = nil
	}
	return true
}

func (b *Books) inReach(h *holder) bool {
	c := h.session
	return len(h.list.IDs) > 0 && !c.Closed && !c.Stalled && c.MaySubmit() && b.now() >= h.retryAt
}

// Coming reports whether the site is waiting for any holder.
func (b *Books) Coming() bool { return slices.ContainsFunc(b.holders, b.coming) }

// NewsComing leaves out the holders whose writes are probably in pages that have yet to come.
func (b *Books) NewsComing() bool {
	return slices.ContainsFunc(b.holders, func(h *holder) bool { return b.coming(h) && !b.outdated(h) })
}

func (b *Books) coming(h *holder) bool {
	return h.client.Owes && (b.stale || h.hasWanted) && b.inReach(h) && b.now() < h.waitUntil
}

// outdated reports whether a server has led since a holder took its writes, and some of what that stamped is still unknown.
func (b *Books) outdated(h *holder) bool {
	unknown := b.history.Extent.Minus(b.history.Ledger.Known())
	return len(unknown) > 0 && unknown[len(unknown)-1].Term > h.list.Since
}

// CarriedOf names the writes of one phone that any holder which is not revoked has listed.
func (b *Books) CarriedOf(author event.PhoneID) (ids stretch.Ranges) {
	for _, h := range b.holders {
		if m := h.client.Member; !m.Revoked && m.Phone != author {
			ids = ids.Union(h.list.IDs.Of(author))
		}
	}
	return ids
}
