package rescue

import (
	"fmt"
	"maps"
	"slices"

	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/core/server/rebuild/review"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

// carried is some writes that a phone held for another.
type carried struct {
	stretch.Stretch
	by event.PhoneID
}

// An offer is a write that some phone has with no seal.
type offer struct {
	event.Event
	by event.PhoneID
}

// offers is the writes of the outboxes, and those that the phones held for others, interleaved by their phones' clocks.
// It also gives the ids of those that could not be unlocked.
func (p *Pool) offers() (_ []offer, locked stretch.Ranges) {
	var lists [][]offer
	inOutbox := map[event.Hash]bool{}
	for _, outbox := range p.outboxes {
		var list []offer
		for _, e := range outbox {
			list = append(list, offer{Event: e, by: e.ID.Phone})
			inOutbox[stretch.Digest(&e)] = true
		}
		lists = append(lists, list)
	}
	byBoot := map[event.ID][]offer{}
	fromTrusted := map[event.Hash]bool{} // a write may be on thirty phones, and one that is believed will do
	for _, s := range p.carried {
		author, enrolled := p.roster.EverEnrolled(s.IDs.Phone)
		if s.Locked != nil && s.IDs.Valid() && s.IDs.Len() <= stretch.MaxWrites {
			locked = locked.Union(stretch.Ranges{s.IDs})
			continue
		}
		chain, err := s.Open(p.site, author.Key)
		if err != nil || !enrolled {
			p.report.Damage = append(p.report.Damage, fmt.Sprintf("a copy of the writes from %s on is not signed by a phone of the site", s.IDs.At(s.IDs.From)))
			continue
		}
		holder, listed := p.roster.Member(s.by)
		for _, e := range chain.Events {
			digest := stretch.Digest(&e)
			if !fromTrusted[digest] && (author.Revoked || !inOutbox[digest]) { // a holder may be believed where a revoked author is not
				fromTrusted[digest] = listed && !holder.Revoked
				byBoot[e.ID.OfBoot()] = append(byBoot[e.ID.OfBoot()], offer{Event: e, by: s.by})
			}
		}
	}
	for _, boot := range slices.SortedFunc(maps.Keys(byBoot), event.ID.Compare) {
		slices.SortStableFunc(byBoot[boot], func(a, b offer) int { return a.ID.Compare(b.ID) })
		lists = append(lists, byBoot[boot])
	}
	return byTime(lists), locked
}

func (o *offer) source() review.Source { return review.Source{Phone: o.by, Thorough: true} }

// notHeld is those of some writes that a ledger lacks.
func notHeld(l *ledger.Ledger, ids stretch.Ranges) (lacked stretch.Ranges) {
	for id := range ids.All() {
		if !slices.ContainsFunc(l.Stamps(id), l.Holds) {
			lacked.Add(id)
		}
	}
	return lacked
}
