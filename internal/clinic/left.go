package clinic

import (
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// whereaboutsKinds are the records that say who a patient is, where they are, and whether they are still in care.
// The last four do only where they may show a return. On a tag so may doses.
var whereaboutsKinds = []string{
	record.KindRegister, record.KindMove, record.KindDischarge, record.KindMerge, record.KindSplit, record.KindCorrection, record.KindAcknowledge,
	record.KindTriage, record.KindOrder, record.KindTransfusion, record.KindSurgery,
}

// Whereabouts is all that AnyInCare needs.
var Whereabouts = Need{Kinds: whereaboutsKinds}

// AnyInCare reports whether a key's patient is in care, or anyone whose chart must be read with theirs, and gives the
// chains that it read. After six weeks nine patients in ten have left, and their doses need not be folded.
func (s Site) AnyInCare(key string) (inCare bool, read []event.Entity, err error) {
	f, err := s.family(key)
	if err != nil {
		return false, nil, err
	}
	return slices.ContainsFunc(f.people, s.inCare), f.chains, nil
}

func (s Site) inCare(p *person) bool {
	sum, _ := s.stayOf(*p)
	return sum.InCare()
}

// stayOf folds only as much of a summary as rests on whereaboutsKinds. Its alerts have no texts.
func (s Site) stayOf(p person) (Summary, *record.Inbox) {
	sum := Summary{Key: p.survivor, Keys: p.keys, Chains: p.family.chains, Records: len(p.History)}
	sum.Identity = p.identity()
	sum.Withdrawn = s.withdrawn(p)
	in := record.Site(s).NewInbox(event.Entity{Type: record.PatientType, Key: p.survivor}, p.History)
	k := p.passage().Knowledge
	sum.Rivals = rivals(in, k, p)
	if len(sum.Rivals) > 0 {
		sum.Identity = eitherOf(sum.Rivals)
	}
	place(in, k, p, &sum)
	treatedOnTag(in, p, &sum)
	passedOverReturn(in, p, &sum)
	sum.Alerts = in.Alerts
	return sum, in
}
