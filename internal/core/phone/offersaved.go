package phone

import (
	"slices"
	"time"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// A phone that slept through an outage, or whose server was replaced at once, has its unspread writes only in memory. The next
// server may lack them. So the phone stores them as it would another's, and they are listed and fetched in the same way.

// salvagedWithin is how long a revoked server's stamps are left to their keepers, who may have to be asked twice.
// An author's copy that comes before its stamp is listed at a new position.
const salvagedWithin = 2 * time.Minute

// savedOffer is how far that has got on one link. Its server keeps what it has through its later terms.
type savedOffer struct {
	made   bool
	voidAt time.Duration // when the writes at void positions are looked at, or zero
}

// offerSaved follows a welcome.
func (p *Phone) offerSaved(now clock.Now) {
	l := p.link
	if l.savedOffer.made || l.revoked || p.durability.noRoom {
		return
	}
	l.savedOffer.made = true
	void := p.roster.Void()
	p.storeUnspread(now, func(e *event.Entry) bool {
		if void.Has(e.Position) {
			l.savedOffer.voidAt = now.Mono + salvagedWithin
			return false
		}
		return e.Position.Term != l.term
	})
}

// followWidespread takes a server's word on how far its entries are widespread. It forgets no write that is yet to be offered.
func (p *Phone) followWidespread(now clock.Now, to event.Position) {
	if offer := &p.link.savedOffer; offer.voidAt != 0 {
		if now.Mono < offer.voidAt {
			return
		}
		offer.voidAt = 0
		void := p.roster.Void()
		p.storeUnspread(now, func(e *event.Entry) bool {
			_, held := p.roster.Reviewed()[e.ID]
			return void.Has(e.Position) && !held && !p.roster.Rejected(e.ID)
		})
	}
	p.outbox.unspread.follow(to)
}

func (p *Phone) storeUnspread(now clock.Now, such func(*event.Entry) bool) {
	var ids stretch.Ranges
	for _, e := range slices.Concat(p.outbox.unspread.small.writes, p.outbox.unspread.large.writes) {
		if such(&e) {
			ids.Add(e.ID)
		}
	}
	if len(ids) > 0 {
		p.mesh.StoreOwn(now, ids)
	}
}
