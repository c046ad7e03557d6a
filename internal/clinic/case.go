package clinic

import (
	"slices"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/identity"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/model/event"
)

// A Case is one patient, as a list of many patients needs them. It rests on no blood unit's chart.
type Case struct {
	// Summary has nothing about orders or doses, and its alerts have no texts.
	Summary
	Stays    []*stays.Stay
	Timeline []*record.Record
	// Namings are what each of the patient's wristbands was registered as.
	Namings []identity.Naming
}

// A Family is a key's patient, and everyone whose chart must be read with theirs. Reading them is a third of a fold, so a
// caller who wants both their cases and their rows does it once.
type Family struct{ *family }

// ReadFamily reads a key's family.
func (s Site) ReadFamily(key string) (Family, error) {
	f, err := s.family(key)
	return Family{f}, err
}

// Cases folds a key's family. It also gives the chains that it read.
func (s Site) Cases(key string) (cases []Case, read []event.Entity, err error) {
	f, err := s.ReadFamily(key)
	if err != nil {
		return nil, nil, err
	}
	return f.Cases(), f.Chains, nil
}

// Cases gives each patient who has a record.
func (f Family) Cases() (cases []Case) {
	s, namings := Site(f.site), f.Namings()
	for _, p := range f.people() {
		if len(p.History) == 0 {
			continue
		}
		c := Case{Stays: p.stays.Stays, Timeline: p.History}
		c.Summary, _ = s.outline(p)
		c.NoKnownAllergies = drugs.NoKnownAllergies(p.History) && c.mayLackAllergies()
		for _, key := range p.Keys {
			c.Namings = append(c.Namings, namings[record.KeyOf(key)])
		}
		cases = append(cases, c)
	}
	return cases
}

// Wears reports whether a wristband, in any spelling, is one of the patient's.
func (c Case) Wears(key string) bool {
	return slices.ContainsFunc(c.Keys, func(own string) bool { return record.KeyOf(own) == record.KeyOf(key) })
}

// Find says who a key's patient is, and where. It leaves out what a Case does.
func (s Site) Find(key string) (Summary, error) {
	p, err := s.person(key)
	if err != nil {
		return Summary{}, err
	}
	sum, _ := s.outline(p)
	return sum, nil
}

// AnyInCare reports whether a key's patient is in care, or anyone whose chart must be read with theirs, and gives the
// chains that it read.
func (s Site) AnyInCare(key string) (inCare bool, read []event.Entity, err error) {
	f, err := s.family(key)
	if err != nil {
		return false, nil, err
	}
	return slices.ContainsFunc(f.people(), s.inCare), f.Chains, nil
}

func (s Site) inCare(p person) bool {
	sum, _ := s.outline(p)
	return sum.InCare()
}
