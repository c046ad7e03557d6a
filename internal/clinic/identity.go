package clinic

import (
	"cmp"
	"slices"

	"github.com/tidwall/gjson"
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
func identityIn(r *Record) Identity {
	return Identity{
		Name:       cmp.Or(r.Field("name"), r.fhirName()),
		Alias:      r.Field("alias"),
		Sex:        r.Field("sex", "gender"),
		Age:        r.Field("age"),
		Born:       r.Field("born", "birthDate"),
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
func (id *Identity) Update(r *Record) {
	for _, name := range r.cleared() {
		if field := id.fields()[name]; field != nil {
			*field = ""
		}
	}
	id.take(identityIn(r))
}

// cleared gives the fields that a registration empties. It must list them, since a blank field is an absent one.
func (r *Record) cleared() (names []string) {
	r.get("clear").ForEach(func(_, name gjson.Result) bool {
		names = append(names, name.String())
		return true
	})
	return names
}

func (r *Record) clears(field string) bool { return slices.Contains(r.cleared(), field) }

// admits reports whether a registration says that someone has arrived, where others may only change a patient's details.
func (r *Record) admits() bool { return r.Field("admit") == "true" }

// particulars puts a registration in words.
func particulars(r *Record) string {
	id := identityIn(r)
	return joined(", ", cmp.Or(id.Name, id.Alias), id.Sex, labelled("age", id.Age), labelled("born", id.Born),
		labelled("group", id.BloodGroup), labelled("ward", r.Field("ward")), id.Complaint, r.fhirDeath(),
		labelled("allergies:", r.Field(allergyFields...)), labelled("removed:", spaced(joined(", ", r.cleared()...))))
}

// A Naming is what the registrations of one wristband call a patient, whichever others it is merged with.
type Naming struct {
	Name, Alias string
	Struck      []string // the names and aliases that were withdrawn, or moved to another patient
}

// namings gives the naming of each of the family's bands.
func (f *family) namings() map[string]Naming {
	standing := map[string]*Identity{}
	namings := map[string]Naming{}
	withdraw := func(band string, id Identity) {
		n := namings[band]
		n.Struck = append(n.Struck, id.Name, id.Alias)
		namings[band] = n
	}
	for _, p := range f.people {
		for _, r := range p.history {
			if r.Kind != KindRegister {
				continue
			}
			if r.Struck || r.refiled != "" {
				withdraw(KeyOf(r.writtenKey(PatientType)), identityIn(r))
			}
			if r.Struck {
				continue
			}
			id := cmp.Or(standing[r.band()], &Identity{})
			standing[r.band()] = id
			if len(r.cleared()) > 0 {
				withdraw(r.band(), *id)
			}
			id.Update(r)
		}
	}
	for band, id := range standing {
		namings[band] = Naming{Name: id.Name, Alias: id.Alias, Struck: namings[band].Struck}
	}
	return namings
}
