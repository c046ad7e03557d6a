package clinic_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/service/english"
)

func TestANewOrderKnowsTheLastDoseOfItsDrug(t *testing.T) {
	for name, c := range map[string]struct {
		kind, body, route string
		waits             bool
	}{
		"corrected":              {"correction", `{"target":%q}`, "IV", true},
		"stopped":                {"drug_order", `{"stop":%q}`, "IV", true},
		"left open":              {"note", `{"about":%q}`, "IV", true},
		"switched":               {"drug_order", `{"stop":%q}`, "IM", true},
		"another route, besides": {"note", `{"about":%q}`, "eye", false},
	} {
		s := clinictest.New()
		first := s.Write(1, "P", "drug_order", `{"drug":"Gentamycin sulfate","dose":"400 mg","route":"IV","every_h":24}`)
		given := s.Now
		s.Write(1, "P", "drug_dose", `{"order":%q,"due":1}`, first)
		s.Write(1, "P", c.kind, c.body, first)
		due := s.Now
		if c.waits {
			due = given.Add(day)
		}
		s.Write(1, "P", "drug_order", `{"drug":"gentamicin","dose":"320 mg","route":%q,"every_h":24}`, c.route)
		p := patient(t, s, "P")
		o := p.Orders[len(p.Orders)-1]
		equal(t, name, []int64{o.LastDose, o.DueAt}, []int64{given.UnixMilli(), due.UnixMilli()})
		mentions(t, name, []string{warnings(t, s, "drug_dose", `{"order":%q}`, o.ID)}, "This dose is early")

		p.Doubt(record.Doubt{Since: o.Time})
		equal(t, name+", while the dose may be missing", p.Orders[len(p.Orders)-1].DosesUnknown, true)
	}
}

func TestTwoCoursesSideBySideDoNotPutEachOtherOff(t *testing.T) {
	s := clinictest.New()
	morning := s.Write(1, "P", "drug_order", `{"drug":"insulin","dose":"10 U","every_h":24}`)
	evening := s.Write(1, "P", "drug_order", `{"drug":"insulin","dose":"6 U","every_h":24}`)
	due := s.Now.Add(day).UnixMilli()
	s.Write(1, "P", "drug_dose", `{"order":%q}`, evening)
	s.Now = s.Now.Add(12 * time.Hour)
	s.Write(1, "P", "drug_dose", `{"order":%q}`, morning)
	equal(t, "the evening's", patient(t, s, "P").Orders[1].DueAt, due)
}

func TestAMergeRaisesWhatWouldHaveBeenWarnedOf(t *testing.T) {
	const morphine = `{"drug":"morphine","dose":"5 mg","every_h":4}`
	s := clinictest.New()
	first := s.Write(1, "P", "drug_order", morphine)
	s.Write(1, "P", "allergy", `{"substance":"penicillin"}`)
	second := s.Write(1, "U", "drug_order", morphine)
	amoxicillin := s.Write(1, "U", "drug_order", `{"drug":"amoxicillin","every_h":8}`)
	s.Write(1, "P", "drug_dose", `{"order":%q}`, first)
	s.Write(1, "U P", "merge", `{"into":"P"}`)
	p := patient(t, s, "P")
	equal(t, "alerts", alertKinds(p), []string{"duplicate", "allergy"})
	equal(t, "the two orders", []int64{p.Orders[1].LastDose, p.Orders[1].DueAt}, []int64{p.Orders[0].LastDose, p.Orders[0].DueAt})

	s.Write(2, "P", "drug_order", `{"stop":%q}`, second)
	s.Write(2, "P", "drug_order", `{"stop":%q}`, amoxicillin)
	s.Write(2, "P", "drug_order", morphine)
	s.Write(2, "P", "drug_order", `{"drug":"ampicillin"}`)
	equal(t, "after orders that were warned of", alertKinds(patient(t, s, "P")), []string{"allergy"})
}

func TestADoseThatAnUnseenAllergyForbadeIsRaised(t *testing.T) {
	s := clinictest.New()
	s.Offline(2)
	s.Write(1, "P", "allergy", `{"substance":"penicillin"}`)
	s.Write(2, "P", "drug_dose", `{"drug":"amoxicillin"}`)
	equal(t, "raised", slices.Contains(alertKinds(patient(t, s, "P")), "allergy"), true)
}

func TestAMergeRaisesADoseThatCameTooSoon(t *testing.T) {
	for apart, want := range map[time.Duration][]string{2 * time.Hour: {"dose"}, 5 * time.Hour: nil} {
		s := clinictest.New()
		s.Write(1, "P", "drug_dose", `{"drug":"morphine"}`)
		s.Now = s.Now.Add(apart)
		s.Write(1, "U", "drug_dose", `{"drug":"morphine"}`)
		s.Write(1, "U P", "merge", `{"into":"P"}`)
		equal(t, apart.String(), alertKinds(patient(t, s, "P")), want)
	}
}

func TestARouteIsTheSameInAnyOfItsUsualWords(t *testing.T) {
	for _, c := range []struct {
		ordered, given string
		same           bool
	}{
		{"oral", "PO", true},
		{"oral", "p.o.", true},
		{"oral", "By mouth", true},
		{"IV", "intravenous", true},
		{"IV", "i.v.", true},
		{"IV", "IV push", true},
		{"Intramuscular", "im", true},
		{"SC", "subcutaneous", true},
		{"IV", "PO", false},
		{"IM", "intravenous", false},
		{"left eye", "left ear", false},
	} {
		s := clinictest.New()
		due := s.Now
		s.Write(1, "P", "drug_order", `{"drug":"morphine","route":%q,"every_h":4}`, c.ordered)
		if c.same {
			due = s.Now.Add(4 * time.Hour)
		}
		s.Write(1, "P", "drug_dose", `{"drug":"morphine","route":%q}`, c.given)
		equal(t, c.given+" under "+c.ordered, patient(t, s, "P").Orders[0].DueAt, due.UnixMilli())
	}
}

