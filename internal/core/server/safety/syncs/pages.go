package syncs

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/known/sitetime"
	"lifeboat/internal/core/server/safety/replication"
	"lifeboat/internal/core/server/safety/sharebook"
	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/wire"
)

// windowOf is the first of the pages that a phone is to keep readable. Unless it has a rule of its own, that is the
// last day, within a part of its room. Without shares there is no window, since old pages have no other form.
func (s *Syncer) windowOf(h *clients.Client, a *wire.Appetite, pages shareplan.Pages, site shareplan.Site) (first int) {
	ownRule := a.MaxAge != 0
	age := a.MaxAge
	room := a.Room
	if !ownRule {
		if a.Scoped || a.KeepAll || h.Mirror != nil || s.NoCustody || !site.Codes() {
			return 0
		}
		age = int64(sharebook.ReadableFor / time.Second)
		room /= shareplan.WindowPart
	}
	// A stamp's time can be wrong either way, so the window reaches as far back as new pages most outnumber old ones.
	first = len(pages)
	now := s.Clock.Wall() / 1000
	lead, best := 0, 0
	for i, page := range slices.Backward(pages) {
		room -= int64(page.Size)
		if room < 0 && !ownRule {
			break
		}
		switch {
		case page.Time > now+sitetime.FarAhead.Milliseconds()/1000 && lead < best: // its time is wrong, and it is before an old one
		case page.Time >= now-age:
			if lead++; lead > best {
				first, best = i, lead
			}
		case !s.History.Backdated(page.Span.Term, page.Time):
			lead--
		case lead == best && (i == 0 || !s.History.Backdated(page.Span.Term, pages[i-1].Time) || pages[i-1].Span.Term != page.Span.Term):
			first = i // an import began in it, perhaps after records of today
		}
	}
	return first
}

// wantedPages is the pages of its duty that a phone lacks and would not decline, and the newest ones of its window
// that it has room for and has not had before, oldest first. It also gives the large bodies that it reads.
func (s *Syncer) wantedPages(h *clients.Client, a *wire.Appetite, pages shareplan.Pages, window int, plan shareplan.Plan) (wanted, large []runstore.Item) {
	duty := s.History.OverApart(h.Duty)
	whole := s.History.OverApart(h.Holdings.Whole)
	toRead := a.Room - a.ShareBytes - plan.Owed - pages.Bytes(duty) - s.Large.PlainBytes(h) // the room that is not spoken for
	free := h.Space.Free + pages.Bytes(s.History.OverApart(plan.Keep))
	for i, page := range slices.Backward(pages) {
		it := page.Item
		want := !h.Holdings.Paged.Covers(it.Span)
		if duty.Covers(it.Span) || h.Mirror != nil {
			lacked := it.Span.Len() - whole.Within(it.Span).Len()
			fits := h.Mirror != nil || lacked == 0 || replication.ShareOf(it, lacked) <= free
			want = (want || lacked > 0) && fits
		} else {
			toRead -= int64(it.Size)
			want = want && toRead >= 0 && i >= window
		}
		if want {
			wanted = append(wanted, it)
		}
	}
	slices.Reverse(wanted)
	return wanted, s.wantedLarge(h, toRead)
}

// wantedLarge is the newest large bodies that a client which reads them has room for and lacks, oldest first.
func (s *Syncer) wantedLarge(h *clients.Client, room int64) (wanted []runstore.Item) {
	if !s.Accounts.ReadsLarge(h) {
		return nil
	}
	for _, it := range slices.Backward(s.History.Runs.Large()) {
		// Twice its size is allowed for, since a phone that is nearly full would prune it and be sent it again.
		room -= 2 * int64(it.Size)
		if room < 0 && h.Mirror == nil {
			break
		}
		if !h.Holdings.Whole.Covers(it.Span) {
			wanted = append(wanted, it)
		}
	}
	slices.Reverse(wanted)
	return wanted
}

// takePartialPages is the indexes and slices, of pages with holes, that a mirror has not been sent. It notes them as sent.
func (s *Syncer) takePartialPages(mirror *clients.Client) (items []runstore.Item) {
	m := s.phones.Of(mirror)
	if m.given == nil {
		m.given = map[string]bool{}
	}
	for _, page := range s.History.Runs.Pages() {
		if p := s.History.Ledger.Page(page); slices.Equal(p.Known, p.Held.Union(p.Bare)) && len(p.Known) <= history.FewSpans {
			continue
		}
		for _, it := range s.History.Runs.InPage(page) {
			if !history.IsPage(it) && !it.IsLarge() && !it.IsOversize() && !m.given[it.Key] && !mirror.Holdings.Whole.Covers(it.Span) {
				m.given[it.Key] = true
				items = append(items, it)
			}
		}
	}
	return items
}
