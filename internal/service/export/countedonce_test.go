package export_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/clinictest"
)

// expectOfEach checks one element of every resource of a type.
func expectOfEach(t *testing.T, s *clinictest.Story, resourceType, element, want string) {
	t.Helper()
	if got := gjson.Get(exportOf(t, s, "fhir"), `..#(resourceType=="`+resourceType+`")#.`+element).Raw; got != want {
		t.Errorf("%s of each %s is %s, want %s", element, resourceType, got, want)
	}
}

func TestAUnitThatIsRecordedTwiceIsOneTransfusion(t *testing.T) {
	for _, c := range []struct {
		second string
		unseen bool
		want   string
	}{
		{`{"volume_ml":120,"reaction":"rigors"}`, false, `["completed"]`},
		{`{"reaction":"rigors"}`, false, `["completed"]`},
		{`{"volume_ml":280}`, true, `["completed"]`},
		{`{"volume_ml":100}`, false, `["completed","completed"]`}, // a second part of the bag
	} {
		s := clinictest.New()
		s.Write(1, "P", "register", `{"admit":true}`)
		if c.unseen {
			s.Offline(2)
		}
		s.Write(1, "P G1", "transfusion", `{"volume_ml":280}`)
		s.Write(2, "P G1", "transfusion", "%s", c.second)
		expectOfEach(t, s, "Procedure", "status", c.want)
		inCSV(t, s, "struck", "false", "false", "false")
		if marked := strings.Count(exportOf(t, s, "csv"), "counted once"); marked != 2-len(gjson.Parse(c.want).Array()) {
			t.Errorf("after %s, %d rows are marked", c.second, marked)
		}
	}
}

func TestVitalSignsThatAReferralStatesAgainAreOneReading(t *testing.T) {
	for _, first := range []string{"own", "copy", "struck"} {
		s := clinictest.New()
		s.Write(1, "P", "register", `{"admit":true}`)
		origin := "site:" + s.NextID(1, 0).String()
		if first == "copy" {
			s.Write(1, "P", "vitals", `{"pulse":90,"referred_record":%q}`, origin)
		} else if id := s.Write(1, "P", "vitals", `{"pulse":90}`); first == "struck" {
			s.Write(1, "P", "correction", `{"target":%q}`, id)
		}
		s.Write(1, "P", "vitals", `{"pulse":90,"referred_record":"%s@2"}`, origin)
		s.Write(1, "P", "referral_received", `{"referred_record":"site:stay/arrival/1"}`)
		const finalPulses = `..#(valueQuantity.value==90)#|#(status=="final")#|#`
		if n := gjson.Get(exportOf(t, s, "fhir"), finalPulses).Int(); n != 1 {
			t.Errorf("with the first %s, there are %d readings", first, n)
		}
		if marked := strings.Count(exportOf(t, s, "csv"), "counted once"); (marked == 1) == (first == "struck") {
			t.Errorf("with the first %s, %d rows are marked", first, marked)
		}
	}
}

func TestEachEncounterIsAsItsStayEnded(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"admit":true,"complaint":"fall","ward":"A"}`)
	s.Write(1, "P", "register", `{"complaint":"gunshot wound"}`)
	s.Write(1, "P", "move", `{"ward":"Ward 3"}`)
	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	s.Now = time.Date(2026, time.March, 3, 9, 0, 0, 0, time.UTC)
	stay := s.Write(1, "P", "register", `{"admit":true,"complaint":"dressing","ward":"B","stay":"new"}`)
	s.Write(1, "P", "discharge", `{"outcome":"transferred"}`)
	s.Now = s.Now.Add(48 * time.Hour)
	s.Write(1, "P", "discharge", `{"outcome":"died","stay":%q}`, stay)
	expectOfEach(t, s, "Encounter", "reasonCode.0.text", `["gunshot wound","dressing"]`)
	expectOfEach(t, s, "Encounter", "location.0.location.display", `["Ward 3","Ward B"]`)
	expectOfEach(t, s, "Encounter", "hospitalization.dischargeDisposition.text", `["home","transferred"]`)
	expectOfEach(t, s, "Encounter", "period.end", `["2026-03-01T02:03:00Z","2026-03-03T09:01:00Z"]`)
	expectOfEach(t, s, "Patient", "deceasedBoolean", `[true]`)
}

func TestADoseThatNamesOnlyItsOrderHasThatDrugInFHIR(t *testing.T) {
	s := clinictest.New()
	order := s.Write(1, "P", "drug_order", `{"drug":"morphine","every_h":4}`)
	s.Write(1, "P", "drug_dose", `{"order":%q}`, order)
	expectOfEach(t, s, "MedicationAdministration", "medicationCodeableConcept.text", `["morphine"]`)
}

func TestAPatientWhoseEveryRecordIsStruckIsNotActive(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"admit":true}`)
	s.Write(1, "Q", "correction", `{"target":%q}`, s.Write(1, "Q", "register", `{"admit":true}`))
	expectOfEach(t, s, "Patient", "active", `[true,false]`)
}

func TestARowHasAnOperationsStartAndADosesDrug(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "surgery", `{"procedure":"laparotomy","start":"2026-02-27T09:00:00Z"}`)
	order := s.Write(1, "P", "drug_order", `{"drug":"morphine","every_h":4}`)
	s.Write(1, "P", "drug_dose", `{"order":%q}`, order)
	inCSV(t, s, "at", "2026-02-27T09:00:00Z", "2026-03-01T02:01:00Z", "2026-03-01T02:02:00Z")
	if rows := exportOf(t, s, "csv"); !strings.Contains(rows, "Given (morphine)") {
		t.Errorf("no dose is of morphine in %s", rows)
	}
}
