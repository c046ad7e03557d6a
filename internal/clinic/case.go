package clinic

import (
	"slices"

	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// CaseKinds are the records that a Case rests on, apart from its Timeline.
var CaseKinds = slices.Concat(whereaboutsKinds, []string{record.KindAllergy})

// A Case is one patient, as a list of many patients needs them. It rests on no blood unit's chart.
type Case struct {
	// Summary has nothing about drugs, and its alerts have no texts.
	Summary
	Stays    []Stay
	Timeline []*record.Record
}

// Cases folds a key's patient, and everyone whose chart must be read with theirs. It also gives the chains that it read.
func (s Site) Cases(key string) (cases []Case, read []event.Entity, err error) {
	f, err := s.family(key)
	if err != nil {
		return nil, nil, err
	}
	for _, p := range f.people {
		if len(p.History) > 0 {
			cases = append(cases, s.caseOf(*p))
		}
	}
	return cases, f.chains, nil
}

func (s Site) caseOf(p person) Case {
	sum, in := s.stayOf(p)
	k := p.passage().Knowledge
	sum.Allergies = p.allergies()
	sum.Triage = triage(in, k, p.triages())
	sum.BloodGroup, sum.GroupWithheld = blood.PatientGroup(in, k, blood.Groupings(p.History))
	if len(sum.Rivals) > 0 {
		sum.withholdGroup()
	}
	unsorted(in, p, &sum)
	return Case{Summary: sum, Stays: p.stays(), Timeline: p.History}
}

// Wears reports whether a wristband, in any spelling, is one of the patient's.
func (c Case) Wears(key string) bool {
	return slices.ContainsFunc(c.Keys, func(own string) bool { return record.KeyOf(own) == record.KeyOf(key) })
}
