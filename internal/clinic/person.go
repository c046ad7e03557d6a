package clinic

import (
	"slices"

	"lifeboat/internal/clinic/abridge"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/identity"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/model/event"
)

// A family is the patients whose charts are read together, each with their records filed into stays.
type family struct {
	*identity.Family
	stays     map[*identity.Person]*stays.Chart
	site      record.Site
	drugTable *drugs.Table
	vitals    map[*identity.Person]orderedVitals // those that have been asked for
}

// A person is one patient of a family.
type person struct {
	*identity.Person
	stays  *stays.Chart
	family *family
}

// family reads a patient's chains, and every chain that a merge or a split ties to them.
func (s Site) family(key string) (*family, error) {
	people, err := identity.Read(record.Site(s), key)
	if err == nil && s.allowance().ReadAgain(people) {
		people, err = identity.Read(record.Site(s), key)
	}
	if err != nil {
		return nil, err
	}
	f := &family{Family: people, stays: map[*identity.Person]*stays.Chart{}}
	for _, p := range f.People {
		f.stays[p] = stays.File(p.History, p.Knowledge)
	}
	if s.allowance().AssumedLeft() && !f.plainlyLeft() {
		s.allowance().StopAssuming()
		return s.family(key)
	}
	return f.under(s)
}

// under gives the same records, to be folded by what a site knows.
func (f *family) under(s Site) (*family, error) {
	table, err := drugs.ParseTable(s.Drugs, s.DrugClasses)
	if err != nil {
		return nil, err
	}
	return &family{Family: f.Family, stays: f.stays, site: record.Site(s), drugTable: table, vitals: map[*identity.Person]orderedVitals{}}, nil
}

// plainlyLeft reports whether the family is one wristband, whose only discharge has ended its only stay beyond doubt.
func (f *family) plainlyLeft() bool {
	p := f.people()[0]
	stay := p.stays.Last()
	oneStay := len(f.Chains) == 1 && len(p.stays.Stays) == 1
	otherDischarge := func(r *record.Record) bool { return r.Kind == record.KindDischarge && r != stay.Discharge }
	wrongClock := func(r *record.Record) bool { return r.WrongClock }
	return oneStay && stay.Discharge != nil && !stay.Unconfirmed && !p.mayBeSeveral() &&
		!slices.ContainsFunc(p.History, otherDischarge) && !slices.ContainsFunc(p.History, wrongClock)
}

// person reads one patient's chart.
func (s Site) person(key string) (person, error) {
	f, err := s.family(key)
	if err != nil {
		return person{}, err
	}
	return f.wearer(key), nil
}

func (f *family) wearer(key string) person {
	p := f.Wearer(key)
	return person{Person: p, stays: f.stays[p], family: f}
}

func (f *family) people() (all []person) {
	for _, p := range f.People {
		all = append(all, person{Person: p, stays: f.stays[p], family: f})
	}
	return all
}

// mayBeSeveral reports whether an alert is open that the wristband may be on several people.
func (p person) mayBeSeveral() bool {
	in := record.Site{}.NewInbox(event.Entity{}, p.History)
	p.Rivals(in, p.stays.Last().Discharge, Describe)
	return anyOpen(in.Alerts)
}

// A Need says what a fold must have of the chains that it reads. The zero value is the whole of a chart's state.
type Need = abridge.Need

// Within gives a site for one fold, which reads its chains within an allowance of memory.
func (s Site) Within(read event.ChartReader, need Need) (Site, *abridge.Allowance) {
	allowance := abridge.NewAllowance(read, need, s.Zone)
	s.Abridged = allowance
	s.Read = allowance.Read
	return s, allowance
}

// allowance is nil unless the site came from Within.
func (s Site) allowance() *abridge.Allowance {
	a, _ := s.Abridged.(*abridge.Allowance)
	return a
}

// onePatient is the default for a site's OnePatient. It takes nothing from the fold's allowance, whose chart would
// otherwise be cut and counted by this reading and not by its own.
func (s Site) onePatient(keys []string) (string, []event.Entity) {
	if a := s.allowance(); a != nil {
		s, _ = s.Within(a.Source, Need{Kinds: AmendingKinds})
	}
	f, err := s.family(keys[0])
	if err != nil {
		return "", nil
	}
	return f.WearerOfAll(keys), f.Chains
}
