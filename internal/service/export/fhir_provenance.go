package export

import (
	"cmp"

	"lifeboat/internal/clinic/record"
)

var (
	author    = coded(hl7+"provenance-participant-type", "author")
	performer = coded(hl7+"provenance-participant-type", "performer")
	enterer   = coded(hl7+"provenance-participant-type", "enterer")
)

// provenance says which phone wrote some resources, for whom, and where they are in the ledger.
func provenance(r *record.Record, of []object) object {
	agent := func(role any, name string) any {
		return when(cleaned(name) != "", object{{"type", role}, {"who", display(name)}})
	}
	position := object{{"system", ownSystem + "position"}, {"value", r.Position.String()}}
	return resource("Provenance", r.ID.String(), object{
		{"recorded", instant(r.Time)},
		{"target", addresses(of)},
		{"agent", list{agent(author, cmp.Or(r.Author, "unknown phone")), agent(performer, r.Field("by")), agent(enterer, r.Field("recorder"))}},
		{"entity", list{object{{"role", "source"}, {"what", object{{"identifier", position}}}}}},
	})
}
