package app

import (
	"cmp"
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
	"lifeboat/internal/service/referral"
)

// notesOnPaper is how many of the latest notes leave with a patient.
const notesOnPaper = 5

// A Paper is the summary that leaves with a patient. It is made from what this phone has, so it needs no server.
type Paper struct {
	Chart
	Arrived      int64           `json:"arrived,omitempty"`   // at the start of the latest stay
	Discharge    *Dated          `json:"discharge,omitempty"` // at its end
	Operations   []Dated         `json:"operations"`
	XRays        []Dated         `json:"xrays"`
	Blood        []Dated         `json:"blood"`
	Courses      []Course        `json:"courses"`
	Answered     []Answered      `json:"answered"`
	Notes        []Dated         `json:"notes"`
	EarlierNotes int             `json:"earlier_notes"`
	Letter       referral.Letter `json:"letter"`
	// Unsaved is how many of this phone's records on the chart are not yet on three phones.
	Unsaved int `json:"unsaved"`
}

// A Dated is a record in words, with the time of care and who gave it.
type Dated struct {
	At   int64         `json:"at"`
	Text phrase.Phrase `json:"text"`
	By   phrase.Phrase `json:"by"`
}

// A Course is the doses of one drug that were given. Doses and First are of those given here, and Last may be a referring site's.
type Course struct {
	Doses int   `json:"doses"`
	First int64 `json:"first"`
	Last  Dated `json:"last"`
}

func (a *App) paper(key string) Paper {
	paper := Paper{Chart: a.chart(Query{Key: key, onPaper: true})}
	patient := a.open.patient
	paper.Letter = referral.LetterOf(patient)
	paper.Arrived = patient.LastStay.Arrived
	if discharge := patient.LastStay.Discharge; discharge != nil {
		paper.Discharge = &a.dated(discharge)[0]
		paper.Discharge.At = patient.LastStay.LastKnown().At()
		paper.Orders = append(paper.Orders, a.openAtDischarge(*patient, discharge.ID)...)
	}
	referred := map[string][]*record.Record{} // the care at the sites that the patient came from, by kind
	for _, r := range patient.LastStay.Records.Of(record.KindReferred) {
		referred[r.Field("kind")] = append(referred[r.Field("kind")], r)
	}
	k := record.NewKnowledge(patient.Timeline)
	operations := inOrderOfCare(k, append(referred[record.KindSurgery], patient.Surgeries...))
	slices.SortStableFunc(operations, func(a, b *record.Record) int { return cmp.Compare(clinic.CareBegan(a), clinic.CareBegan(b)) })
	paper.Operations = a.dated(operations...)
	paper.Blood = a.dated(inOrderOfCare(k, append(referred[record.KindTransfusion], patient.Transfusions...))...)
	paper.XRays = a.dated(inOrderOfCare(k, slices.Concat(referred[record.KindXRay], append(patient.AwaitedResults(), patient.LastStay.Records...).Of(record.KindXRay)))...)
	notes := inOrderOfCare(k, append(referred[record.KindNote], patient.LastStay.Records.Of(record.KindNote)...))
	paper.EarlierNotes = max(0, len(notes)-notesOnPaper)
	paper.Notes = a.dated(notes[paper.EarlierNotes:]...)
	paper.Answered, _ = a.answeredIn(patient, 1)
	paper.Courses = []Course{}
	inStay := map[*record.Record]bool{}
	for _, r := range patient.LastStay.Records.Of(record.KindDose) {
		inStay[r] = true
	}
	for _, given := range patient.Courses {
		given.Doses = slices.DeleteFunc(slices.Clone(given.Doses), func(r *record.Record) bool { return !inStay[r] })
		if len(given.Doses) == 0 {
			continue
		}
		last := given.Doses[len(given.Doses)-1]
		course := Course{Last: a.dated(last)[0]}
		if here := slices.DeleteFunc(given.Doses, func(r *record.Record) bool { return r.Origin() != "" }); len(here) > 0 {
			course.Doses, course.First = len(here), drugs.At(here[0])
		}
		if drugs.DrugOf(last) == "" && given.Drug != "" {
			course.Last.Text += " " + phrase.Bracketed(given.Drug)
		}
		paper.Courses = append(paper.Courses, course)
	}
	for _, r := range patient.Timeline {
		if state, own := paper.States[r.ID]; own && state != event.Safe {
			paper.Unsaved++
		}
	}
	return paper
}

func (a *App) dated(records ...*record.Record) []Dated {
	lines := []Dated{}
	for _, r := range a.site().Describe(records) {
		lines = append(lines, Dated{At: clinic.CareBegan(r), Text: r.Text, By: cmp.Or(r.Signature(), phrase.Plain(r.Author))})
	}
	return lines
}

// openAtDischarge gives the orders that ended with a stay, which whoever takes over the patient's care must know of.
func (a *App) openAtDischarge(p clinic.Patient, discharge event.ID) []drugs.Order {
	p.Doubt(a.doubtOfDoses(p.Chains))
	return slices.DeleteFunc(p.Orders, func(o drugs.Order) bool { return !o.LapsedAt(discharge) || p.Discharged == stays.OutcomeDied })
}

// inOrderOfCare orders this site's records as the chart does. Referred ones go among them by their times alone, since
// whoever took them in wrote them all at once.
func inOrderOfCare(k record.Knowledge, records record.History) (ordered record.History) {
	referred := slices.DeleteFunc(slices.Clone(records), func(r *record.Record) bool { return r.Origin() == "" })
	own := slices.DeleteFunc(slices.Clone(records), func(r *record.Record) bool { return r.Origin() != "" })
	slices.SortStableFunc(referred, func(a, b *record.Record) int { return cmp.Compare(a.At(), b.At()) })
	for _, r := range k.InCareOrder(own) {
		for len(referred) > 0 && referred[0].At() <= r.At() {
			ordered, referred = append(ordered, referred[0]), referred[1:]
		}
		ordered = append(ordered, r)
	}
	return append(ordered, referred...)
}
