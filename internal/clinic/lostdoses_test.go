package clinic_test

import (
	"testing"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/model/event"
)

func TestAnOrderOfAWrittenOffPageIsNotSaidToBeDue(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"name":"Omar"}`)
	order := s.Write(1, "P", "drug_order", `{"drug":"insulin","every_h":8}`)
	s.Write(1, "P", "drug_order", `{"drug":"cefazolin","every_h":8}`)
	at := site(s)
	at.WrittenOff = event.Spans{s.Entries[1].Position.Span()}
	read := func() []any {
		p, err := at.Patient("P")
		equal(t, "error", err, nil)
		return []any{p.Orders[0].DosesUnknown, len(p.Due), openKinds(p.Alerts)}
	}
	equal(t, "with no dose", read(), []any{true, 1, []string{"lost"}})
	s.Write(1, "P", "drug_dose", `{"order":%q}`, order)
	equal(t, "with one", read(), []any{false, 2, []string(nil)})
}

func TestAnOrderWhoseDoseWasInALostPageIsNotSaidToBeDue(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"name":"Omar"}`)
	s.Write(1, "P", "drug_dose", `{"order":%q}`, s.Write(1, "P", "drug_order", `{"drug":"insulin"}`))
	lost := event.Spans{s.Entries[2].Position.Span()}
	s.Entries = s.Entries[:2]
	at := site(s)
	at.WrittenOff = lost
	p, err := at.Patient("P")
	equal(t, "error", err, nil)
	knownbug.Expect(t, "N236", len(p.Due) == 0, "%v is due", p.Due)
}
