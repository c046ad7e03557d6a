package clinic

import (
	"cmp"
	"slices"

	"lifeboat/internal/event"
)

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

// A Naming is what the registrations of one key call a patient, whichever others it is merged with.
type Naming struct {
	Name, Alias string
	Struck      []string // the names and aliases that corrections withdrew
}

func (p person) naming(key string) (n Naming) {
	var standing Identity
	for _, r := range p.history {
		switch {
		case r.Kind != KindRegister || !slices.Contains(r.Entities, event.Entity{Type: PatientType, Key: key}):
		case r.Struck:
			var struck Identity
			struck.Update(r)
			n.Struck = append(n.Struck, struck.Name, struck.Alias)
		default:
			standing.Update(r)
		}
	}
	n.Name, n.Alias = standing.Name, standing.Alias
	return n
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
