package clinic_test

import (
	"testing"
	"time"

	"lifeboat/internal/clinic/clinictest"
)

func TestAGroupWithoutItsRhDAgreesWithTheSameInFull(t *testing.T) {
	for _, c := range []struct {
		given []string
		shown string
	}{{[]string{"A", "A+"}, "A+"}, {[]string{"A+", "A"}, "A+"}, {[]string{"A", "B+"}, ""}, {[]string{"A+", "A-", "A"}, ""}, {[]string{"A", "AB"}, ""}} {
		s := clinictest.New()
		for _, group := range c.given {
			s.Write(1, "P", "register", `{"admit":true,"blood_group":%q}`, group)
			s.Write(1, "P", "discharge", `{"outcome":"home"}`)
		}
		p := patient(t, s, "P")
		equal(t, "the group", []any{c.given, p.BloodGroup, len(p.Alerts) > 0}, []any{c.given, c.shown, c.shown == ""})
	}
}

func TestAChangeOfGroupHidesNoOtherThatAReturnFromPaperGives(t *testing.T) {
	for _, c := range []struct {
		change, paper, shown string
		alerts               []string
	}{
		{`{"clear":["blood_group"]}`, "O-", "O-", nil},
		{`{"clear":["blood_group"]}`, "A+", "", nil}, // which is the one that was cleared
		{`{"blood_group":"B+"}`, "O-", "", []string{"group"}},
		{`{"blood_group":"B+"}`, "A+", "B+", nil},
	} {
		s := admitted()
		s.Write(1, "P", "discharge", `{"outcome":"home"}`)
		s.Now = s.Now.Add(day)
		s.Write(1, "P", "register", "%s", c.change)
		s.Write(1, "P", "register", `{"admit":true,"blood_group":%q,"at":%d}`, c.paper, ago(s, time.Hour))
		p := patient(t, s, "P")
		equal(t, c.change+c.paper, []any{p.BloodGroup, openKinds(p.Alerts)}, []any{c.shown, c.alerts})
		s.Write(1, "P", "register", `{"blood_group":"AB+"}`)
		equal(t, "once it is given under Details", patient(t, s, "P").BloodGroup, "AB+")
	}
}
