package guidance

import (
	"errors"
	"slices"
	"time"

	"lifeboat/internal/core/clients"
	"lifeboat/internal/core/history"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/model/event"
)

// A snapshot is extra bytes, so it is taken only in place of at least this many pages, or of any that no phone can give.
const snapshotWorth = directory.VolumePages / 2

// ErrSnapshotDiffers is the damage that a comparison can show.
var ErrSnapshotDiffers = errors.New("a snapshot that charts were served from does not match the history")

// A Consultant has the volumes and the snapshot that a rebuilding server has taken from phones.
type Consultant struct {
	history *history.History
	offers  *Offers
	relics  Relics
	key     directory.Key
	// first is the first snapshot that was taken. It is kept for as long as anything is missing, whoever signed it, since
	// a later one has none of the lost registrations.
	first      []directory.Part
	firstGuide directory.Guide
	snapshots  int // how many have been taken
	consulted
}

// consulted is all that is dropped once the directory has served, or proves to be a revoked server's.
type consulted struct {
	guide   directory.Guide
	looked  Survey // after which the phones' offers were last weighed
	asking  bool   // a transfer is under way, and may fail with no survey to follow
	checked bool   // the snapshot has been compared with the history, or is being
}

// A Survey is the planner's last look at the phones. Their offers change only from one to the next.
type Survey struct {
	At       time.Duration
	Fetching bool // history is being fetched
}

// NewConsultant has taken nothing yet.
func NewConsultant(h *history.History, offers *Offers, relics Relics, key directory.Key) *Consultant {
	c := &Consultant{history: h, offers: offers, relics: relics, key: key, first: relics.read(directory.OfSnapshot)}
	c.firstGuide = directory.Guide{}.With(key.Unlock(c.first...))
	return c
}

// FirstSnapshot is only for naming the patients who lack entries. It covers nothing if none has been taken.
func (c *Consultant) FirstSnapshot() *directory.Snapshot { return c.firstGuide.Snapshot() }

// Guide is what has come. If a revoked server signed any of it, the consultant starts afresh.
func (c *Consultant) Guide() directory.Guide {
	if c.guide.Revoked(c.history.Roster) {
		c.consulted = consulted{}
	}
	return c.guide
}

// Due reports whether anything has changed since the offers were last weighed, and notes that they are about to be.
func (c *Consultant) Due(survey Survey) bool {
	due := c.looked != survey || c.asking
	c.looked = survey
	return due
}

// Seek is the fast phone with the newest snapshot, or else the most volumes, for what has not come.
// It is nil if none has anything. No transfer of those may be under way.
func (c *Consultant) Seek(among []*clients.Client) (best *clients.Client, wanted directory.Holding) {
	h := c.history
	unlisted := h.Extent.Minus(h.Ledger.Known()).Minus(h.Runs.Holdings().Index).Minus(c.Guide().Covered())
	var lacking event.Spans // the pages that a snapshot might stand in for
	if len(c.guide.Snapshot().Covers) == 0 {
		lacking = c.withoutEssentials()
	}
	worthTaking := func(pages float64) bool { return pages >= snapshotWorth || pages > 0 && !c.looked.Fetching }
	var newest event.Position
	for _, client := range among {
		held := c.offers.notes.Of(client)
		if !client.Ready || client.Slow() || client.Member.Revoked || held.gaveGuide {
			continue
		}
		offer := directory.Holding{Volumes: held.Volumes.Intersect(unlisted)}
		var reach event.Position
		if len(held.Snapshot) == 1 && worthTaking(pagesUpTo(lacking, held.Snapshot[0])) {
			offer.Snapshot = held.Snapshot
			reach = held.Snapshot[0].Last()
		}
		more := offer.Volumes.Len() - wanted.Volumes.Len()
		if newest.Before(reach) || reach == newest && (more > 0 || more == 0 && best != nil && client.Promising && !best.Promising) {
			best = client
			wanted = offer
			newest = reach
		}
	}
	c.asking = best != nil
	return best, wanted
}

// withoutEssentials is the pages whose essentials have not all come.
func (c *Consultant) withoutEssentials() (pages event.Spans) {
	h := c.history
	for piece := range h.Extent.Minus(h.Runs.Holdings().Essential).ByPage() {
		if !h.Ledger.Page(piece.Page()).Essential.Covers(piece) {
			pages = pages.Extend(piece)
		}
	}
	return pages
}

// pagesUpTo is how many pages' worth of a set are no later than a span. A short term is part of a page.
func pagesUpTo(set event.Spans, last event.Span) (n float64) {
	for _, span := range set {
		if span.Term == last.Term {
			span.To = min(span.To, last.To)
		}
		if span.Term <= last.Term && span.Valid() {
			n += float64(span.Len()) / float64(span.Page().Len())
		}
	}
	return n
}

// Take keeps the genuine parts of an answer.
func (c *Consultant) Take(from *clients.Client, parts []directory.Part) {
	c.offers.notes.Of(from).gaveGuide = true
	parts = slices.DeleteFunc(parts, func(p directory.Part) bool { return !p.Genuine(c.history.Roster) })
	c.guide = c.Guide().With(c.key.Unlock(parts...))
	for _, p := range parts {
		if p.Name.Kind != directory.OfSnapshot {
			continue
		}
		c.snapshots++
		if len(c.first) == 0 {
			c.relics.keep(p)
			c.first = []directory.Part{p}
			c.firstGuide = c.guide
		}
	}
}

// Compared is the result of Conclude's job.
type Compared struct {
	Span    event.Span // the first that the snapshot covers
	Differs bool
}

// Conclude is for when nothing is missing. Once the rebuild is over, it returns a job that compares the snapshot with the history.
func (c *Consultant) Conclude(rebuilding func() bool) func() Compared {
	c.asking = false
	if len(c.first) > 0 && !rebuilding() {
		c.dropFirst()
	}
	snapshot := c.Guide().Snapshot()
	if c.checked || len(snapshot.Covers) == 0 || rebuilding() {
		return nil
	}
	c.checked = true
	stamps := c.history.Ledger.View().Stamps()
	known := c.history.Ledger.Known()
	return func() Compared {
		differs := slices.ContainsFunc(snapshot.Entities(), func(entity event.Entity) bool {
			entries, err := stamps(entity, snapshot.Sieve(entity))
			return err == nil && !snapshot.Agrees(entity, entries, known)
		})
		return Compared{Span: snapshot.Covers[0], Differs: differs}
	}
}

func (c *Consultant) dropFirst() {
	for _, p := range c.first {
		c.relics.drop(p)
	}
	c.first = nil
	c.firstGuide = directory.Guide{}
}

// Finish lets the directory go, once that job has ended.
func (c *Consultant) Finish() { c.consulted = consulted{} }
