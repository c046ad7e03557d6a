package clinic_test

import (
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/drugs"
)

// givenThenFlooded gives the board's row of a patient who had two drugs, and then more records than the fold has room for.
func givenThenFlooded(t *testing.T, flood func(s *clinictest.Story, n int)) (row clinic.Summary, now int64) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"admit":true,"ward":"ICU"}`)
	for drug, timing := range map[string]string{"tranexamic acid": `"shape":"once"`, "gentamicin": `"every_h":24`} {
		s.Write(1, "P", "drug_dose", `{"order":%q}`, s.Write(1, "P", "drug_order", `{"drug":%q,"dose":"1 g",%s}`, drug, timing))
	}
	for n := range 3000 {
		flood(s, n)
		s.Now = s.Now.Add(-59 * time.Second)
	}
	site, allowance := clinic.Site{}.Within(s.Thin, clinic.Need{Weight: 200_000})
	row, err := site.Summary("P")
	if err != nil || !allowance.Cut() {
		t.Fatalf("the chart was not cut: %v", err)
	}
	return row, s.Now.UnixMilli()
}

func dueBy(all []drugs.Due, now int64) (names []string) {
	for _, due := range all {
		if due.At <= now {
			names = append(names, due.Drug)
		}
	}
	return names
}

func TestAPumpTakesNoRoomFromOtherDrugsDoses(t *testing.T) {
	var pump any
	row, now := givenThenFlooded(t, func(s *clinictest.Story, n int) {
		if n == 0 {
			pump = s.Write(1, "P", "drug_order", `{"drug":"noradrenaline","shape":"infusion","rate":"5 ml/h"}`)
		}
		s.Write(1, "P", "drug_dose", `{"order":%q,"rate":"%d ml/h"}`, pump, 1+n%9)
	})
	equal(t, "due now, later and perhaps", []int{len(dueBy(row.Due, now)), len(row.Due), len(row.DueUnknown)}, []int{0, 1, 0})
}

func TestAnOrderWhoseDoseHadNoRoomIsNotCalledDue(t *testing.T) {
	row, now := givenThenFlooded(t, func(s *clinictest.Story, n int) { s.Write(1, "P", "drug_dose", `{"drug":"drug %d"}`, n) })
	equal(t, "due, and perhaps due", []int{len(dueBy(row.Due, now)), len(row.DueUnknown)}, []int{0, 2})
}
