package stays_test

import (
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
)

func TestARequestAfterAMoveBackIsInTheStayThatTheMoveOpens(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"admit":true,"ward":"B"}`)
	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	s.Write(1, "P", "task", `{"task":"review","text":"of the last stay"}`)
	s.Now = s.Now.Add(8 * time.Hour)
	s.Write(1, "P", "move", `{"ward":"C"}`)
	request := s.Write(1, "P", "task", `{"task":"lab","tests":"crossmatch"}`)
	p, err := clinic.Site{Read: s.Read}.Patient("P")
	if err != nil {
		t.Fatal(err)
	}
	if open := p.Open.Recorded; !p.InCare() || len(open) != 1 || open[0].Record != request {
		t.Errorf("in care: %v, with the tasks %+v", p.InCare(), open)
	}
}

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
	if len(p.Open.Recorded) != 1 {
		t.Errorf("the open tasks are %+v", p.Open.Recorded)
	}
}
