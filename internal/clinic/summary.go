package clinic

import (
	"slices"

	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// A Summary is a patient's line on the ward board.
type Summary struct {
	Key string `json:"key"`
	Identity
	Triage    Triage          `json:"triage"`
	Place     Place           `json:"place"`
	Allergies []drugs.Allergy `json:"allergies"`
	drugs.Brief
	// Home is the ward and bed that stay the patient's while Place is one that no phone belongs to.
	Home *Place `json:"home,omitempty"`
	// Claimed are the wards that records put the patient in, while they disagree. Each one's board has the patient.
	Claimed []string `json:"claimed,omitempty"`
	// Rivals are the people who may share the wristband. The identity then names them all.
	Rivals []Rival `json:"rivals,omitempty"`
	// Unsorted are the records that may be another patient's.
	Unsorted []Unsorted `json:"unsorted,omitempty"`
	// GroupWithheld says that a blood group is recorded, and that it may be wrong or somebody else's.
	GroupWithheld bool `json:"group_withheld,omitempty"`
	// Discharged is how the stay ended, and is empty while it lasts.
	Discharged string `json:"discharged,omitempty"`
	// Awaited says that the patient may have come back, and that nobody has looked into it.
	Awaited bool `json:"-" cbor:"awaited,omitempty"`
	// Withdrawn says that every record of care on the chart is struck, so that it stands for nobody.
	Withdrawn bool `json:"withdrawn,omitempty"`
	// MergedInto is the key that stands for this patient, if it is not Key. Keys lists all of the patient's.
	MergedInto string         `json:"merged_into,omitempty"`
	Keys       []string       `json:"keys"`
	Alerts     []record.Alert `json:"alerts"`
	// MoreAlerts is how many the site's AlertsOfAKind left out.
	MoreAlerts int `json:"more_alerts,omitempty" cbor:"-"`
	Records    int `json:"records"`
	Missing    int `json:"missing"` // how many of the records are known of, but not held
	// Chains are the patient entities that the fold read. The chart is whole only if all of them are.
	Chains []event.Entity `json:"-" cbor:"chains"`
	// Naming is what Key's own registrations call the patient. Only Family gives it.
	Naming Naming `json:"-" cbor:"-"`
}

// Summary folds what the ward board shows of a patient.
func (s Site) Summary(key string) (Summary, error) {
	p, err := s.person(key)
	if err != nil {
		return Summary{}, err
	}
	return s.summarise(key, p)
}

// Family gives the summary under every key whose chains must be read with one key's, for the cost of about one.
func (s Site) Family(key string) (map[string]Summary, error) {
	f, err := s.family(key)
	if err != nil {
		return nil, err
	}
	return s.summariseFamily(f)
}

func (s Site) summariseFamily(f *family) (_ map[string]Summary, err error) {
	folded := map[*person]Summary{}
	for _, p := range f.people {
		folded[p], err = s.summarise(p.survivor, *p)
		if err != nil {
			return nil, err
		}
	}
	all := map[string]Summary{}
	namings := f.namings()
	for _, entity := range f.chains {
		sum := folded[f.wearer(entity.Key)].under(entity.Key)
		sum.Naming = namings[record.KeyOf(entity.Key)]
		all[entity.Key] = sum
	}
	return all, nil
}

// under gives the summary of a surviving key, as it reads under any of the patient's keys.
func (sum Summary) under(key string) Summary {
	if key != sum.Key {
		sum.MergedInto = sum.Key
		sum.Key = key
	}
	return sum
}

func (sum *Summary) withholdGroup() {
	sum.GroupWithheld = sum.GroupWithheld || sum.BloodGroup != ""
	sum.BloodGroup = ""
}

// await keeps a patient who has left on the boards, and on that of a ward where they may be.
func (sum *Summary) await(ward string) {
	sum.Awaited = true
	if ward != "" {
		sum.Claimed = append(sum.Claimed, ward)
	}
}

// InWard reports whether a ward's board has the patient, while they are in care.
func (sum Summary) InWard(ward string) bool {
	return slices.ContainsFunc(sum.Wards(), func(own string) bool { return SameWard(own, ward) })
}

// Wards are those whose boards have the patient, while they are in care.
func (sum Summary) Wards() []string {
	wards := append([]string{sum.Place.Ward}, sum.Claimed...)
	if sum.Home != nil {
		wards = append(wards, sum.Home.Ward)
	}
	for _, rival := range sum.Rivals {
		wards = append(wards, rival.Place.Ward)
	}
	return wards
}

// InCare reports whether the patient is on the boards. A wristband that may be on two people stays there after a
// discharge, which may be only one's, until somebody has looked. So does a patient who may be back.
func (sum Summary) InCare() bool {
	open := func(a record.Alert) bool { return a.Kind == record.AlertIdentity && !a.Acknowledged }
	return sum.Records > 0 && !sum.Withdrawn && (sum.Discharged == "" || sum.Awaited || slices.ContainsFunc(sum.Alerts, open))
}

func (s Site) summarise(key string, p person) (Summary, error) {
	return s.summariseWith(key, p, p.drugList())
}

func (s Site) summariseWith(key string, p person, list *drugs.List) (Summary, error) {
	sum := Summary{Key: p.survivor, Keys: p.keys, Chains: p.family.chains, Allergies: p.allergies(), Brief: list.Brief(), Records: len(p.History)}
	for _, r := range p.History {
		if r.Missing {
			sum.Missing++
		}
	}
	s.allowance().countOmitted(p, &sum)
	sum.Identity = p.identity()
	sum.Withdrawn = s.withdrawn(p)
	in := record.Site(s).NewInbox(event.Entity{Type: record.PatientType, Key: p.survivor}, p.History)
	k := p.passage().Knowledge
	sum.BloodGroup, sum.GroupWithheld = blood.PatientGroup(in, k, blood.Groupings(p.History))
	sum.Rivals = rivals(in, k, p)
	if len(sum.Rivals) > 0 {
		sum.withholdGroup()
		sum.Identity = eitherOf(sum.Rivals)
	}
	unsorted(in, p, &sum)
	sum.NoKnownAllergies = sum.NoKnownAllergies && len(sum.Allergies)+len(sum.Rivals) == 0
	sum.Triage = triage(in, k, p.triages())
	place(in, k, p, &sum)
	afterDeath(in, p, &sum)
	vitalsInDoubt(in, k, p.ofThisStay(p.Of(record.KindVitals)))
	detailsInDoubt(in, k, p)
	restartsInDoubt(in, k, p)
	if sum.Discharged == "" {
		endedByMove(in, p.passage(), list.LapsedOrders())
		betweenStays(in, p.passage(), list.LapsedOrders())
		if sum.Triage.Category == "" {
			lapsedTriage(in, p)
		}
		returnOnTag(in, p)
		guessedReturn(in, p.passage())
	} else if sum.Discharged != OutcomeDied {
		treatedOnTag(in, p, &sum)
		passedOverReturn(in, p, &sum)
	}
	lateArrivals(in, k, p.History)
	list.Raise(in)
	_, err := blood.Review(in, k, p.History, p.keys)
	in.RaiseTooLarge()
	sum.Alerts, sum.MoreAlerts = in.Worded()
	return sum.under(key), err
}
