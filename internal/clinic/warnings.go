package clinic

import (
	"slices"
	"time"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/finding"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// weighedKinds are those that are checked against their patient's chart.
var weighedKinds = []string{record.KindOrder, record.KindDose, record.KindAllergy, record.KindMove, record.KindDischarge}

// ReadsPatient reports whether Check reads the patient's chart for a kind of record.
func ReadsPatient(kind string) bool { return slices.Contains(weighedKinds, record.KindOf(kind)) }

// Draft gives the record that a write would be if it were made at a time in Unix milliseconds.
func (s Site) Draft(w event.Write, now int64) *record.Record {
	draft := record.NewRecord(&event.Entry{Event: event.Event{Time: now, Kind: w.Kind, Entities: w.Entities, Body: w.Body}})
	draft.Zone = s.Zone
	return draft
}

// Check weighs a write that is about to be made, at a time in Unix milliseconds, against its patient's chart.
func (s Site) Check(w event.Write, now int64) (finding.List, error) {
	draft := s.Draft(w, now)
	var found finding.List
	if key := draft.Key(record.PatientType); key != "" && ReadsPatient(draft.Kind) {
		who, err := s.person(key)
		if err != nil {
			return nil, err
		}
		found = slices.Concat(who.drugList().Check(draft, who.size(now)),
			finding.Questions(s.drugAfterEnd(who, draft), s.readmission(who, draft), s.beforeArrival(who, draft)), s.checkDischarge(who, draft))
	}
	for _, doubt := range doubtsOf(draft) {
		found = append(found, finding.Question(phrase.Label("doubt.check", doubt)+"."))
	}
	if draft.At() > now+record.AtTheTime.Milliseconds() {
		found = append(found, finding.Question(phrase.Say("warning.future", "time", record.Site(s).Date(draft.At()))))
	}
	return finding.Of(found...), nil
}

// size gives what the patient's doses are judged by, at a time in Unix milliseconds.
func (p person) size(now int64) drugs.Patient {
	const grown = 16
	who, _ := p.Details(p.stays)
	years, known := who.YearsOn(now)
	return drugs.Patient{Kg: p.weight(), Child: known && years < grown}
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
