package clinic

import (
	"lifeboat/internal/clinic/finding"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/clinic/tasks"
	"lifeboat/internal/model/phrase"
)

// checkDischarge warns of a discharge that is dated before the present arrival, and of one that leaves a tourniquet or
// packs with nobody to take them out.
func (s Site) checkDischarge(who person, draft *record.Record) (found finding.List) {
	stay := who.stays.Last()
	if draft.Kind != record.KindDischarge || stay.Discharge != nil {
		return nil
	}
	if draft.DoneEarlier() && draft.At() < stay.Arrived-record.CloseCare.Milliseconds() {
		found = append(found, finding.Question(phrase.Say("warning.leftBeforeArrival", "time", record.Site(s).Date(stay.Arrived))))
	}
	if stays.Died(draft) || stays.OutcomeOf(draft) == "transferred" {
		return found
	}
	for _, task := range tasks.Fold(who.History, who.Relatives(), who.stays.InLast).Recorded {
		if task.Kind == tasks.Tourniquet || task.Kind == tasks.Packs {
			text := phrase.Label("warning.stillInPatient", phrase.Join(phrase.Colon, phrase.Label("task.open", task.Kind), task.Text))
			found = append(found, finding.Danger(text))
		}
	}
	return record.Head(found, record.LeastReach)
}
