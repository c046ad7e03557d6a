package clinic

import (
	"cmp"
	"slices"
	"strings"

	"lifeboat/internal/event"
)

// A Summary is a patient's line on the ward board.
type Summary struct {
	Key string `json:"key"`
	Identity
	Triage    Triage    `json:"triage"`
	Place     Place     `json:"place"`
	Allergies []Allergy `json:"allergies"`
	// Discharged is how the stay ended, and is empty while it lasts.
	Discharged string `json:"discharged,omitempty"`
	// MergedInto is the key that stands for this patient, if it is not Key. Keys lists all of the patient's.
	MergedInto string   `json:"merged_into,omitempty"`
	Keys       []string `json:"keys"`
	Alerts     []Alert  `json:"alerts"`
	Records    int      `json:"records"`
	Missing    int      `json:"missing"` // how many of the records are known of, but not held
}

// An Identity is who a patient is.
type Identity struct {
	Name       string `json:"name"`
	Alias      string `json:"alias,omitempty"`
	Sex        string `json:"sex,omitempty"`
	Age        string `json:"age,omitempty"`
	Born       string `json:"born,omitempty"`
	BloodGroup string `json:"blood_group,omitempty"`
	Complaint  string `json:"complaint,omitempty"`
}

// An Allergy is one substance that a patient must not have.
type Allergy struct {
	ID        event.ID `json:"id"`
	Substance string   `json:"substance"`
	Reaction  string   `json:"reaction,omitempty"`
	Severity  string   `json:"severity,omitempty"`
}

// Summary folds what the ward board shows of a patient.
func (s Site) Summary(key string) (Summary, error) {
	p, err := s.person(key)
	if err != nil {
		return Summary{}, err
	}
	return s.summarise(key, p), nil
}

func (s Site) summarise(key string, p person) Summary {
	sum := Summary{Key: key, Keys: p.keys, Allergies: []Allergy{}, Records: len(p.history)}
	if p.survivor != key {
		sum.MergedInto = p.survivor
	}
	for _, r := range p.history {
		if r.Missing {
			sum.Missing++
		}
	}
	for _, r := range p.registrations() {
		sum.Update(r)
	}
	for _, r := range p.of(KindAllergy) {
		sum.Allergies = append(sum.Allergies, r.Allergy())
	}
	in := s.inbox(event.Entity{Type: PatientType, Key: p.survivor}, p.history)
	w := witness{merges: p.of(KindMerge)}
	sum.BloodGroup = in.bloodGroup(w, p.groupings())
	sum.Triage = in.triage(w, p.triages())
	sum.Place, sum.Discharged = in.place(w, s.firstPlace(p), p.changesOfPlace())
	in.doubleDoses(w, p.of(KindDose))
	in.lateArrivals(w, p.history)
	sum.Alerts = in.alerts
	return sum
}

// registrations gives the register events with the survivor's last, so that a duplicate's only fill blanks.
func (p person) registrations() history {
	var others, own history
	for _, r := range p.of(KindRegister) {
		if r.Key(PatientType) == p.survivor {
			own = append(own, r)
		} else {
			others = append(others, r)
		}
	}
	return append(others, own...)
}

// Update takes the fields that a register event gives.
func (id *Identity) Update(r *Record) {
	name := cmp.Or(r.Field("name", "name.0.text"), joined(" ", r.Field("name.0.given"), r.Field("name.0.family")))
	id.Name = cmp.Or(name, id.Name)
	id.Alias = cmp.Or(r.Field("alias"), id.Alias)
	id.Sex = cmp.Or(r.Field("sex", "gender"), id.Sex)
	id.Age = cmp.Or(r.Field("age"), id.Age)
	id.Born = cmp.Or(r.Field("born", "birthDate"), id.Born)
	id.BloodGroup = cmp.Or(r.Field("blood_group"), id.BloodGroup)
	id.Complaint = cmp.Or(r.Field("complaint"), id.Complaint)
}

// Allergy reads an allergy event. One in a shape that is not understood is still shown, as a prompt to look.
func (r *Record) Allergy() Allergy {
	return Allergy{
		ID:        r.ID,
		Substance: cmp.Or(r.Field("substance", "code", "code.coding.0.display", "text", "note"), "unspecified (see the chart)"),
		Reaction:  r.Field("reaction", "reaction.0.manifestation.0"),
		Severity:  r.Field("severity", "criticality"),
	}
}

// Board gives the patients now in a ward, or in any ward if it is empty, most urgent first.
func Board(all []Summary, ward string) []Summary {
	board := []Summary{}
	for _, s := range all {
		if s.Records > 0 && s.Discharged == "" && s.MergedInto == "" && (ward == "" || SameWard(s.Place.Ward, ward)) {
			board = append(board, s)
		}
	}
	slices.SortFunc(board, func(a, b Summary) int {
		return cmp.Or(cmp.Compare(urgency(b.Triage.Category), urgency(a.Triage.Category)), strings.Compare(a.Key, b.Key))
	})
	return board
}
