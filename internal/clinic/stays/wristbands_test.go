package stays_test

import (
	"testing"
	"time"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/model/event"
)

func TestAMergeEndsNoOrderOfAWristbandThatIsStillInCare(t *testing.T) {
	s := tell("admit")
	s.Write(2, "T", "drug_order", `{"drug":"insulin","every_h":8}`)
	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	s.Write(2, "T", "register", `{"admit":true,"ward":"B"}`)
	s.Write(2, "T P", "merge", `{"into":"P"}`)
	if p := fold(t, s); len(p.ToSort) != 1 || p.Orders[0].Lapsed {
		t.Errorf("the chart reads %q, and its order is %+v", reading(p), p.Orders[0])
	}
}

func TestAMergeTakesNobodyOutOfToSort(t *testing.T) {
	if p := fold(t, tell("tag-admit tag-home days admit tag-red home merge")); len(p.ToSort) != 1 {
		t.Errorf("the chart reads %q", reading(p))
	}
}

func TestAMergeOfTwoDischargedWristbandsBringsNobodyBack(t *testing.T) {
	for _, story := range []string{"admit tag-admit tag-red tag-home home merge", "admit green tag-admit tag-red home tag-home merge"} {
		if p := fold(t, tell(story)); p.InCare() {
			t.Errorf("%q reads %q", story, reading(p))
		}
	}
}

func TestEachWardKeepsAWristbandThatMayBeOnTwoPeople(t *testing.T) {
	s := tell("")
	s.Write(1, "P", "register", `{"admit":true,"ward":"C","name":"Omar"}`)
	s.Write(1, "T P", "merge", `{"into":"P"}`)
	s.Write(1, "T", "register", `{"admit":true,"ward":"A","name":"Omar"}`)
	s.Write(2, "P", "register", `{"admit":true,"ward":"B","name":"Imani"}`)
	if p := fold(t, s); !p.InWard("A") || !p.InWard("B") {
		t.Errorf("the chart reads %q", reading(p))
	}
}

func TestADischargeEndsNoStayThatItsAuthorDidNotKnowOf(t *testing.T) {
	for name, write := range map[string]func(*clinictest.Story){
		"a return": func(s *clinictest.Story) {
			s.Write(3, "P", "discharge", `{"outcome":"home"}`)
			s.Write(3, "P", "register", `{"admit":true,"ward":"B"}`)
			s.Write(1, "P", "discharge", `{"outcome":"home"}`)
		},
		"a move, though it is written twice": func(s *clinictest.Story) {
			s.Write(3, "P", "move", `{"ward":"B"}`)
			s.Write(1, "P", "discharge", `{"outcome":"home"}`)
			s.Write(1, "P", "discharge", `{"outcome":"home"}`)
			s.Entries[3].Seen.All = s.Entries[3].Seen.All.Union(event.Spans{s.Entries[2].Position.Span()})
		},
		"an arrival just after its date": func(s *clinictest.Story) {
			s.Now = s.Now.Add(time.Hour)
			s.Write(3, "P", "register", `{"admit":true,"ward":"B"}`)
			s.Write(1, "P", "discharge", `{"outcome":"home","at":%d}`, s.Now.Add(-5*time.Minute).UnixMilli())
		},
	} {
		s := tell("admit apart")
		write(s)
		if p := fold(t, s); !p.InCare() || !p.InWard("B") {
			t.Errorf("after %s, the chart reads %q", name, reading(p))
		}
	}
}
