package clinic_test

import (
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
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
	equal(t, "the order", []any{len(p.Due), p.Orders[0].DosesUnknown, openKinds(p.Alerts)}, []any{0, true, []string{"lost"}})
}

func TestACourseIsDoubtedOnlyWhileALostEntryMayBeItsLastDose(t *testing.T) {
	s := clinictest.New()
	order := s.Write(1, "P", "drug_order", `{"drug":"insulin","every_h":8}`)
	var lost, cleared event.Spans
	lose := func(key, kind string) {
		s.Write(1, key, kind, "")
		lost = lost.Extend(s.Entries[len(s.Entries)-1].Position.Span())
	}
	dose := func() { s.Write(1, "P", "drug_dose", `{"order":%q}`, order) }
	expect := func(what string, due int, alerts ...string) *clinic.Patient {
		at := site(s)
		at.WrittenOff = lost
		at.Cleared = func(event.Entity) event.Spans { return cleared }
		p, err := at.Patient("P")
		equal(t, what, []any{err, len(p.Due), openKinds(p.Alerts)}, []any{nil, due, alerts})
		return p
	}
	dose()
	lose("Q", "drug_dose")
	p := expect("nothing says whose it was", 0, "lost")
	s.Write(1, "P", "acknowledge", `{"alert":%q}`, p.Alerts[0].ID)
	expect("acknowledged", 0)
	dose()
	expect("a dose since", 1)
	lose("P", "note")
	expect("another loss", 0, "lost")
	cleared = lost
	expect("it is named, and was no dose", 1)
	lose("P", "drug_dose")
	cleared = lost
	expect("it is named, and was a dose", 0, "lost")
	s.Write(1, "P", "drug_order", `{"stop":%q}`, order)
	s.Write(1, "P", "drug_order", `{"drug":"insulin","every_h":8}`)
	expect("ordered afresh", 1)
}

func TestAnOlderDoseFromPaperDoesNotRuleOutALostOne(t *testing.T) {
	for before, due := range map[time.Duration]int{9 * time.Hour: 0, 5 * time.Hour: 0, time.Hour: 1} {
		s := clinictest.New()
		order := s.Write(1, "P", "drug_order", `{"drug":"insulin","every_h":8}`)
		s.Now = s.Now.Add(day)
		s.Write(1, "P", "drug_dose", "")
		s.Write(1, "P", "drug_dose", `{"order":%q,"at":%d}`, order, ago(s, before))
		at := site(s)
		at.WrittenOff = event.Spans{s.Entries[1].Position.Span()}
		p, err := at.Patient("P")
		equal(t, before.String(), []any{err, len(p.Due), len(p.Alerts)}, []any{nil, due, 1 - due})
	}
}

func TestAnOrderThatIsStampedLongAfterALossIsDoubtedOnlyIfItWasWrittenBefore(t *testing.T) {
	for _, away := range []bool{true, false} {
		s := clinictest.New()
		s.Write(1, "P", "register", `{"name":"Omar"}`)
		if away {
			s.Offline(1)
		}
		s.Write(2, "P", "drug_dose", "")
		s.Write(2, "Q", "note", `{}`)
		s.Write(1, "P", "drug_order", `{"drug":"insulin","every_h":8}`)
		s.Entries[3].Stamped += int64(day.Seconds())
		at := site(s)
		at.WrittenOff = event.Spans{s.Entries[1].Position.Span()}
		p, err := at.Patient("P")
		equal(t, "doubted", []any{err, p.Orders[0].DosesUnknown}, []any{nil, away})
	}
}

func TestAnOrderWhoseDoseIsMissingIsNotSaidToBeDueBeforeAWriteOff(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "drug_order", `{"drug":"insulin"}`)
	s.Write(1, "P", "drug_dose", "")
	s.Write(1, "Q", "drug_order", `{"drug":"insulin"}`)
	s.Write(1, "Q", "note", "")
	expect := func(what, key string, due int, alerts ...string) {
		p := patient(t, s, key)
		equal(t, what, []any{len(p.Due), p.Orders[0].DosesUnknown, openKinds(p.Alerts)}, []any{due, alerts != nil, alerts})
	}
	expect("its dose is missing", "P", 0, "lost")
	expect("only a note is", "Q", 1)
	s.Entries[1].Body = []byte(`{"drug":"morphine"}`)
	expect("it has come, and was of another drug", "P", 1)
}
