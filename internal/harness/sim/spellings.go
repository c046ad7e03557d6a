package sim

import (
	"slices"
	"strings"

	"lifeboat/internal/core/server"
	"lifeboat/internal/harness/sim/check"
	"lifeboat/internal/model/event"
)

// At a site with two spellings, a write now and then has "p-1" for "P-1". They are one patient, so what a server says of
// a chart is held against the writes under both.

// slipEvery is how many writes there are to each such slip. Slips are rare, so that a server often has none of a patient's.
const slipEvery = 7

// spellingsOfSeed takes nothing from the seed's dice, so the rest of its story does not depend on it.
func spellingsOfSeed(seed uint64) int {
	if seed%3 == 0 {
		return 2
	}
	return 1
}

func respelt(entity event.Entity) event.Entity {
	entity.Key = strings.ToLower(entity.Key)
	return entity
}

func (c care) HasSpellings(event.Entity) bool { return c.spellings > 1 }

func (care) Kinship(entity event.Entity) event.Entity {
	entity.Key = strings.ToUpper(entity.Key)
	return entity
}

// spellingsOf is every key that a patient's writes may have.
func (w *World) spellingsOf(patient event.Entity) []event.Entity {
	if w.spellings > 1 {
		return []event.Entity{patient, respelt(patient)}
	}
	return []event.Entity{patient}
}

// chartsOf reads a patient's chart as the API does: under the key that was asked for, and each other that the server knows.
func (l *leader) chartsOf(patient event.Entity, read func(event.Entity) func() (server.Chart, error)) (charts []server.Chart, _ error) {
	kin, err := l.core.Snapshot().Kin(patient)
	if err != nil {
		return nil, err
	}
	for _, spelling := range l.world.spellingsOf(patient) {
		if spelling != patient && !slices.Contains(kin, spelling) {
			continue
		}
		chart, err := read(spelling)()
		if err != nil {
			return nil, err
		}
		charts = append(charts, chart)
	}
	return charts, nil
}

// includesPatient checks that entries have all that a claim owes of a patient, under every spelling.
func (w *World) includesPatient(entries []event.Entry, claim check.Claim, patient event.Entity) error {
	for _, spelling := range w.spellingsOf(patient) {
		claim.Entity = &spelling
		if err := w.record.Includes(entries, claim); err != nil {
			return err
		}
	}
	return nil
}
