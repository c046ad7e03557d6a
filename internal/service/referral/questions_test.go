package referral

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/tasks"
	"lifeboat/internal/model/phrase"
)

func (h *hospital) planWith(c Contents, answers Answers) (Intake, error) {
	return Plan(Receiver{Site: h.site(), Key: h.server.Site, Knows: func(string) bool { return true }, Now: h.Now.UnixMilli(), Answers: answers}, c)
}

// admitAnswering takes a file in, and gives one answer to every question that it raises.
func (h *hospital) admitAnswering(c Contents, answer string) Intake {
	answers := Answers{}
	for _, chart := range h.plan(c).Questions {
		answers[chart.Wristband] = answer
	}
	return h.carryOut(must(h.planWith(c, answers)), 1)
}

// sendAsking is send, where staff say that every chart that they are asked about is the patient's.
func (r region) sendAsking(from *hospital, key string, to *hospital) string {
	return to.admitAnswering(r.file(from, key), Same).Patient
}

// Each story leaves the records that two people could. It gives the sender and the wristband there, and the receiver and theirs.
var undecidable = map[string]func(region) (from *hospital, key string, to *hospital, own string){
	"registered again under another spelling": func(r region) (*hospital, string, *hospital, string) {
		r.send(r.a, "P", r.b)
		r.write(r.b, "Q", "register", `{"name":"Oumer","admit":true}`)
		r.write(r.b, "P Q", "merge", `{"into":"Q"}`)
		return r.b, "Q", r.a, "P"
	},
	"named by both sites after the transfer": func(r region) (*hospital, string, *hospital, string) {
		r.write(r.a, "T", "register", `{"admit":true}`)
		r.send(r.a, "T", r.b)
		r.write(r.a, "T", "discharge", `{"outcome":"transferred"}`)
		r.write(r.b, "T", "register", `{"name":"Mohammed Haddad"}`)
		r.write(r.a, "T", "register", `{"name":"Muhammad Haddad"}`)
		return r.a, "T", r.b, "T"
	},
}

func TestStaffAreAskedWhoseChartItIsAndTheirAnswerHoldsForLaterFiles(t *testing.T) {
	for name, story := range undecidable {
		for _, answer := range []string{Same, Different, CannotTell} {
			r, _ := newRegion(t)
			from, key, to, own := story(r)
			planned := to.plan(r.file(from, key))
			to.expect(name+": who is shown", []any{len(planned.Questions), planned.Questions[0].Name, planned.Referred.Name},
				[]any{1, to.chart(own).Name, from.chart(key).Name})
			at := to.admitAnswering(r.file(from, key), answer).Patient
			r.write(from, key, "note", `{"text":"later"}`)
			later := to.admit(r.file(from, key))
			raised := slices.ContainsFunc(to.chart(at).Alerts, func(a record.Alert) bool { return a.Text == phrase.Label("alert.mayBeOnePerson", own)+"." })
			to.expect(name+", "+answer+": on one chart, the later file too, asked again, and raised",
				[]bool{at == own, later.Patient == at, len(later.Questions) > 0, raised}, []bool{answer == Same, true, answer == CannotTell, answer == CannotTell})
		}
	}
}

func TestBothChartsHaveAnAlertIfNobodySaysWhetherARetypedPatientIsTheSame(t *testing.T) {
	from, to := twoHospitals(t)
	wrong := from.Write(1, "R", "register", `{"admit":true,"name":"Omar Ali","blood_group":"A+"}`)
	to.admit(from.refer("R"))
	from.Write(1, "R", "correction", `{"target":%q}`, wrong)
	from.Write(1, "R", "register", `{"admit":true,"name":"Omar Ali","blood_group":"O+"}`)
	apart := to.admit(from.refer("R")).Patient
	names := func(key, other string) bool {
		return slices.ContainsFunc(to.chart(key).Alerts, func(a record.Alert) bool { return a.Text == phrase.Label("alert.mayBeOnePerson", other)+"." })
	}
	to.expect("the chart that the wristband opens, and the other", []bool{names("R", apart), names(apart, "R")}, []bool{true, true})
	to.Write(1, "R "+apart, "merge", `{"into":"R"}`)
	to.expect("after a merge", names("R", apart), false)
}

func TestAPatientWhoWasScannedAtTheGateGetsTheirFileIfStaffSaySo(t *testing.T) {
	from, to := twoHospitals(t)
	to.Write(1, "P", "register", `{"admit":true,"ward":"B"}`)
	to.expect("the chart", to.admitAnswering(from.refer("P"), Same).Patient, "P")
	to.expect("what it has", to.state("P"), omar)
}

