package guidance

import (
	"slices"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/model/event"
)

// A Gleaner sees that no missing entry is lost with a snapshot. It collects each one that phones have, and has them go on
// keeping those. Once a page is written off, its entries in them are sealed again and join the history, since a server signed
// each with its position and its body.
type Gleaner struct {
	history *history.History
	offers  *Offers
	trove   *Trove

	given     clients.Notes[*clients.Client, directory.Holding] // what each held when it last gave its snapshot
	doubted   clients.Notes[*clients.Client, []event.ID]        // what each one's snapshot has brought to review
	unpacking int                                               // how many answers are being decoded
	// When the trove was last gleaned:
	writtenOff event.Spans
	additions  int
}

// NewGleaner has looked at nothing yet.
func NewGleaner(h *history.History, offers *Offers, trove *Trove) *Gleaner {
	return &Gleaner{history: h, offers: offers, trove: trove}
}

// unseen is the sections of a phone's snapshot that have not been looked at, if that reaches the first missing entries,
// or goes beyond a server's revocation. Void positions are not missing, but their events may be nowhere else.
func (g *Gleaner) unseen(phone *clients.Client, lacking event.Span) directory.Holding {
	has, given := g.offers.Of(phone), g.given.Of(phone)
	if len(has.Snapshot) != 1 || has.Signer == g.history.Term() {
		return directory.Holding{}
	}
	reachesGap := lacking.Valid() && !has.Snapshot[0].Last().Before(lacking.First())
	var seen directory.Sections
	switch {
	case g.reachesVoid(phone): // each phone gives its own, and so is known to have events that await review
	case reachesGap:
		seen = g.trove.named(has.Snapshot, has.Signer).seen
	default:
		return directory.Holding{}
	}
	if given.Signer == has.Signer && slices.Equal(given.Snapshot, has.Snapshot) {
		seen |= given.Sections
	}
	return directory.Holding{Snapshot: has.Snapshot, Sections: has.Sections &^ seen}
}

func (g *Gleaner) reachesVoid(phone *clients.Client) bool {
	has := g.offers.Of(phone)
	return g.history.MayHaveVoid(has.Snapshot, has.Signer)
}

// Seek is a phone whose snapshot may have missing entries that no other has brought, or nil.
func (g *Gleaner) Seek(among []*clients.Client) (best *clients.Client, wanted directory.Holding) {
	lacking := g.trove.firstLacking()
	if !lacking.Valid() && len(g.history.Void) == 0 {
		return nil, wanted
	}
	for _, c := range among {
		if !c.Ready || c.Member.Revoked || g.offers.notes.Of(c).gaveGleaner {
			continue
		}
		if offer := g.unseen(c, lacking); offer.Sections != 0 && (best == nil || best.Slow()) {
			best, wanted = c, offer
		}
	}
	return best, wanted
}

// Wanted is what Seek would want of one phone, even if that has been asked in vain.
func (g *Gleaner) Wanted(phone *clients.Client) (wanted directory.Holding, _ bool) {
	wanted = g.unseen(phone, g.trove.firstLacking())
	return wanted, wanted.Sections != 0
}

// Busy reports whether a snapshot is still to come, at a site that has gaps, or with void entries in it. A rebuild is not
// over until then, however slow the phone: nothing else shows that its snapshot has records for review.
func (g *Gleaner) Busy(among []*clients.Client) bool {
	if from, _ := g.Seek(among); from == nil && g.unpacking == 0 {
		return false
	}
	if missing, writtenOff := g.history.MissingRecords(); missing > writtenOff || g.unpacking > 0 && len(g.history.Void) > 0 {
		return true
	}
	from, _ := g.Seek(slices.DeleteFunc(slices.Clone(among), func(c *clients.Client) bool { return !g.reachesVoid(c) }))
	return from != nil
}

// Collected is the result of Take's job.
type Collected struct {
	from     *clients.Client
	sections []section
	// unproved are by a revoked server, and are no relics. A thief could have signed them.
	unproved []section
}

// Take returns a job that decodes a phone's answer, or nil if that is empty.
func (g *Gleaner) Take(from *clients.Client, parts []directory.Part) func() Collected {
	g.offers.notes.Of(from).gaveGleaner = true
	if len(parts) == 0 {
		return nil
	}
	*g.given.Of(from) = g.offers.Of(from)
	var sound, unproved []directory.Part
	for _, p := range parts {
		switch {
		case !p.Name.Kind.IsSection():
		case p.WorthKeeping(g.history.Roster):
			sound = append(sound, p)
		case p.EverSigned(g.history.Roster):
			unproved = append(unproved, p)
		}
	}
	g.unpacking++
	keys := g.trove.keys
	return func() Collected {
		return Collected{from: from, sections: decode(keys, sound), unproved: decode(keys, unproved)}
	}
}

