package clinic_test

import (
	"strings"
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/service/english"
)

func TestALineSaysWhatWasNotUnderstood(t *testing.T) {
	for _, c := range []struct{ kind, body, want string }{
		{"blood_receive", `{"expires":"01/03/2026"}`, "Received. Not understood: expires 01/03/2026"},
		{"blood_receive", `{"expires":null,"at":" "}`, "Received"},
		{"drug_order", `{"drug":"x","every_h":"q6h"}`, "Ordered: x. Not understood: every_h q6h"},
		{"drug_order", `{"drug":"x","every_h":"6"}`, "Ordered: x every 6 h"},
		{"drug_order", `{"drug":"x","every_h":0}`, "Ordered: x"},
		{"drug_order", `{"stop":"17"}`, "Order stopped. Not understood: stop 17"},
		{"drug_dose", `{"given":"no","order":17,"note":"asleep"}`, "Given. Not understood: given no, order 17. asleep"},
		{"drug_dose", `{"given":"false","dose":{"value":2}}`, `Not given. Not understood: dose {"value":2}`},
		{"vitals", `{"pulse":"weak","at":"2026-03-01 02:56"}`, "Vitals: pulse weak. Not understood: pulse weak, at 2026-03-01 02:56"},
		{"correction", `{"target":"the last"}`, "Correction. Not understood: target the last"},
		{"note", `{"at":"` + strings.Repeat("é", 99) + `"}`, "Note. Not understood: at " + strings.Repeat("é", 80) + "…"},
		{"shipment", `{"at":"the gate"}`, "Shipment"},
	} {
		s := clinictest.New()
		s.Write(1, "P", c.kind, "%s", c.body)
		equal(t, c.body, english.Of(clinic.Describe(record.NewRecord(&s.Entries[0]))), c.want)
	}
}

func TestAUnitThatCannotBeCheckedIsNotCalledFine(t *testing.T) {
	warnings := func(s *clinictest.Story) string {
		return strings.Join(english.Each(unit(t, s).CheckGiving("O-", s.Now.UnixMilli()).Texts()), " ")
	}
	for _, c := range []struct{ kind, body, want string }{
		{"blood_receive", `{"expires":"01/02/2026"}`, "expiry (01/02/2026) was not understood"},
		{"blood_receive", `{"expires":"2026-02-01T00:00"}`, "expiry"},
		{"blood_receive", `{"expires":{"date":"2026-02-01"}}`, "expiry"},
		{"blood_receive", `{"expires":1769904000000000}`, "expiry"}, // in microseconds
		{"blood_receive", `{"expires":0}`, "expiry"},
		{"blood_receive", `{"product":{"code":"E0701"}}`, "is not known"},
		{"blood_handover", `{"at":"yesterday"}`, "out of the cold store"},
	} {
		s := clinictest.New()
		s.Write(1, "G1", "blood_receive", `{"group":"O-","expires":"2030-01-01"}`)
		slip := s.Write(1, "G1", c.kind, "%s", c.body)
		if s.Write(1, "G1", "blood_receive", `{}`); !strings.Contains(warnings(s), c.want) {
			t.Errorf("%s draws %q, want %q", c.body, warnings(s), c.want)
		}
		s.Write(1, "G1", "correction", `{"target":%q}`, slip)
		equal(t, "warnings once "+c.body+" is corrected", warnings(s), "")
	}
	s := clinictest.New()
	s.Write(1, "G1", "blood_receive", `{"group":"O-","expires":"soon"}`)
	s.Write(1, "G1", "blood_receive", `{"expires":"2030-01-01"}`)
	equal(t, "warnings after a receipt that can be read", warnings(s), "")
}
