package guidance

import (
	"cmp"
	"errors"
	"math/bits"
	"slices"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// A snapshot is extra bytes, so it is taken only in place of at least this many pages, or of any that no phone can give.
const snapshotWorth = directory.VolumePages

// ErrSnapshotDiffers is the damage that a comparison can show.
var ErrSnapshotDiffers = errors.New("a snapshot that charts were served from does not match the history")

// A Consultant has the volumes and the snapshot that a rebuilding server has taken from phones.
type Consultant struct {
	history     *history.History
	offers      *Offers
	trove       *Trove
	unpacking   int // how many answers are being decoded
	beganBehind bool
	consulted
}

// consulted is all that is dropped once the directory has served, or proves to be a revoked server's.
type consulted struct {
	guide   directory.Guide
	taken   directory.Holding // what is in the guide, or is being decoded for it
	sought  event.Spans       // names the snapshot that has been asked for, if any has
	looked  Survey            // after which the phones' offers were last weighed
	asking  bool              // a transfer is under way, and may fail with no survey to follow
	checked bool              // the snapshot has been compared with the history, or is being
}

// A Survey is the planner's last look at the phones. Their offers change only from one to the next.
type Survey struct {
	At       time.Duration
	Fetching bool // history is being fetched
	Arriving bool // the awake phones have yet to answer
}

// NewConsultant starts from the snapshot that was taken before a restart, if there is one.
func NewConsultant(h *history.History, offers *Offers, trove *Trove) *Consultant {
	c := &Consultant{history: h, offers: offers, trove: trove, beganBehind: h.Ledger.Queued() >= snapshotWorth}
	c.reconsider()
	return c
}

// reconsider goes over to a snapshot of the trove's, if one covers more of what is missing and its signer is not revoked.
// A relic will do too, since a write-off would put its entries in the history.
func (c *Consultant) reconsider() {
	best := c.trove.best(func(s *taken) bool { return !s.guide.Revoked(c.history.Roster) || c.trove.isRelic(s) })
	if len(best.stored) > 0 && c.trove.covered(best.guide) > c.trove.covered(c.guide) {
		c.guide = c.guide.Join(best.guide.Outlasting(c.history.Roster))
		c.taken.Snapshot, c.taken.Sections = best.span, best.seen
	}
}

// Guide is what has come.
func (c *Consultant) Guide() directory.Guide {
	c.forgetRevoked()
	return c.guide
}

// forgetRevoked starts afresh if a revoked server signed any of the guide.
func (c *Consultant) forgetRevoked() {
	if c.guide.Revoked(c.history.Roster) {
		c.Finish()
		c.reconsider()
	}
}

// Due reports whether anything has changed since the offers were last weighed, and notes that they are about to be.
func (c *Consultant) Due(survey Survey) bool {
	due := c.looked != survey || c.asking
	c.looked = survey
	return due
}

// LookAgain makes it due, since the trove has gained a snapshot, or the roster a relic.
func (c *Consultant) LookAgain() { c.looked = Survey{} }

// Seek is the phone with the most volumes that have not come and are not on their way. Those are asked for by themselves, since
// they are small and every new patient's doses wait for them. With none left, it is the phone with the newest snapshot, or
// else with the most of its sections. It is nil if none has anything. Once one snapshot has been asked for, only its sections are wanted.
// So while phones are arriving, it waits for a fresh one: most have an older, which could double the pages that care waits for.
// Slow phones are asked once there is no history to fetch, since what they hold may be all that is left of a chart.
func (c *Consultant) Seek(among []*clients.Client, coming directory.Holding) (best *clients.Client, wanted directory.Holding) {
	h := c.history
	c.forgetRevoked()
	if len(coming.Snapshot) == 0 && !c.Unpacking() {
		c.reconsider()
	}
	have := c.taken.Plus(coming)
	unlisted := h.Extent.Minus(h.Ledger.Known()).Minus(c.soonDecoded().Index).Minus(have.Volumes)
	lacking := c.withoutEssentials()
	awaitsFresher := false
	worthTaking := func(snapshot event.Spans) bool {
		pages := pagesUpTo(lacking, snapshot[0])
		if len(have.Snapshot) > 0 {
			return pages > 0 && slices.Equal(snapshot, have.Snapshot)
		}
		worth := pages >= snapshotWorth || pages > 0 && !c.looked.Fetching
		if worth && c.looked.Arriving && pagesUpTo(lacking, lacking[len(lacking)-1])-pages > directory.FreshWithin {
			awaitsFresher, worth = true, false
		}
		return worth
	}
	for _, client := range among {
		held := c.offers.notes.Of(client)
		if !client.Ready || client.Slow() && c.looked.Fetching || client.Member.Revoked {
			continue
		}
		var offer directory.Holding
		if !held.gaveVolumes {
			offer.Volumes = held.Volumes.Intersect(unlisted)
		}
		fresh := held.Sections &^ have.Sections
		hasSections := fresh != 0 && len(held.Snapshot) == 1 && !held.gaveSnapshot && !held.SnapshotRevoked(h.Roster)
		if hasSections && worthTaking(held.Snapshot) && len(offer.Volumes) == 0 {
			offer.Snapshot = held.Snapshot
			offer.Sections = fresh
		}
		if better := compareOffers(offer, wanted); better > 0 || better == 0 && best != nil && client.Promising && !best.Promising {
			best = client
			wanted = offer
		}
	}
	c.sought = have.Plus(wanted).Snapshot
	c.asking = best != nil || awaitsFresher || len(coming.Volumes)+len(coming.Snapshot) > 0
	return best, wanted
}

// compareOffers is positive if the first has more volumes, or else the newer snapshot, or else more of its sections.
func compareOffers(a, b directory.Holding) int {
	reach := func(h directory.Holding) (last event.Position) {
		for _, span := range h.Snapshot {
			last = span.Last()
		}
		return last
	}
	return cmp.Or(
		a.Volumes.Len()-b.Volumes.Len(),
		reach(a).Compare(reach(b)),
		bits.OnesCount64(uint64(a.Sections))-bits.OnesCount64(uint64(b.Sections)),
	)
}

// soonDecoded is what is stored and needs no guide. That is nothing if the server began with much to decode, as a spare
// does, or one that has lost its decoded pages.
func (c *Consultant) soonDecoded() runstore.Holdings {
	if c.beganBehind {
		return runstore.Holdings{}
	}
	return c.history.Runs.Holdings()
}

// withoutEssentials is the pages whose essentials have not all come.
func (c *Consultant) withoutEssentials() (pages event.Spans) {
	h := c.history
	for piece := range h.Extent.Minus(c.soonDecoded().Essential).ByPage() {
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

// Unpacked is the result of Take's job.
type Unpacked struct {
	sections []section
	guide    directory.Guide
}

// Take returns a job that decodes the genuine parts of the answer to what Seek wanted.
func (c *Consultant) Take(from *clients.Client, wanted directory.Holding, parts []directory.Part) func() Unpacked {
	if held := c.offers.notes.Of(from); len(wanted.Volumes) > 0 {
		held.gaveVolumes = true
	} else {
		held.gaveSnapshot = true
	}
	c.forgetRevoked()
	var volumes, sections []directory.Part
	for _, p := range parts {
		switch name := p.Name; {
		case !p.Genuine(c.history.Roster):
		case name.Kind == directory.OfVolume:
			volumes = append(volumes, p)
			c.taken = c.taken.Plus(directory.Holding{Volumes: name.Span})
		case name.Kind.IsSection() && (len(c.taken.Snapshot) == 0 || slices.Equal(c.taken.Snapshot, name.Span)):
			sections = append(sections, p)
			c.taken = c.taken.Plus(directory.Holding{Snapshot: name.Span, Sections: name.Kind.Section()})
		}
	}
	c.unpacking++
	keys := c.trove.keys
	return func() Unpacked {
		result := Unpacked{sections: decode(keys, sections), guide: directory.Guide{}.With(volumes)}
		for _, s := range result.sections {
			result.guide = result.guide.Join(s.guide)
		}
		return result
	}
}

// Add takes that job's result.
func (c *Consultant) Add(result Unpacked) {
	c.unpacking--
	c.guide = c.Guide().Join(result.guide)
	c.history.Ledger.TakeFingerprints(c.guide.Fingerprints())
	c.trove.keep(result.sections)
}

// Unpacking reports whether parts have come that are not in the guide yet.
func (c *Consultant) Unpacking() bool { return c.unpacking > 0 }

// Growing reports whether the guide is about to gain parts.
func (c *Consultant) Growing() bool { return c.asking || c.Unpacking() }

// Expected is the positions that a snapshot which is on its way should cover.
func (c *Consultant) Expected() (covered event.Spans) {
	if len(c.sought) == 0 || !c.Growing() {
		return nil
	}
	last := c.sought[0]
	for _, span := range c.history.Extent {
		if span.Term < last.Term {
			covered = append(covered, span)
		}
	}
	return covered.Union(c.sought.FromStart())
}

// Compared is the result of Conclude's job.
type Compared struct {
	Span    event.Span // the first that the snapshot covers
	Differs bool
}

// Conclude is for when nothing is missing. Once the rebuild and its decoding are over, it returns a job that compares the snapshot with the history.
func (c *Consultant) Conclude(rebuilding func() bool) func() Compared {
	c.asking = false
	if len(c.trove.snapshots) > 0 && !rebuilding() {
		c.trove.release()
	}
	snapshot := c.Guide().Snapshot()
	if c.checked || len(snapshot.Covers) == 0 || c.history.Ledger.Deferring() || rebuilding() {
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

// Finish lets the directory go, once that job has ended.
func (c *Consultant) Finish() {
	c.consulted = consulted{}
	c.history.Ledger.TakeFingerprints(nil)
}

// AwaitsDecoding reports whether any page must be decoded before the history can be compared with a checkpoint. That is each
// whose fingerprint no volume lists, or only a revoked server's.
func (c *Consultant) AwaitsDecoding() bool {
	c.forgetRevoked()
	return c.history.Ledger.DeferringUnlisted()
}
