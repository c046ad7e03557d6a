package clinic

import (
	"slices"

	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/earlywarning"
	"lifeboat/internal/clinic/identity"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/clinic/tasks"
	"lifeboat/internal/model/event"
)

// A Summary is a patient's line on the ward board.
type Summary struct {
	Key string `json:"key"`
	identity.Identity
	Triage stays.Triage `json:"triage"`
	stays.Whereabouts
	Allergies []drugs.Allergy `json:"allergies"`
	drugs.Brief
	// Flag is the patient's early warning score, if it says that they should be seen. Readings are what it rests on.
	Flag     *earlywarning.Score   `json:"flag,omitempty"`
	Readings earlywarning.Readings `json:"-" cbor:"readings"`
	// Open is what is left to do besides doses. See Tasks.
	Open tasks.Open `json:"-" cbor:"open"`
	// Attendants says whose silence puts the doses in doubt.
	Attendants Attendants `json:"-" cbor:"attendants"`
	// Rivals are the people who may share the wristband. The identity then names them all.
	Rivals []identity.Rival `json:"rivals,omitempty"`
	// Unsorted are the records that may be another patient's.
	Unsorted []identity.Unsorted `json:"unsorted,omitempty"`
	// GroupWithheld says that a blood group is recorded, and that it may be wrong or somebody else's.
	GroupWithheld bool `json:"group_withheld,omitempty"`
	// Discharged is how the stay ended, and is empty while it lasts.
	Discharged string `json:"discharged,omitempty"`
	// Stay names the latest of the Stays, which are in order of time.
	Stay  event.ID        `json:"stay,omitzero"`
	Stays []stays.Summary `json:"stays"`
	// ToSort has the records that may be of either of two stays. The patient is on a board until they are filed.
	ToSort []stays.ToSort `json:"to_sort,omitempty"`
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
	Naming identity.Naming `json:"-" cbor:"-"`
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
	folded := map[person]Summary{}
	for _, p := range f.people() {
		folded[p], err = s.summarise(p.Survivor, p)
		if err != nil {
			return nil, err
		}
	}
	all := map[string]Summary{}
	namings := f.Namings()
	for _, entity := range f.Chains {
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

// mayLackAllergies is false if another's allergy may be the patient's, or if a denial may be another's.
func (sum Summary) mayLackAllergies() bool { return len(sum.Allergies)+len(sum.Rivals) == 0 }

// InWard reports whether a ward's board has the patient, while they are in care.
func (sum Summary) InWard(ward string) bool {
	return slices.ContainsFunc(sum.Wards(), func(own string) bool { return stays.SameWard(own, ward) })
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
	return sum.Records > 0 && !sum.Withdrawn && (sum.Discharged == "" || len(sum.ToSort) > 0 || slices.ContainsFunc(sum.Alerts, open))
}

func (s Site) summarise(key string, p person) (Summary, error) {
	return s.summariseWith(key, p, p.drugList())
}

// outline folds who a patient is, where they are, and how urgent. Every reader's answer begins with it.
func (s Site) outline(p person) (Summary, *record.Inbox) {
	sum := Summary{Key: p.Survivor, Keys: p.Keys, Chains: p.family.Chains, Allergies: p.allergies(), Records: len(p.History)}
	for _, r := range p.History {
		if r.Missing {
			sum.Missing++
		}
	}
	omitted, holes := s.allowance().OmittedFrom(p.family.Family, p.Person)
	sum.Records += omitted
	sum.Missing += holes
	details, ageInDispute := p.Details(p.stays)
	sum.Identity = details
	sum.Withdrawn = len(p.History) > 0 && omitted == 0 && !slices.ContainsFunc(p.History, func(r *record.Record) bool { return !r.Struck && r.Movable() })
	in := record.Site(s).NewInbox(event.Entity{Type: record.PatientType, Key: p.Survivor}, p.History)
	k := p.Knowledge
	sum.BloodGroup, sum.GroupWithheld = blood.PatientGroup(in, k, blood.Groupings(p.History))
	sum.Rivals = p.Rivals(in, p.stays.Last().Discharge, Describe)
	if len(sum.Rivals) > 0 {
		sum.withholdGroup()
		sum.Identity = identity.EitherOf(sum.Rivals)
	} else {
		if len(ageInDispute) == 0 {
			ageInDispute = identity.AgeDisputedBySender(p.History)
		}
		identity.RaiseAge(in, ageInDispute)
	}
	sum.Unsorted = p.Unsorted(in, Describe)
	if own, _ := p.InDoubt(); len(blood.Groupings(own)) > 0 {
		sum.withholdGroup()
	}

	sum.Stay = p.stays.Last().ID
	sum.Stays = p.stays.Summaries()
	if end := p.stays.Last().LastKnown(); end != nil {
		sum.Discharged = end.Outcome()
	}
	sum.Triage = p.stays.Triage(in)
	sum.Whereabouts = p.stays.Whereabouts(in, len(sum.Rivals) > 0)
	sum.ToSort = p.stays.ToSort(in, Describe)
	p.stays.RaisePlans(in, Describe)
	p.stays.RaiseSpareDischarge(in, Describe)
	p.stays.RaiseSignsOfLife(in, &sum.Whereabouts, Describe)
	sum.Alerts = in.Alerts
	return sum, in
}

// summariseWith adds a patient's drugs and blood to their outline.
func (s Site) summariseWith(key string, p person, list *drugs.List) (Summary, error) {
	sum, in := s.outline(p)
	sum.Brief = list.Brief()
	sum.Attendants = p.attendants(sum)
	sum.Open = tasks.Fold(p.History, p.Relatives(), p.stays.InLast)
	if sum.Discharged == "" {
		sum.Open.Offered = offersToDecide(p.undecided(list))
	}
	sum.Readings = earlywarning.Latest(p.scoredVitals())
	sum.rescore(earlywarning.TableOf(s.Scores))
	sum.NoKnownAllergies = sum.NoKnownAllergies && sum.mayLackAllergies()
	k := p.Knowledge
	vitalsInDoubt(in, k, p.stays.Last().Records.Of(record.KindVitals))
	detailsInDoubt(in, k, p)
	p.RaiseTwins(in)
	restartsInDoubt(in, k, p)
	p.raiseMisdated(in, sum, list)
	lateArrivals(in, k, p.History, list)
	list.Raise(in)
	list.RaiseOverdoses(in, p.stays.InLast, p.weights)
	sum.Open.RaiseParted(in, p.Relatives(), Describe)
	p.raisePartedItems(in)
	p.raiseReferred(in, list)
	p.raiseUnchecked(in)
	p.raiseCritical(in)
	_, err := blood.Review(in, k, p.History, p.Keys)
	in.RaiseTooLarge()
	sum.Alerts, sum.MoreAlerts = in.Worded()
	return sum.under(key), err
}

// stayEnds gives a function for the discharge or the death that ended a record's stay. While a wristband may be on
// several people, the last stay has ended for only one of them, and so for none of its records.
func (p person) stayEnds() func(*record.Record) *record.Record {
	several := p.stays.Last().Discharge != nil && p.mayBeSeveral()
	return func(r *record.Record) *record.Record {
		if several && p.stays.InLast(r) {
			return nil
		}
		return p.stays.End(r)
	}
}

// Tasks gives all that is to be done for the patient, soonest first. What was open when they left stays, since whoever
// takes over their care must know of it.
func (sum Summary) Tasks() []tasks.Task {
	all := append([]tasks.Task{}, slices.Concat(sum.Open.Recorded, sum.Open.Offered, tasks.Doses(sum.Brief))...)
	if sum.Discharged == "" && len(sum.Stays) > 0 {
		all = append(all, sum.Open.NextObservations(sum.Triage.Category, sum.Flag, sum.Stays[len(sum.Stays)-1].Arrived)...)
	}
	slices.SortFunc(all, tasks.SoonestFirst)
	return all
}
