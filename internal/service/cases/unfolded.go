package cases

import (
	"fmt"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// A chart whose fold panics is marked, and the others are folded as usual. Nothing is known of it, so it has a row at
// the top of every ward's board or in the list of blood, and every answer has an exception that counts it.

const unfoldedPrefix = "unfolded/" // then a band

// AlertUnfolded is the kind of that mark.
const AlertUnfolded = "unfolded"

// unfoldedItems stands in for the items of such a chart.
func unfoldedItems(entity event.Entity) (_ items, err error) {
	made := items{unfoldedPrefix + bandOf(entity): {1}}
	chains := []event.Entity{entity}
	alerts := []record.Alert{{
		ID: AlertUnfolded, Kind: AlertUnfolded, Entity: entity, Events: []event.ID{},
		Text: phrase.Say("alert.unfolded"), Remedy: phrase.Say("remedy.export"),
	}}
	switch record.TypeOf(entity) {
	case record.PatientType:
		made[boardPrefix+"!"+entity.Key], err = encodeRow(&clinic.Summary{
			Key: entity.Key, Keys: []string{entity.Key}, Alerts: alerts, Allergies: []drugs.Allergy{}, Stays: []stays.Summary{},
		}, Row{Chains: chains, Wards: []string{everyWard}})
	case record.UnitType:
		made[unitPrefix+entity.Key], err = encodeRow(&blood.Unit{Key: entity.Key, Fate: blood.FateUnknown, Alerts: alerts}, Row{Chains: chains})
	}
	return made, err
}

// everyWard is the ward of such a row. No real one's name has a control character.
const everyWard = "\x00"

// exceptUnfolded adds the exception to a moment's standing, if any chart is marked.
func (f *follower) exceptUnfolded(now *moment) error {
	stored := f.stored.Snapshot()
	defer stored.Close()
	n := 0
	err := stored.Scan(unfoldedPrefix, func(string, []byte) error {
		n++
		return nil
	})
	if n > 0 {
		now.AddException(fmt.Sprintf("%d charts that a fault in Lifeboat kept from being worked out", n))
	}
	return err
}