func TestStaffCanNameAChartThatNothingTiesToTheFile(t *testing.T) {
	from, to := twoHospitals(t)
	to.Write(1, "X", "register", `{"name":"Omar Haddad","admit":true,"ward":"B"}`)
	for _, answers := range []Answers{{"Y": Same}, {"X": "yes"}, ParseAnswers([]string{"same"})} {
		_, err := to.planWith(from.refer("P"), answers)
		to.expect("a wrong answer is refused", phrase.IsRefusal(err), true)
	}
	in := to.carryOut(must(to.planWith(from.refer("P"), Answers{"x": Same})), 1)
	from.Write(1, "P", "note", `{"text":"later"}`)
	to.expect("the chart of each file", []string{in.Patient, to.admit(from.refer("P")).Patient}, "[X X]")
}

func (h *hospital) continueWith(key string, nextDose any) drugs.Order {
	offer := ReceivedBy(h.chart(key)).Offers[0]
	h.Write(1, key, "drug_order", "%s", withField(withField(offer.Body, "continues", offer.Origin), record.FieldNextDose, nextDose))
	orders := h.chart(key).Orders
	return orders[len(orders)-1]
}

func TestAFirstFileFromASlowClockMakesNoDoseDueOnceStaffHaveAnswered(t *testing.T) {
	for _, regimen := range []string{`"every_h":4`, `"shape":"as_needed","min_every_h":4`} {
		for _, known := range []bool{true, false} {
			r, _ := newRegion(t)
			r.write(r.a, "P", "drug_dose", `{"order":%q}`, r.write(r.a, "P", "drug_order", `{"drug":"morphine","dose":"5 mg",%s}`, regimen))
			file := r.file(r.a, "P")
			r.wait(5 * time.Hour) // none of which has really passed
			r.b.admit(file)
			byFile := must(NextDose(r.b.site(), "P", file.Cover.Orders[0].Origin, r.b.Now.UnixMilli()))
			r.b.expect("the time that staff are shown", byFile, r.a.chart("P").Doses[0].At+(4*time.Hour).Milliseconds())
			truly := r.b.Now.Add(4 * time.Hour).UnixMilli()
			o := r.b.continueWith("P", map[bool]any{true: truly, false: drugs.CannotTell}[known])
			r.b.expect(regimen+": its time, and its doubt", []bool{o.DueAt+o.NotBefore == truly, o.DosesUnknown}, []bool{known, !known})

			r.wait(time.Hour)
			r.write(r.b, "P", "drug_dose", `{"order":%q}`, o.ID)
			p := r.b.chart("P")
			o = p.Orders[0]
			r.b.expect(regimen+": after a dose here", []any{o.DueAt + o.NotBefore, o.DosesUnknown}, []any{p.Doses[1].At + (4 * time.Hour).Milliseconds(), false})
		}
	}
}

func TestAConfirmedTimeGoesOnToTheNextSiteAndYieldsToADoseThatStaffHadNotSeen(t *testing.T) {
	r, _ := newRegion(t)
	order := r.write(r.a, "P", "drug_order", `{"drug":"morphine","dose":"5 mg","every_h":4}`)
	r.send(r.a, "P", r.b)
	confirmed := r.b.Now.Add(2 * time.Hour).UnixMilli()
	r.b.continueWith("P", confirmed)
	r.continueOffer(r.c, r.send(r.b, "P", r.c))
	r.c.expect("at the next site", r.c.chart("P").Orders[0].DueAt, confirmed)
	r.write(r.a, "P", "drug_dose", `{"order":%q}`, order)
	r.send(r.a, "P", r.b)
	r.b.expect("after a later file", r.b.chart("P").Orders[0].DueAt, r.a.chart("P").Orders[0].DueAt)
}

func TestAnOfferIsATaskUntilItIsDecidedAndALateDoseStaysLate(t *testing.T) {
	for _, given := range []bool{true, false} {
		r, _ := newRegion(t)
		order := r.write(r.a, "P", "drug_order", `{"drug":"cefazolin","dose":"2 g","every_h":8}`)
		r.write(r.a, "P", "drug_dose", `{"order":%q,"given":%t}`, order, given)
		r.wait(11 * time.Hour)
		r.send(r.a, "P", r.b)
		offers := func() int {
			return len(slices.DeleteFunc(r.b.chart("P").Tasks(), func(task tasks.Task) bool { return task.Kind != tasks.Offer || task.Text != "cefazolin" }))
		}
		r.b.expect("offers to do", offers(), 1)
		r.continueOffer(r.b, "P")
		r.b.expect("offers to do, and when it was due", []any{offers(), r.b.chart("P").Orders[0].DueAt}, []any{0, r.a.chart("P").Orders[0].DueAt})
	}
}

func TestAnAllergyThatIsToNoDrugIsStillThatAtTheReceiver(t *testing.T) {
	r, _ := newRegion(t)
	r.write(r.a, "P", "allergy", `{"substance":"okra","category":%q}`, drugs.NoDrug)
	isOkra := func(a drugs.Allergy) bool { return a.Substance == "okra" && a.Category == drugs.NoDrug }
	r.b.expect("its category", slices.ContainsFunc(r.b.chart(r.send(r.a, "P", r.b)).Allergies, isOkra), true)
}
