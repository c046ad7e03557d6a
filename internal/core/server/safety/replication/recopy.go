package replication

import (
	"time"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

const (
	// CensusEvery is the time between two censuses for each five hundred phones, since a census visits every one.
	CensusEvery = time.Second
	// RecopyBytes is about the most in one delivery of new copies, so that a cut link wastes little.
	RecopyBytes = 2 << 20
	// A phone has this long to confirm copies before another is sent them too.
	recopyPatience = 5 * time.Second
	// The operator is warned once entries have been short of copies, with no gain, for this long.
	warnAfter = 10 * time.Second
	// ReserveShare says what part of each room is left for new writes while phones that may have copies are unheard.
	ReserveShare = 4
	// Copies that only a retirement needs leave this part of each room, so that one which cannot end stops no new write.
	retirementReserve = 16
)

// A Recopier brings every entry that the server holds back to its copies, when phones have left or lost theirs.
// It works by position, so it covers the page that is being filled, pages with holes, and pages whose shares are too few.
// Entries that have never had their copies are the Replicator's business.
type Recopier struct {
	replicator *Replicator

	thin      event.Spans   // held entries that too few phones keep, as of the last census
	gleaned   event.Spans   // those of them that are gleanings
	lone      event.Spans   // where there are more, which are too scattered to list
	early     bool          // the last census was
	thinLone  int           // how many those are
	thinSince time.Duration // when those last were none, or became fewer
	censusAt  time.Duration // when the last census was
	records   int           // how many the roster had then
}

// NewRecopier makes a recopier that shares a replicator's keepers.
func NewRecopier(r *Replicator) *Recopier { return &Recopier{replicator: r} }

// Thin is how many entries were short of copies at the last census.
func (m *Recopier) Thin() int { return m.thin.Len() + m.thinLone }

// Early reports whether phones had yet to report at the last census.
func (m *Recopier) Early() bool { return m.early }

// Stuck reports whether some entries have long been thin, and have not become fewer.
func (m *Recopier) Stuck() bool { return m.Thin() > 0 && m.censusAt-m.thinSince >= warnAfter }

// CountWith counts some entries together with the thin ones.
func (m *Recopier) CountWith(others event.Spans) int { return others.Union(m.thin).Len() + m.thinLone }

// BeginCensus reports whether it is time for one, and if so notes that. One is due now and then, and at a small site as
// soon as the roster changes, since a phone may have been written off or revoked. One that was early is taken again as
// soon as that is over.
func (m *Recopier) BeginCensus(early func() bool) bool {
	r := m.replicator
	records := r.history.Roster.Vector().Len()
	fiveHundreds := len(r.clients.All) / 500
	timely := r.now()-m.censusAt >= CensusEvery*time.Duration(1+fiveHundreds)
	if !timely && (records == m.records || fiveHundreds > 0) && (!m.early || early()) {
		return false
	}
	m.censusAt = r.now()
	m.records = records
	return true
}

// A Census says what counts in one.
type Census struct {
	Excused  event.Spans                // entries that need no copies: their shares are sound, or no phone has room for them
	ReliedOn func(*clients.Client) bool // whether a phone has been heard lately enough for its copies to count
	// Early is set while phones that may keep anything have yet to report. Nothing is then sent, and no warning is due.
	Early bool
}

// Count finds the thin entries. It returns the copies that it counted, and whether any are to be sent.
func (m *Recopier) Count(census Census) (copies *Placement, send bool) {
	r := m.replicator
	short := r.history.Extent.Minus(r.unsafe).Minus(census.Excused)
	var holdings []holding
	for _, h := range r.clients.All {
		if len(short) > 0 && census.ReliedOn(h) {
			holdings = append(holdings, holding{phone: h, sure: r.clients.Kept(h, short)})
		}
	}
	copies = r.placementOf(holdings)
	short = copies.short(short)
	lone := r.loneBodies(short)
	before := m.Thin()
	m.early = census.Early
	m.thin = r.history.Ledger.Held(short.Minus(lone))
	m.gleaned = r.gleanings(m.thin)
	m.lone = lone.Minus(r.inRemnants())
	m.thinLone = r.history.Ledger.CountHeld(m.lone)
	if before == 0 || m.Thin() < before || census.Early {
		m.thinSince = r.now()
	}
	return copies, m.Thin() > 0 && !census.Early
}

// A Mending is what a round of new copies needs to know of the shares, and of the phones' room.
type Mending struct {
	Decodable  event.Spans                 // entries that could still be decoded from their shares
	Sound      event.Spans                 // those of them that need copies only so that a phone can retire
	Large      event.Spans                 // the large bodies, whose copies are made by another part
	Compacting []event.Span                // the pages that are about to be made
	ShareBytes func(*clients.Client) int64 // how much of a phone's room its shares take
	Expecting  bool                        // phones with more shares may be on their way
	PhonesFull bool                        // what room is left is kept for repairs
}

// Send gives each idle keeper one delivery, of the entries with the fewest copies first. Those that could still be
// decoded come last. While phones with more of their shares may be on the way, they get only room to spare.
func (m *Recopier) Send(copies *Placement, mending Mending) {
	m.countComing(copies)
	unreported := m.replicator.clients.Uncounted() > 0
	m.offer(m.thin.Minus(mending.Decodable), copies, mending, func(h *clients.Client) int64 {
		if !unreported {
			return 0
		}
		return (h.Space.Room - mending.ShareBytes(h)) / ReserveShare
	})
	spare := func(h *clients.Client) int64 {
		if mending.Expecting {
			return h.Space.Room / ReserveShare
		}
		return 0
	}
	m.offer(m.thin.Intersect(mending.Decodable).Minus(mending.Sound), copies, mending, spare)
	m.offer(m.thin.Intersect(mending.Decodable).Intersect(mending.Sound), copies, mending, func(h *clients.Client) int64 {
		return max(spare(h), h.Space.Room/retirementReserve)
	})
	m.offerRemnants(mending)
	m.offerGleanings(copies, mending)
}

// countComing adds the copies that are on their way, and gives up on those that will not be confirmed.
func (m *Recopier) countComing(copies *Placement) {
	r := m.replicator
	for c := range r.clients.Online {
		k := r.keepers.Of(c)
		// A phone that has begun to retire still answers, but what it was sent will never count.
		if r.Overdue(c, delivery.Bulk) || r.Resting(c) || !c.Client.Keeps() {
			k.recopies = nil
		}
		k.recopies = k.recopies.Intersect(m.thin).Minus(r.clients.Kept(c.Client, k.recopies))
		copies.add(c.Client, k.recopies)
	}
}

// offer leaves each phone some reserve, and the room for the shares that it is still to be sent, which mend a
// page in fewer bytes.
func (m *Recopier) offer(thin event.Spans, copies *Placement, mending Mending, reserve func(*clients.Client) int64) {
	r := m.replicator
	want := r.copiable(thin.Minus(mending.Large).Minus(m.gleaned))
	made := delivery.Sources{}
	for c, want := range copies.offers(want, r.keepersFor(want, false)) {
		h := c.Client
		k := r.keepers.Of(c)
		room := min(h.Space.Free-h.Space.Owed-reserve(h), RecopyBytes)
		if room <= 0 || len(k.recopies) > 0 || !r.lanes.Idle(c, delivery.Bulk) {
			continue
		}
		lacked := want.Minus(r.clients.Kept(h, want)).Minus(c.Released)
		k.recopies = r.sendCopies(made, c, delivery.Bulk, thinnest(lacked, copies.copies), room, mending.PhonesFull)
		if len(k.recopies) > 0 {
			c.Awaited = r.now()
		}
		copies.add(c.Client, k.recopies)
	}
}

// copiable leaves out of a set the terms whose opening is lost, which no phone could check. They stay thin, so the
// operator is told of them.
func (r *Replicator) copiable(set event.Spans) (can event.Spans) {
	for _, span := range set {
		if r.history.Opened(span.Term) {
			can = can.Extend(span)
		}
	}
	return can
}

// loneBodies is the part of a set that is in pages full of holes, and did not come in whole runs. Those bodies are
// copied in their pages' remnants.
func (r *Replicator) loneBodies(set event.Spans) (lone event.Spans) {
	for _, page := range set.Intersect(r.history.Scattered(history.MostStretches)).Pages() {
		for _, span := range set.Within(page).Minus(runstore.Sum(r.history.Runs.InPage(page)).Whole) {
			lone = lone.Extend(span)
		}
	}
	return lone
}

// thinnest is the part of a set that has the fewest copies.
func thinnest(set event.Spans, copies shareplan.Layers) event.Spans {
	for _, layer := range copies {
		if fewer := set.Minus(layer); len(fewer) > 0 {
			return fewer
		}
	}
	return nil
}
