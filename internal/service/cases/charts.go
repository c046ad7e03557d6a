package cases

import (
	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// bandOf names a wristband in all its spellings, or a donation with all its bags. Unlike a family, it never changes.
func bandOf(entity event.Entity) string {
	shared := clinic.Care{}.Kinship(entity)
	return shared.Type + "/" + shared.Key
}

// chartsOf folds the charts that must be read with an entity's, and gives their chains. A donation is one chart, with
// only the records that are on no patient's.
func chartsOf(site clinic.Site, entity event.Entity) ([]clinic.Case, []event.Entity, error) {
	if record.TypeOf(entity) == record.PatientType {
		return site.Cases(entity.Key)
	}
	units, err := site.Blood().Donation(entity.Key)
	return []clinic.Case{ownRecords(units)}, append(site.Kin(entity), entity), err
}

// ownRecords makes one chart of a donation's records that are on no patient's.
func ownRecords(units map[string]*blood.Unit) (donation clinic.Case) {
	listed := map[event.ID]bool{} // a bag is given under each of its labels
	for _, unit := range units {
		for _, r := range unit.Timeline {
			if !listed[r.ID] && r.Key(record.PatientType) == "" {
				listed[r.ID] = true
				donation.Timeline = append(donation.Timeline, r)
			}
		}
	}
	return donation
}