func TestADoseThatIsDatedInTheFutureDoesNotHoldUpItsCourse(t *testing.T) {
	s := clinictest.New()
	order := s.Write(1, "P", "drug_order", `{"drug":"ampicillin","every_h":6}`)
	typed := s.Now
	s.Write(1, "P", "drug_dose", `{"order":%q,"at":%d}`, order, typed.Add(23*time.Hour).UnixMilli())
	p := patient(t, s, "P")
	equal(t, "due", p.Orders[0].DueAt, typed.Add(6*time.Hour).UnixMilli())
	mentions(t, "its line", []string{english.Of(clinic.Describe(p.Timeline[1]))}, "Check: it is dated after it was written")

	withheld := typed.Add(6 * time.Hour)
	s.Write(1, "P", "drug_dose", `{"order":%q,"given":false,"at":%d}`, order, withheld.UnixMilli())
	equal(t, "due after one that is withheld beforehand", patient(t, s, "P").Orders[0].DueAt, withheld.Add(6*time.Hour).UnixMilli())
}

func TestADoseThatIsWithheldFarAheadHoldsUpNoneBeforeIt(t *testing.T) {
	s := clinictest.New()
	order := s.Write(1, "P", "drug_order", `{"drug":"ampicillin","every_h":6}`)
	withheld := s.Now.Add(12 * time.Hour)
	s.Write(1, "P", "drug_dose", `{"order":%q,"given":false,"at":%d}`, order, withheld.UnixMilli())
	next := s.Now.Add(6 * time.Hour)
	s.Write(1, "P", "drug_dose", `{"order":%q}`, order)
	equal(t, "the one before it", patient(t, s, "P").Orders[0].DueAt, next.UnixMilli())
	s.Now = next
	s.Write(1, "P", "drug_dose", `{"order":%q}`, order)
	equal(t, "the one after it", patient(t, s, "P").Orders[0].DueAt, withheld.Add(6*time.Hour).UnixMilli())
}

func TestTheNextDoseOfAReplacedCourseCanBeWithheldBeforehand(t *testing.T) {
	s := clinictest.New()
	old := s.Write(1, "P", "drug_order", `{"drug":"enoxaparin","every_h":12}`)
	next := s.Now.Add(12 * time.Hour)
	s.Write(1, "P", "drug_dose", `{"order":%q}`, old)
	s.Write(1, "P", "correction", `{"target":%q}`, old)
	order := s.Write(1, "P", "drug_order", `{"drug":"enoxaparin","every_h":12}`)
	s.Write(1, "P", "drug_dose", `{"order":%q,"given":false,"at":%d}`, order, next.UnixMilli())
	equal(t, "due", patient(t, s, "P").Orders[0].DueAt, next.Add(12*time.Hour).UnixMilli())
}

func TestADoseCountsAgainstTheInjectionOfItsSalt(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "drug_order", `{"drug":"ceftriaxone Na injection","every_h":12}`)
	given := s.Now
	s.Write(1, "P", "drug_dose", `{"drug":"ceftriaxone Na"}`)
	equal(t, "the last dose", patient(t, s, "P").Orders[0].LastDose, given.UnixMilli())
}

func TestWithholdingTheDoseAfterNextLeavesTheNextDue(t *testing.T) {
	s := clinictest.New()
	given := ago(s, 5*time.Hour)
	order := s.Write(1, "P", "drug_order", `{"drug":"ampicillin","every_h":6,"at":%d}`, given)
	s.Write(1, "P", "drug_dose", `{"order":%q,"at":%d}`, order, given)
	s.Write(1, "P", "drug_dose", `{"order":%q,"given":false,"at":%d}`, order, given+(12*time.Hour).Milliseconds())
	after := time.Duration(patient(t, s, "P").Orders[0].DueAt-given) * time.Millisecond
	equal(t, "from the last dose to the next", after, 6*time.Hour)
}

func TestARouteWithFurtherWordsIsStillThatRoute(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "drug_order", `{"drug":"morphine","route":"Intravenous route","every_h":4}`)
	s.Write(1, "P", "drug_dose", `{"drug":"morphine","route":"IV"}`)
	o := patient(t, s, "P").Orders[0]
	equal(t, "the order is no longer due", o.DueAt > s.Now.UnixMilli(), true)
}

func TestAnInfusionsNewRateHasTheTimeOfTheChange(t *testing.T) {
	s := clinictest.New()
	order := s.Write(1, "P", "drug_order", `{"drug":"insulin","shape":"infusion","rate":"2 units/h"}`)
	s.Write(1, "P", "drug_dose", `{"order":%q,"rate":"2 units/h"}`, order)
	changed := s.Now.UnixMilli()
	s.Write(1, "P", "drug_dose", `{"order":%q,"rate":"8 units/h"}`, order)
	s.Write(1, "P", "drug_dose", `{"order":%q,"rate":"8 units/h","note":"a new syringe"}`, order)
	o := patient(t, s, "P").Orders[0]
	equal(t, "the rate and its time", []any{o.RunningRate, o.RunningSince}, []any{"8 units/h", changed})
}
