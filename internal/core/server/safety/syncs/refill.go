package syncs

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/safety/replication"
	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// A phone can lose what it was sent, to damage or to a budget that was too small for a while. This file has that sent
// again. A report does not say how full a phone is, so one may drop it once more, and is then left for longer each time.

const (
	longestRefillPause = time.Hour
	// A refill leaves one part in so many of a phone's room for what is in no page: the tail and the directory.
	unpagedPart = 10
)

// A backoff spaces out the tries at one phone.
type backoff struct{ until, pause time.Duration }

// try reports whether to send what a phone has lost, if it has lost anything.
func (b *backoff) try(now, period time.Duration, lost bool) bool {
	if now < b.until {
		return false
	}
	if !lost {
		b.pause = 0
		return false
	}
	b.pause = min(max(2*b.pause, period), longestRefillPause)
	b.until = now + b.pause
	return true
}

// RefillSoon ends the pause in a phone's refills. It is for a phone that has gained room or found damage, since the
// pause is meant only for one that drops what it is sent.
func (s *Syncer) RefillSoon(h *clients.Client) {
	p := s.phones.Of(h)
	p.tailRefills = backoff{}
	p.pageRefills = backoff{}
}

// refillTail stops counting as sent what a phone no longer has of the page that is being filled, if that would fit.
func (s *Syncer) refillTail(c *clients.Session, a *wire.Appetite) {
	h := c.Client
	p := s.phones.Of(h)
	asked := s.sessions.Of(c)
	filling := s.History.Filling()
	lost := asked.hadTail.Union(p.noRoomFor).Within(filling).Minus(h.Holdings.Whole)
	var onlyNamed event.Spans
	if !s.Accounts.ReadsLarge(h) {
		onlyNamed = s.Large.Positions().Within(filling)
	}
	lost = lost.Minus(onlyNamed.Intersect(h.Holdings.Index))
	fits := len(lost) > 0 && a.MaxAge == 0 && 2*s.bytesOf(lost.Minus(onlyNamed)) <= h.Space.Free-h.Space.Owed
	if p.tailRefills.try(s.Clock.Now.Mono, s.Period, fits) {
		asked.hadTail = asked.hadTail.Minus(lost)
		p.noRoomFor = p.noRoomFor.Minus(lost)
	}
}

// bytesOf is about what some entries of the page that is being filled take.
func (s *Syncer) bytesOf(set event.Spans) (bytes int64) {
	for _, it := range s.History.Runs.InPage(s.History.Filling()) {
		bytes += replication.ShareOf(it, set.Within(it.Span).Len())
	}
	return bytes
}

// refillPages is the pages that a phone which is to keep everything has had, and no longer has whole. It takes the
// newest first, as far as they fit beside all else that the phone holds. With no custody, nothing else would copy a page
// that has an unsafe write, so any phone is sent that.
func (s *Syncer) refillPages(h *clients.Client, a *wire.Appetite, pages shareplan.Pages, coming []runstore.Item) (again []runstore.Item) {
	if !a.KeepAll && !s.NoCustody || a.Scoped || a.MaxAge != 0 {
		return nil
	}
	room := a.Room - a.Room/unpagedPart - a.ShareBytes
	for _, it := range s.History.Runs.Large() {
		if h.Holdings.Whole.Covers(it.Span) {
			room -= int64(it.Size)
		}
	}
	var lost shareplan.Pages
	for _, page := range pages {
		switch {
		case len(page.Carries().Minus(h.Holdings.Whole)) == 0 || slices.Contains(coming, page.Item):
			room -= int64(page.Size)
		case h.Holdings.Paged.Covers(page.Span):
			room -= int64(page.EssentialBytes)
			if a.KeepAll || s.Replicator.Unsafe().Overlaps(page.Span) {
				lost = append(lost, page)
			}
		}
	}
	for _, page := range slices.Backward(lost) {
		if growth := int64(page.Size - page.EssentialBytes); growth <= room && int64(page.Size) <= h.Space.Free {
			room -= growth
			again = append(again, page.Item)
		}
	}
	if !s.phones.Of(h).pageRefills.try(s.Clock.Now.Mono, s.Period, len(again) > 0) {
		return nil
	}
	slices.Reverse(again)
	return again
}
