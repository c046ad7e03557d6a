package clinic

import "cmp"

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
