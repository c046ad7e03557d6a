package identity

import (
	"cmp"
	"strings"

	"lifeboat/internal/clinic/fhir"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/phrase"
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

// fields gives each part of an identity by its name in a registration.
func (id *Identity) fields() map[string]*string {
	return map[string]*string{
		"name": &id.Name, "alias": &id.Alias, "sex": &id.Sex, "age": &id.Age, "born": &id.Born,
		"blood_group": &id.BloodGroup, "complaint": &id.Complaint,
	}
}

// identityIn reads the fields that a registration gives.
func identityIn(r *record.Record) Identity {
	return Identity{
		Name:       r.Field("name"),
		Alias:      r.Field("alias"),
		Sex:        r.Field("sex", "gender"),
		Age:        ageIn(r),
		Born:       birthIn(r),
		BloodGroup: r.Field("blood_group"),
		Complaint:  r.Field("complaint"),
	}
}

// take replaces the fields that another identity has.
func (id *Identity) take(newer Identity) {
	id.Name = cmp.Or(newer.Name, id.Name)
	id.Alias = cmp.Or(newer.Alias, id.Alias)
	id.Sex = cmp.Or(newer.Sex, id.Sex)
	id.Age = cmp.Or(newer.Age, id.Age)
	id.Born = cmp.Or(newer.Born, id.Born)
	id.BloodGroup = cmp.Or(newer.BloodGroup, id.BloodGroup)
	id.Complaint = cmp.Or(newer.Complaint, id.Complaint)
}

// Update empties the fields that a registration clears, and takes those that it gives.
func (id *Identity) Update(r *record.Record) {
	for _, name := range r.Cleared() {
		if field := id.fields()[name]; field != nil {
			*field = ""
		}
	}
	id.take(identityIn(r))
}

// Particulars puts a registration in words.
func Particulars(r *record.Record) phrase.Phrase {
	id := identityIn(r)
	var removed []phrase.Phrase
	for _, field := range r.Cleared() {
		removed = append(removed, phrase.Term("detail", field))
	}
	return phrase.Join(phrase.Comma, cmp.Or(id.Name, id.Alias), phrase.Term("sex", id.Sex), phrase.Label("register.age", id.Age), phrase.Label("register.born", id.Born),
		phrase.Label("register.group", id.BloodGroup), phrase.Label("register.ward", r.Field("ward")), id.Complaint, saidDead(r),
		phrase.Label("register.allergies", r.Field("allergies", "allergy")), phrase.Label("register.removed", phrase.List(phrase.Comma, removed)))
}

// A Naming is what the registrations of one wristband call a patient, whichever others it is merged with.
type Naming struct {
	Name, Alias string
	Struck      []string // the names and aliases that were withdrawn, or moved to another patient
}

// Namings gives the naming of each of the family's bands.
func (f *Family) Namings() map[string]Naming {
	standing := map[string]*Identity{}
	namings := map[string]Naming{}
	withdraw := func(band string, id Identity) {
		n := namings[band]
		n.Struck = append(n.Struck, id.Name, id.Alias)
		namings[band] = n
	}
	for _, p := range f.People {
		for _, r := range p.History {
			if r.Kind != record.KindRegister {
				continue
			}
			if r.Struck || r.Refiled != "" {
				withdraw(record.KeyOf(r.WrittenKey(record.PatientType)), identityIn(r))
			}
			if r.Struck {
				continue
			}
			id := cmp.Or(standing[r.Band()], &Identity{})
			standing[r.Band()] = id
			if len(r.Cleared()) > 0 {
				withdraw(r.Band(), *id)
			}
			id.Update(r)
		}
	}
	for band, id := range standing {
		namings[band] = Naming{Name: id.Name, Alias: id.Alias, Struck: namings[band].Struck}
	}
	return namings
}

// saidDead tells of a death that another system reports in a registration. Only a discharge ends a stay, so it is for staff to act on.
func saidDead(r *record.Record) phrase.Phrase {
	when := r.Field(fhir.SaidDead)
	return phrase.When(when != "", phrase.Join(" ", phrase.Say("register.saidDead"), strings.TrimPrefix(when, "true")))
}
