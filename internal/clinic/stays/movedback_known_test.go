package stays_test

import (
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/harness/knownbug"
)

func TestARequestAfterAMoveBackOutlastsALateRegistration(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"admit":true,"ward":"B"}`)
	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	s.Now = s.Now.Add(20 * time.Hour)
	s.Write(1, "P", "move", `{"ward":"C"}`)
	s.Write(1, "P", "task", `{"task":"lab","tests":"crossmatch"}`)
	s.Now = s.Now.Add(8 * time.Hour)
	s.Write(1, "P", "register", `{"admit":true,"ward":"C"}`)
	p, err := clinic.Site{Read: s.Read}.Patient("P")
	if err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "N4644", len(p.Open.Recorded) == 1, "the open tasks are %+v", p.Open.Recorded)
}
