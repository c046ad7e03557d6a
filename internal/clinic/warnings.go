package clinic

import (
	"slices"
	"time"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// weighedKinds are those that can draw a warning from the chart.
var weighedKinds = []string{record.KindOrder, record.KindDose, record.KindAllergy, record.KindMove, record.KindDischarge}

// Warnings lists the reasons to think again before making a write, by its patient's chart as it stands now, which is a
// time in Unix milliseconds. They are advice: a record of care is always kept.
func (s Site) Warnings(w event.Write, now int64) ([]phrase.Phrase, error) {
	draft := record.NewRecord(&event.Entry{Event: event.Event{Time: now, Kind: w.Kind, Entities: w.Entities, Body: w.Body}})
	draft.Zone = s.Zone
	var warnings []phrase.Phrase
	if key := draft.Key(record.PatientType); key != "" && slices.Contains(weighedKinds, draft.Kind) {
		who, err := s.person(key)
		if err != nil {
			return nil, err
		}
		warnings = append(who.drugList().Warnings(draft, who.weight()), s.drugAfterEnd(who, draft), s.readmission(who, draft), s.beforeArrival(who, draft))
		warnings = append(warnings, s.dischargeWarnings(who, draft)...)
	}
	for _, doubt := range doubtsOf(draft) {
		warnings = append(warnings, phrase.Label("doubt.check", doubt)+".")
	}
	if draft.At() > now+record.AtTheTime.Milliseconds() {
		warnings = append(warnings, phrase.Say("warning.future", "time", record.Site(s).Date(draft.At())))
	}
	return phrase.Said(warnings...), nil
}

// ending gives the discharge or the death that had ended the patient's stay by the time of a draft, or nil. It is nil too
// if the draft's author has already been asked about that, and has said which stay they mean.
func (p person) ending(draft *record.Record) *record.Record {
	end := p.stays.Last().Discharge
	if end == nil || draft.DoneEarlier() && draft.At() < end.At() || draft.Field("stay") != "" && !stays.Died(end) {
		return nil
	}
	return end
}

// readmission warns of a move that would begin a stay, since it may only be meant to undo a discharge.
func (s Site) readmission(who person, draft *record.Record) phrase.Phrase {
	if draft.Kind != record.KindMove {
		return ""
	}
	end := who.ending(draft)
	switch {
	case end == nil || stays.Died(end) && !stays.SuggestsLife(record.Site(s), draft):
		return ""
	case stays.Died(end):
		return s.ended(end) + " " + phrase.Say("warning.moveAfterDeath")
	}
	return s.ended(end) + " " + phrase.Say("warning.moveReadmits")
}

func (s Site) ended(end *record.Record) phrase.Phrase {
	if stays.Died(end) {
		return phrase.Say("warning.died", "time", record.Site(s).Date(end.At()))
	}
	return phrase.Say("warning.left", "discharged", stays.PlaceInWords(end), "time", record.Site(s).Date(end.At()))
}

// beforeArrival warns of a dose that is dated so long before the patient first came that its month or year may be a slip.
func (s Site) beforeArrival(who person, draft *record.Record) phrase.Phrase {
	const margin = 7 * 24 * time.Hour
	registrations := who.stays.InCareOrder(who.Of(record.KindRegister))
	if draft.Kind != record.KindDose || len(registrations) == 0 || draft.At() > registrations[0].At()-margin.Milliseconds() {
		return ""
	}
	return phrase.Say("warning.beforeArrival", "time", record.Site(s).Date(draft.At()), "registered", record.Site(s).Date(registrations[0].At()))
}

// drugAfterEnd warns of a drug that is ordered or given after the patient had left or died.
func (s Site) drugAfterEnd(who person, draft *record.Record) phrase.Phrase {
	treats := draft.Kind == record.KindOrder && !draft.Stops() || draft.Kind == record.KindDose && drugs.Given(draft)
	if end := who.ending(draft); end != nil && treats {
		return s.ended(end)
	}
	return ""
}
