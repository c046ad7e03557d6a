package flowsheet_test

import (
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/flowsheet"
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
	for _, c := range []struct {
		again   string
		unaware bool
		ml      float64
		alerts  int
	}{
		{`{"volume_ml":300}`, true, 300, 1},
		{`{"volume_ml":120,"reaction":"rigors"}`, false, 120, 0},
		{`{"reaction":"rigors"}`, false, 300, 0},
		{`{"volume_ml":50}`, false, 350, 1},
	} {
		s := clinictest.New()
		s.Write(1, bag, "blood_receive", `{"group":"O+","product":"red_cells"}`)
		s.Write(1, "P", "register", `{"admit":true,"blood_group":"O+"}`)
		if c.unaware {
			s.Offline(2)
		}
		s.Write(1, "P "+bag, "transfusion", `{"volume_ml":300}`)
		s.Write(2, "P "+bag, "transfusion", "%s", c.again)
		if p, days := chartAndFluids(t, s); days[0].In != c.ml || days[0].Unmeasured != 0 || len(p.Alerts) != c.alerts {
			t.Errorf("%+v gives %+v, with %d alerts", c, days[0], len(p.Alerts))
		}
	}
}

func TestBloodThatIsLostInTheatreCountsOnTheDayOfTheOperation(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"admit":true}`)
	start, end := s.Now.UnixMilli(), s.Now.Add(time.Hour).UnixMilli()
	s.Now = s.Now.Add(31 * time.Hour)
	s.Write(1, "P", "surgery", `{"procedure":"laparotomy","start":%d,"end":%d,"blood_loss_ml":1500}`, start, end)
	_, days := chartAndFluids(t, s)
	if len(days) != 2 || days[0].Out != 0 || days[1].Out != 1500 {
		t.Errorf("the balances, the latest first, are %+v", days)
	}
}

func TestAReactionToASecondPartLeavesTheFirstCounted(t *testing.T) {
	const bag = "G123498654321-E0336V00"
	s := clinictest.New()
	s.Write(1, bag, "blood_receive", `{"group":"O+","product":"red_cells"}`)
	s.Write(1, "P", "register", `{"admit":true,"blood_group":"O+"}`)
	s.Write(1, "P "+bag, "transfusion", `{"volume_ml":150}`)
	s.Now = s.Now.Add(2 * time.Hour)
	s.Write(1, "P "+bag, "transfusion", `{"volume_ml":20,"reaction":"rash"}`)
	if p, days := chartAndFluids(t, s); days[0].In != 170 || len(p.Alerts) != 1 {
		t.Errorf("the balance is %+v, with %d alerts", days[0], len(p.Alerts))
	}
}
