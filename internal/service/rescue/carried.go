package rescue

import (
	"fmt"
	"maps"
	"slices"

	"lifeboat/internal/core/ledger"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

// carried is some writes that a phone held for another.
type carried struct {
	stretch.Stretch
	by event.PhoneID
}

// addCarried adds, as further outboxes, the writes that the phones held for others. It believes them as a server would.
// It returns the ids of those that it added, and of those that could not be unlocked.
func (p *Pool) addCarried() (added map[event.ID]bool, locked stretch.Ranges) {
	added = map[event.ID]bool{}
	digests := map[event.ID]event.Hash{}
	for _, e := range slices.Concat(p.outboxes...) {
		digests[e.ID] = stretch.Digest(&e)
	}
	byBoot := map[event.ID][]event.Event{}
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
		for _, e := range chain.Events {
			digest := stretch.Digest(&e)
			switch known, met := digests[e.ID]; {
			case met && known != digest:
				p.report.Aside = append(p.report.Aside, e.ID)
			case p.keepOut(e, p.roster.Doubts(e.ID, s.by)):
			case !met:
				digests[e.ID], added[e.ID] = digest, true
				byBoot[e.ID.OfBoot()] = append(byBoot[e.ID.OfBoot()], e)
			}
		}
	}
	for _, boot := range slices.SortedFunc(maps.Keys(byBoot), event.ID.Compare) {
		slices.SortFunc(byBoot[boot], func(a, b event.Event) int { return a.ID.Compare(b.ID) })
		p.outboxes = append(p.outboxes, byBoot[boot])
	}
	slices.SortFunc(p.report.Aside, event.ID.Compare)
	p.report.Aside = slices.Compact(p.report.Aside)
	return added, locked
}

// notHeld is those of some writes that a ledger lacks.
func notHeld(l *ledger.Ledger, ids stretch.Ranges) (lacked stretch.Ranges) {
	for id := range ids.All() {
		if !slices.ContainsFunc(l.Stamps(id), l.Holds) {
			lacked.Add(id)
		}
	}
	return lacked
}
