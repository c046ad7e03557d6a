package phone

import (
	"cmp"
	"time"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// A phone that slept through an outage, or whose server was replaced at once, has its unspread writes only in memory. The next
// server may lack them. So the phone stores them as it would another's, and they are listed and fetched in the same way.
// That waits until the rebuild is over, when the server asks only for those that it still lacks.

// salvagedWithin is how long a revoked server's stamps are left to their keepers, who may have to be asked twice.
// An author's copy that comes before its stamp is listed at a new position.
const salvagedWithin = 2 * time.Minute

// savedOffer is how far that has got on one link. Its server keeps what it has through its later terms.
type savedOffer struct {
	begun  bool
	due    stretch.Ranges // the writes that have yet to be stored
	voidAt time.Duration  // those at void positions wait until then; it is zero until the rebuild is over
}

// beginSavedOffer follows a welcome. A strict phone stores nothing for the sake of a raid.
func (p *Phone) beginSavedOffer() {
	l, u := p.link, &p.outbox.unspread
	if l.savedOffer.begun || l.revoked || p.durability.noRoom || p.cfg.Strict {
		return
	}
	u.offered = u.offered.Intersect(u.small.ids.Union(u.large.ids))
	ofOtherTerms := u.such(func(e *event.Entry) bool { return e.Position.Term != l.term })
	l.savedOffer = savedOffer{begun: true, due: ofOtherTerms.Minus(u.offered).Minus(p.carried.IDs())}
}

// wantsWordOnRebuild reports whether the phone should ping for the sake of those writes. One whose link is never idle would not.
func (p *Phone) wantsWordOnRebuild(now clock.Now) bool {
	l := p.link
	return len(l.savedOffer.due) > 0 && now.Mono-max(l.began, l.pocket.newsAt) > p.pingAfter()
}

// offerSaved follows a server's word that it is not rebuilding, and stores the writes whose time has come.
// One that the server holds for review waits until it is accepted.
func (p *Phone) offerSaved(now clock.Now) {
	offer, u := &p.link.savedOffer, &p.outbox.unspread
	if len(offer.due) == 0 || p.link.term == 0 {
		return
	}
	offer.voidAt = cmp.Or(offer.voidAt, now.Mono+salvagedWithin)
	void := p.roster.Void()
	ready := offer.due.Intersect(u.such(func(e *event.Entry) bool {
		_, held := p.roster.Reviewed()[e.ID]
		return !void.Has(e.Position) || now.Mono >= offer.voidAt && !held && !p.roster.Rejected(e.ID)
	}))
	if len(ready) > 0 {
		p.mesh.StoreOwn(now, ready)
		u.offered = u.offered.Union(ready)
	}
	offer.due = offer.due.Minus(ready).Intersect(u.small.ids.Union(u.large.ids))
}

// followWidespread takes a server's word on how far its entries are widespread. It forgets no write before its time has come.
func (p *Phone) followWidespread(now clock.Now, to event.Position) {
	if offer := &p.link.savedOffer; len(offer.due) == 0 || offer.voidAt != 0 && now.Mono >= offer.voidAt {
		p.outbox.unspread.follow(to)
	}
}

// such names the remembered writes of which something is true.
func (u *unspread) such(is func(*event.Entry) bool) (ids stretch.Ranges) {
	for _, writes := range [][]event.Entry{u.small.writes, u.large.writes} {
		for i := range writes {
			if is(&writes[i]) {
				ids.Add(writes[i].ID)
			}
		}
	}
	return ids
}
