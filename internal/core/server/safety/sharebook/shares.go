package sharebook

import (
	"io"
	"slices"
	"time"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/safety/replication"
	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/format/share"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// Shares go in messages of about this many bytes, so that a cut link wastes little.
const sharesInMessage = 128 << 10

// Shares plans, sends and checks the phones' shares.
type Shares struct {
	// AirWanted reports whether a rebuild is still fetching pictures, which come before any more shares of them.
	AirWanted func() bool
	// Airtime is how long so many bytes would take on their way to a phone.
	Airtime func(c *clients.Session, bytes int) time.Duration
	// InCare gives the pictures of patients in care.
	InCare func() event.Spans

	accounts   *Accounts
	large      *Large
	replicator *replication.Replicator
	lanes      *delivery.Lanes
	sealer     *delivery.Sealer
	random     io.Reader

	tight    bool // see Tight
	coders   *shareplan.Coders
	sessions clients.Notes[*clients.Session, sent]
}

// sent is what one session has been sent in the open term.
type sent struct {
	seals  sealsListed
	sample *sampleAsked // until it answers
	large  queuedShares
}

// sealsListed is the last list of seals that a session was sent.
type sealsListed struct {
	sum   uint64
	pages event.Spans
	large event.Spans
	// sinceReport is set until the phone next says what it holds.
	sinceReport bool
}

// NewShares returns a Shares that goes by the same accounts, and sends by the same lanes, as a Large.
func NewShares(large *Large, random io.Reader) *Shares {
	return &Shares{
		accounts: large.accounts, large: large, replicator: large.replicator, lanes: large.lanes, sealer: large.sealer,
		random: random, coders: shareplan.NewCoders(large.accounts.history.Runs.Read),
	}
}

// Reset forgets what a session was sent, at the end of its connection or of the term.
func (s *Shares) Reset(c *clients.Session) {
	s.sessions.Reset(c)
	s.large.elsewhereTold.Reset(c)
}

// Tight reports whether any phone has had too little room for the longest shares of every large body, since the last call.
func (s *Shares) Tight() (tight bool) {
	tight, s.tight = s.tight, false
	return tight
}

// TendCoders drops the coded pages that the phones of a census are no longer likely to want.
func (s *Shares) TendCoders(census Census) { s.coders.Tend(s.accounts.clock.Now.Mono, census.OnShift) }

// NoteInventory takes a phone's report of its shares, and keeps those of large bodies apart from those of pages.
func (s *Shares) NoteInventory(c *clients.Session, inventory *wire.Inventory) {
	s.sessions.Of(c).seals.sinceReport = false
	c.Client.Shares = slices.Concat(inventory.Shares, inventory.Others)
	phone := s.accounts.phones.Of(c.Client)
	phone.shares, phone.large.shares = inventory.Shares.Split()
	phone.otherShares, phone.large.otherShares = inventory.Others.Split()
}

// Send queues a phone's new shares. They are coded off the server's thread, just ahead of the channel.
func (s *Shares) Send(c *clients.Session, gifts []shareplan.Gift) {
	// A share shows that its positions exist, so it waits until every entry up to there is named on enough phones.
	gifts = slices.DeleteFunc(slices.Clone(gifts), func(g shareplan.Gift) bool {
		return len(s.replicator.Unnamed().Intersect(event.Spans{g.Page.Span}.FromStart())) > 0
	})
	for len(gifts) > 0 {
		n := 0
		size, ofLarge := int64(0), gifts[0].Large > 0
		for ; n < len(gifts) && size < sharesInMessage && (gifts[n].Large > 0) == ofLarge; n++ {
			size += gifts[n].Bytes
		}
		m := s.message(c.Client.Member.Phone, gifts[:n])
		m.Idle = ofLarge
		s.lanes.Add(c, delivery.Routine, m)
		if ofLarge {
			s.noteQueued(c, size)
		}
		gifts = gifts[n:]
	}
}

// message leaves out a page that cannot be read. The phone's next report shows that, and the scrub mends the page.
func (s *Shares) message(phone event.PhoneID, gifts []shareplan.Gift) delivery.Message {
	signer := s.sealer.Signer()
	coders := s.coders
	return delivery.Message{Build: func() (wire.Message, error) {
		var m wire.Shares
		for _, gift := range gifts {
			layers, err := coders.Of(gift.Page.Item)
			if err != nil {
				continue
			}
			for layer, count := range append(gift.Counts[:], gift.Large) {
				if count > 0 {
					m.Shares = append(m.Shares, layers[layer].Share(phone, count, signer))
				}
			}
		}
		return &m, nil
	}}
}

// ListSeals has a phone sort its shares, if some are not of this server's seals, or some that were not may be now.
func (s *Shares) ListSeals(c *clients.Session, tally *shareplan.Tally) {
	h := c.Client
	if !h.Keeps() || !s.pagesUnsorted(c, tally) && !s.largeUnsorted(c) {
		return
	}
	m := &wire.Seals{}
	listed := sealsListed{sum: tally.Seals(), pages: tally.Pages().Spans(), sinceReport: true}
	if held := h.Shares.Layer(share.Large); len(held) > 0 {
		bodies := s.accounts.history.Runs.Large()
		for i := range shareplan.NewAlbum(bodies).Within(held) {
			m.Seals = append(m.Seals, bodies[i].Seal)
			listed.large = listed.large.Extend(bodies[i].Span)
		}
	}
	for _, page := range tally.Pages() {
		m.Seals = append(m.Seals, page.Seal)
	}
	s.sessions.Of(c).seals = listed
	s.lanes.Add(c, delivery.Routine, delivery.Ready(m))
}

// pagesUnsorted reports whether a phone must be sent the list of seals for the sake of its shares of pages.
func (s *Shares) pagesUnsorted(c *clients.Session, tally *shareplan.Tally) bool {
	phone := s.accounts.phones.Of(c.Client)
	listed := s.sessions.Of(c).seals
	if listed.sum != tally.Seals() && !tally.Proves(phone.shares) {
		return true
	}
	return len(phone.otherShares) > 0 && len(phone.otherShares.Spans().Minus(listed.pages).Intersect(tally.Pages().Spans())) > 0
}

// largeUnsorted is the same for its shares of large bodies.
func (s *Shares) largeUnsorted(c *clients.Session) bool {
	held := s.accounts.phones.Of(c.Client).large
	listed := s.sessions.Of(c).seals
	if len(held.otherShares.Spans().Intersect(s.large.Positions()).Minus(listed.large)) > 0 {
		return true
	}
	if len(held.shares) == 0 || listed.sinceReport {
		return false
	}
	return !shareplan.NewAlbum(s.accounts.history.Runs.Large()).Proves(held.shares)
}
