package flowsheet_test

import (
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/flowsheet"
	"lifeboat/internal/harness/knownbug"
)

func chartAndFluids(t *testing.T, s *clinictest.Story) (*clinic.Patient, []flowsheet.Balance) {
	t.Helper()
	p, err := clinic.Site{Read: s.Read, Kin: s.SiteKin()}.Patient("P")
	if err != nil {
		t.Fatal(err)
	}
	return p, flowsheet.Fluids(p.LastStay.Records, s.Now.UnixMilli())
}

func TestABagThatIsRecordedTwiceCountsOnce(t *testing.T) {
	const bag = "G123498654321-E0336V00"
	s := clinictest.New()
	s.Write(1, bag, "blood_receive", `{"group":"O+","product":"red_cells"}`)
	s.Write(1, "P", "register", `{"admit":true,"blood_group":"O+"}`)
	s.Offline(2)
	s.Write(1, "P "+bag, "transfusion", `{"volume_ml":300}`)
	s.Write(2, "P "+bag, "transfusion", `{"volume_ml":300}`)
	p, days := chartAndFluids(t, s)
	knownbug.Expect(t, "X17", days[0].In == 300 || len(p.Alerts) > 0, "a bag of 300 ml counts as %v ml, with no alert", days[0].In)
}

func TestBloodThatIsLostInTheatreCountsOnTheDayOfTheOperation(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"admit":true}`)
	start, end := s.Now.UnixMilli(), s.Now.Add(time.Hour).UnixMilli()
	s.Now = s.Now.Add(31 * time.Hour)
	s.Write(1, "P", "surgery", `{"procedure":"laparotomy","start":%d,"end":%d,"blood_loss_ml":1500}`, start, end)
	_, days := chartAndFluids(t, s)
	knownbug.Expect(t, "X18", len(days) == 2 && days[0].Out == 0 && days[1].Out == 1500, "the balances, the latest first, are %+v", days)
}
