package server

import (
	"time"

	"lifeboat/internal/core/clients"
	"lifeboat/internal/core/custody"
	"lifeboat/internal/core/delivery"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// This file gives package custody the facts that it decides from: which phones count, and what they and the server hold.

// DefaultAbsentAfter is how long a phone may be silent before nothing rests on it, unless the site has set another time.
const DefaultAbsentAfter = 24 * time.Hour

// goneAfter is how long a phone may be silent and still be in the site's size.
const goneAfter = 7 * 24 * time.Hour

// tallying is what the server remembers between tallies.
type tallying struct {
	essentialBytes map[uint64]int // of each page, by its seal
	measuring      bool           // pages are being read for that
	thick          event.Spans    // as of the last census
	phonesFull     bool           // what room is left is kept for repairs, so new writes are not copied
	shifts         custody.Shifts
	coders         *custody.Coders
	running        *custody.RunningTally // of the phones that were relied on when it was last used
}

// sharesHeld is what the server knows of one phone's shares.
type sharesHeld struct {
	ownShares   share.Holdings // as it last reported; they may yet prove to be of other seals
	otherShares share.Holdings // it has been told that these are
	trims       []share.Trim   // its reports may not show these yet
	synced      syncRecord     // the last whose end it has reported
	shareBytes  int64          // as of its last sync
	keepsAll    bool
	leanness
	syncs  int
	doubts int // how many samples it must get right before its shares count again
}

// sealsListed is the last list of seals that a session was sent.
type sealsListed struct {
	sum   uint64
	pages event.Spans
	large event.Spans
	// sinceReport is set until the phone next says what it holds.
	sinceReport bool
}

func (s *Server) absentAfter() time.Duration {
	if text := s.roster.Setting(roster.SettingAbsentAfter); text != "" {
		if after, err := time.ParseDuration(text); err == nil {
			return after
		}
	}
	return DefaultAbsentAfter
}

// absentBefore is the time, in Unix milliseconds, since which a phone must have been heard.
func (s *Server) absentBefore() int64 { return s.clock.Present() - s.absentAfter().Milliseconds() }

// reliedOn reports whether a holder's copies count, and it has been heard lately enough to believe in them.
func (s *Server) reliedOn(h *holder) bool { return h.Keeps() && h.Contact > s.absentBefore() }

// onShift reports whether a holder has been heard in the last few hours.
func (s *Server) onShift(h *holder) bool {
	return h.Keeps() && h.Contact > s.clock.Present()-custody.ShiftWindow.Milliseconds()
}

// site leaves out the phones that have been silent for a week, or staff who left with no word would make a small site
// seem large. After only a day, a large site on holiday would be given half shares.
func (s *Server) site() (site custody.Site) {
	gone := max(goneAfter, s.absentAfter())
	for _, m := range s.roster.Members() {
		if !clients.Expected(m) || m.Line != m.Phone {
			continue
		}
		h := s.clients.Line(m.Line)
		silent := s.terms.Listened()
		if h != nil && h.Counted {
			silent = time.Duration(s.clock.Present()-h.Contact) * time.Millisecond
		} else if silent <= s.absentAfter() {
			site.Unheard++
		}
		if silent <= gone {
			site.Phones++
		}
	}
	return site
}

// settledTest says whether a page may be coded. A dead term's last page grows if a late phone brings more of it.
func (s *Server) settledTest() func(runstore.Item) bool {
	allHeard, old := s.site().Unheard == 0, s.absentBefore()/1000
	return func(it runstore.Item) bool {
		page := it.Span.Page()
		if it.Span == page {
			return true
		}
		holes := s.history.Extent.Within(page).Minus(s.ledger.HeldIn(page)).Minus(s.roster.WrittenOff())
		return len(holes) == 0 && (allHeard || it.Time < old || s.history.Extent.Covers(page))
	}
}

func (s *Server) keeper(h *holder, tally *custody.Tally) custody.Keeper {
	whole := h.Holdings.Whole
	if len(h.Unconfirmed) > 0 {
		whole = whole.Minus(h.Unconfirmed)
	}
	k := custody.Keeper{Duty: s.history.OverApart(h.Duty), Whole: s.history.OverApart(whole), Present: s.onShift(h)}
	if notes(h).keepsAll {
		k.Room = new(int64)
	} else if h.Space.Room != 0 {
		k.Room = new(max(0, h.Space.Room-notes(h).large.bytes))
	}
	if notes(h).doubts == 0 {
		k.Shares = notes(h).ownShares.After(notes(h).trims)
		k.Proved = tally.Proves(notes(h).ownShares)
	}
	return k
}

// tally counts what some phones keep of the pages.
func (s *Server) tally(pages custody.Pages, counts func(*holder) bool) *custody.Tally {
	tally := custody.NewTally(pages)
	for _, h := range s.clients.All {
		if !s.cfg.NoCustody && counts(h) {
			tally.Add(s.keeper(h, tally))
		}
	}
	return tally
}

// runningTally is a tally of the phones that are relied on. It is right until the next call.
func (s *Server) runningTally(pages custody.Pages) *custody.RunningTally {
	s.running = s.running.Over(pages)
	absentBefore := s.absentBefore()
	for _, h := range s.clients.All {
		if !s.cfg.NoCustody && h.Keeps() && h.Contact > absentBefore {
			s.running.Set(h.Line, s.keeper(h, s.running.Tally))
		} else if h.Mirror == nil {
			s.running.Drop(h.Line)
		}
	}
	return s.running
}

// tendShares is the shares' part in a census.
func (s *Server) tendShares() (*custody.Tally, *custody.Album) {
	pages, _ := s.catalogue()
	tally := s.runningTally(pages).Tally
	album := s.album(s.reliedOn)
	s.thick = s.history.LessApart(tally.Thick()).Union(album.Thick())
	if len(s.replicator.Unsafe().Intersect(s.thick)) > 0 {
		s.replicator.Recount()
	}
	s.phonesFull = s.site().Codes() && s.noneToSpare()
	s.measure(pages)
	if !s.working() && !s.compactor.Running() {
		for c := range s.clients.Online {
			s.listSeals(c, tally)
		}
	}
	heard, _ := s.clients.Answered(s.onShift)
	s.shifts.Note(s.terms.Listened(), heard)
	s.coders.Tend(s.now.Mono, heard)
	return tally, album
}

// safeInShares is those of some positions whose shares are thick. It tallies afresh only if the last census found any.
func (s *Server) safeInShares(set event.Spans) event.Spans {
	if len(set.Intersect(s.thick)) == 0 {
		return nil
	}
	pages, _ := s.catalogue()
	s.thick = s.history.LessApart(s.runningTally(pages).Thick()).Union(s.album(s.reliedOn).Thick())
	return set.Intersect(s.thick)
}

// listSeals has a phone sort its shares, if some are not of this server's seals, or some that were not may be now.
func (s *Server) listSeals(c *session, tally *custody.Tally) {
	h, pages := c.Client, tally.Pages()
	unproved := state(c).listed.sum != tally.Seals() && !tally.Proves(notes(h).ownShares)
	gained := len(notes(h).otherShares) > 0 && len(notes(h).otherShares.Spans().Minus(state(c).listed.pages).Intersect(pages.Spans())) > 0
	if !h.Keeps() || !unproved && !gained && !s.largeUnsorted(c) {
		return
	}
	seals, large := s.largeSeals(h)
	m := &wire.Seals{Seals: seals}
	for _, page := range pages {
		m.Seals = append(m.Seals, page.Seal)
	}
	state(c).listed = sealsListed{sum: tally.Seals(), pages: pages.Spans(), large: large, sinceReport: true}
	s.lanes.Add(c, delivery.Routine, delivery.Ready(m))
}

// noteSize measures a page as it is stored.
func (t *tallying) noteSize(r run.Run) {
	if !r.Parts().Has(run.Paged | share.Essentials.Parts()) {
		return
	}
	if t.essentialBytes == nil {
		t.essentialBytes = map[uint64]int{}
	}
	t.essentialBytes[r.Seal.ID()] = custody.EssentialBytes(r)
}

// measure reads the pages that were stored before this start, one at a time. No share is planned until it is done.
func (s *Server) measure(pages custody.Pages) {
	var items []runstore.Item
	for _, page := range pages {
		if page.EssentialBytes == 0 {
			items = append(items, page.Item)
		}
	}
	if s.measuring || len(items) == 0 || !s.site().Codes() {
		return
	}
	s.measuring = true
	s.measureNext(items)
}

func (s *Server) measureNext(items []runstore.Item) {
	if len(items) == 0 {
		s.measuring = false
		return
	}
	st := s.runStore
	s.later(func() func() {
		r, err := st.Read(items[0])
		return func() {
			if err == nil {
				s.noteSize(r)
			} else {
				s.discard(items[0], err)
			}
			s.measureNext(items[1:])
		}
	})
}

// eraseRevoked tells each revoked phone that is connected what it may erase. Runs that a server's revocation excludes
// are fetched from it first.
func (s *Server) eraseRevoked() {
	for _, c := range s.clients.Seated() {
		h := c.Client
		if !h.Revoked || h.Mirror != nil || !c.Reported || s.working() {
			continue
		}
		held := h.Holdings.Index.Union(h.Shares.Spans()).Intersect(s.history.Extent)
		if len(s.history.Void.Intersect(h.Holdings.Index)) > 0 || len(held.Minus(c.Released)) == 0 {
			continue
		}
		if safe := held.Minus(s.Unsafe(held.Minus(s.onlyNames(h)))); len(safe.Minus(c.Released)) > 0 {
			c.Released = c.Released.Union(safe)
			s.send(c, &wire.Erase{Release: safe})
		}
	}
}