// Add takes that job's result. It returns the missing entries that only an operator can vouch for.
func (g *Gleaner) Add(result Collected) (forReview []event.Entry) {
	h := g.history
	g.unpacking--
	g.trove.keep(result.sections)
	doubted := g.doubted.Of(result.from)
	for _, s := range result.sections { // a sound server may have signed for void entries, before it heard of the revocation
		for _, e := range s.guide.Snapshot().Within(h.Void) {
			if !h.HasEvent(e.ID) {
				forReview = append(forReview, e)
				*doubted = append(*doubted, e.ID)
			}
		}
	}
	if len(result.unproved) == 0 {
		return forReview
	}
	proved := map[event.ID]bool{}
	for _, of := range g.trove.snapshots {
		for _, e := range of.guide.Snapshot().Within(h.Extent) {
			proved[e.ID] = true
		}
	}
	for _, s := range result.unproved {
		for _, e := range s.guide.Snapshot().Within(s.guide.Snapshot().Covers) {
			if !proved[e.ID] && !h.Ledger.Holds(e.Position) && !h.HasEvent(e.ID) {
				forReview = append(forReview, e)
				*doubted = append(*doubted, e.ID)
			}
		}
	}
	return forReview
}

// UnderReview reports whether a phone's snapshot has events that await an operator. No other phone may have those.
func (g *Gleaner) UnderReview(phone *clients.Client) bool {
	h := g.history
	return slices.ContainsFunc(*g.doubted.Of(phone), func(id event.ID) bool {
		unsafe := func(at event.Position) bool { // at a close, phones erase their copies of what the archive has
			return !h.Roster.Archived().Has(at) && len(g.trove.unsafe(event.Spans{at.Span()})) > 0
		}
		return !h.Roster.Rejected(id) && (!h.HasEvent(id) || slices.ContainsFunc(h.Ledger.Stamps(id), unsafe))
	})
}

func (g *Gleaner) due() bool {
	return g.additions != g.trove.additions || !slices.Equal(g.writtenOff, g.history.Roster.WrittenOff())
}

// Glean gives the written-off entries that are not held and that a snapshot has, in order of position, once after each
// change. The ledger must have caught up with the stored runs.
func (g *Gleaner) Glean() (entries []event.Entry) {
	if !g.due() {
		return nil
	}
	h := g.history
	g.additions, g.writtenOff = g.trove.additions, h.Roster.WrittenOff()
	var met event.Spans
	for _, of := range g.trove.snapshots {
		of.gleaned = nil
		for _, e := range of.guide.Snapshot().Within(g.writtenOff.Intersect(h.Extent)) {
			of.gleaned = of.gleaned.Extend(e.Position.Span())
			if !met.Has(e.Position) && !h.Ledger.Holds(e.Position) {
				entries = append(entries, e)
			}
		}
		met = met.Union(of.gleaned)
	}
	slices.SortFunc(entries, func(a, b event.Entry) int { return a.Position.Compare(b.Position) })
	return entries
}

// Found is the written-off positions that a phone's snapshot has. It fails while that is being worked out.
func (g *Gleaner) Found(phone *clients.Client) (_ event.Spans, known bool) {
	has := g.offers.Of(phone)
	return g.trove.named(has.Snapshot, has.Signer).gleaned, g.unpacking == 0 && !g.due()
}

// Preserve reports whether a phone's room for a snapshot is needed for an old one, and gives that if the phone lacks it.
// The server's own would have none of the missing entries, and the next server would find them nowhere.
func (g *Gleaner) Preserve(phone *clients.Client) (lacked []directory.Part, needed bool) {
	precious := g.trove.precious
	has := g.offers.Of(phone)
	if _, unseen := g.Wanted(phone); unseen || g.unpacking > 0 || g.UnderReview(phone) || precious(g.trove.named(has.Snapshot, has.Signer)) {
		return nil, true
	}
	for _, s := range g.trove.best(precious).stored {
		lacked = append(lacked, s.part)
	}
	return lacked, len(lacked) > 0
}
