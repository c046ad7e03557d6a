package export_test

import (
	"testing"

	"lifeboat/internal/clinic/clinictest"
)

func TestACorrectedStopFollowsItsOrderThroughASplit(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{}`)
	order := s.Write(1, "P", "drug_order", `{"drug":"ceftriaxone","every_h":12}`)
	s.Write(1, "P", "correction", `{"target":%q}`, s.Write(1, "P", "drug_order", `{"stop":%q}`, order))
	s.Write(1, "P Q", "split", `{"records":[%q]}`, order)
	inCSV(t, s, "struck", "false", "false", "true", "false", "false")
	inCSV(t, s, "patient", "P", "Q", "Q", "Q", "P")
}

func TestASplitThatIsRestoredFromTheOtherSideIsNotStruck(t *testing.T) {
	s := clinictest.New()
	undo := s.Write(1, "P", "correction", `{"target":%q}`, s.Write(1, "P Q", "split", `{"into":"Q"}`))
	s.Write(1, "Q", "correction", `{"target":%q}`, undo)
	inCSV(t, s, "struck", "false", "false", "false")
}

func TestAWristbandKeepsItsSpellingWhenASplitTakesItsFirstRecord(t *testing.T) {
	s := clinictest.New()
	first := s.Write(1, "P-1", "note", `{}`)
	s.Write(1, "P-1", "note", `{}`)
	s.Write(1, "p1 Q", "split", `{"into":"Q","records":[%q]}`, first)
	inCSV(t, s, "patient", "Q", "P-1", "P-1")
}
