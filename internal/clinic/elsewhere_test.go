package clinic_test

import (
	"fmt"
	"testing"

	"lifeboat/internal/model/event"
)

func TestAnArrivalInAnotherWardStandsUntilSomebodyHasSeenIt(t *testing.T) {
	for _, moved := range []bool{true, false} {
		for kind, body := range map[string]string{"move": `{"ward":"1","bed":"5"}`, "discharge": `{"outcome":"home"}`} {
			what := fmt.Sprint(kind, ", moved before: ", moved)
			s := admitted()
			if moved {
				s.Write(1, "P", "move", `{"ward":"1","bed":"4"}`)
			}
			s.Offline(1)
			s.Write(2, "P", "register", `{"admit":true,"ward":"2"}`)
			s.Write(1, "P", kind, "%s", body)
			p := patient(t, s, "P")
			equal(t, what, []any{p.InCare(), p.InWard("2"), alertKinds(p)}, []any{true, true, []string{"place"}})
			s.Write(2, "P", "move", `{"ward":"2"}`)
			p = patient(t, s, "P")
			equal(t, what+", settled", []any{careNow(p), len(p.Alerts)}, []any{firstStaysCare, 0})
		}
	}
}

func TestEachWardThatRegistersAPatientWhoHasMovedHasThem(t *testing.T) {
	s := admitted()
	s.Write(1, "P", "move", `{"ward":"1","bed":"4"}`)
	s.Write(2, "P", "register", `{"admit":true,"ward":"2"}`)
	s.Write(3, "P", "register", `{"admit":true,"ward":"3"}`)
	equal(t, "wards", patient(t, s, "P").Claimed, []string{"1", "2", "3"})
}

func TestAnArrivalInAnotherWardIsNotSeenForBeingOfAnEarlierTerm(t *testing.T) {
	s := admitted()
	s.Write(1, "P", "move", `{"ward":"1","bed":"4"}`)
	s.Write(2, "P", "register", `{"admit":true,"ward":"2"}`)
	arrival := s.Entries[len(s.Entries)-1].Position
	s.NewTerm()
	s.Write(1, "Q", "note", `{}`)
	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	seen := &s.Entries[len(s.Entries)-1].Seen
	seen.All = seen.All.Minus(event.Spans{arrival.Span()})
	p := patient(t, s, "P")
	equal(t, "in dispute", []any{p.InCare(), alertKinds(p)}, []any{true, []string{"place"}})
}
