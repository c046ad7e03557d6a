package cases

import (
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// inUsePrefix is followed by a band. The value is the entity of a patient in care, or of a unit that is in stock or has
// an open alert.
const inUsePrefix = "in-use/"

// items are stored values, by key.
type items map[string][]byte

// sources are all that one fold may ask.
type sources struct {
	// bedside has the staffed wards, the tables of drugs, and what may be missing, which plain has not. Those may change a
	// patient's row, but must not decide whether they have one. So no change to them reaches a patient who has left.
	plain   clinic.Site
	bedside func() clinic.Site
	read    event.ChartReader
	// omitted is how many of a chain's entries are known to be absent from what read gives.
	omitted func(event.Entity) int
}

// foldChart gives the items of an entity and of those that must be read with it, for every reader. It names all their chains.
func foldChart(from sources, entity event.Entity) (items, []event.Entity, error) {
	if record.TypeOf(entity) == record.UnitType {
		return foldBlood(from.plain, from.read, entity)
	}
	var bags []event.Entity
	notingBags := func(chain event.Entity, thin event.Thinner) ([]event.Entry, error) {
		if record.TypeOf(chain) == record.UnitType {
			bags = append(bags, chain)
		}
		return from.read(chain, thin)
	}
	site, allowance := from.plain.Within(notingBags, clinic.Need{})
	patients, err := site.ReadFamily(entity.Key)
	if err != nil {
		return nil, nil, err
	}
	made, people := items{}, patients.Cases()
	made.addPatients(people, patients.Chains, allowance)
	if !slices.ContainsFunc(people, clinic.Case.InCare) {
		return made, patients.Chains, nil
	}
	made.addInUse(entity)
	bedside := from.bedside()
	bedside.AlertsOfAKind = AlertsOfAKind
	inCare, err := patients.Rows(bedside)
	if err != nil {
		return nil, nil, err
	}
	return made, patients.Chains, made.addRows(inCare, patients.Chains, bags, from.omitted)
}

func (to items) addInUse(entity event.Entity) { to[inUsePrefix+bandOf(entity)] = pack.Encode(entity) }
