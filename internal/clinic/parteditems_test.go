package clinic_test

import (
	"slices"
	"testing"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/record"
)

func TestASplitThatPartsSomethingFromWhatEndedItRaisesAnAlert(t *testing.T) {
	for _, c := range []struct{ kind, body, endKind, endBody string }{
		{"device", `{"device":"chest_drain"}`, "device", `{"device":"chest_drain","closes":%q}`},
		{"task", `{"task":"lab"}`, "lab_panel", `{"hb":"9 g/dL","request":%q}`},
		{"task", `{"task":"xray"}`, "xray_report", `{"report":"clear","request":%q}`},
	} {
		for _, together := range []bool{false, true} {
			s := clinictest.New()
			s.Write(1, "P", "register", `{"name":"Omar"}`)
			opener := s.Write(1, "P", c.kind, "%s", c.body)
			end := s.Write(1, "P", c.endKind, c.endBody, opener)
			if together {
				s.Write(1, "P Q", "split", `{"into":"Q","records":[%q,%q]}`, opener, end)
			} else {
				s.Write(1, "P Q", "split", `{"into":"Q","records":[%q]}`, opener)
			}
			parted := slices.ContainsFunc(patient(t, s, "Q").Alerts, func(a record.Alert) bool { return a.Kind == record.AlertParted })
			equal(t, c.endKind, parted, !together)
		}
	}
}
