package clinic_test

import (
	"testing"
	"time"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/service/english"
)

func TestEachRemedySettlesDetailsThatTwoServersTook(t *testing.T) {
	for _, c := range []struct{ first, second, alert, remedy, kind, body string }{
		{`{"complaint":"cough"}`, `{"complaint":"fever"}`, record.AlertOrder, "Details", "register", `{"complaint":"fever"}`},
		{`{"complaint":"cough"}`, `{"complaint":"fever"}`, record.AlertOrder, "Details", "register", `{"clear":["complaint"]}`},
		{`{"ward":"1"}`, `{"ward":"2"}`, record.AlertPlace, "move", "move", `{"ward":"2"}`},
	} {
		s := clinictest.New()
		s.Offline(2)
		s.Write(1, "P", "register", "%s", c.first)
		s.NewTerm()
		s.Now = s.Now.Add(-time.Hour)
		s.Write(2, "P", "register", "%s", c.second)
		alerts := patient(t, s, "P").Alerts
		equal(t, "raised", openKinds(alerts), []string{c.alert})
		mentions(t, "its remedy", []string{english.Of(alerts[0].Remedy)}, c.remedy)
		s.Now = s.Now.Add(2 * time.Hour)
		s.Write(3, "P", c.kind, "%s", c.body)
		equal(t, "after "+c.body, len(patient(t, s, "P").Alerts), 0)
	}
}
