package clinic_test

import (
	"testing"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/model/event"
)

// manAndGirl are registered on one wristband. It gives the girl's registration.
func manAndGirl() (*clinictest.Story, event.ID) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"name":"Man","admit":true}`)
	return s, s.Write(2, "P", "register", `{"name":"Girl","admit":true}`)
}

func inDoubt(t *testing.T, s *clinictest.Story, key string) []any {
	p := patient(t, s, key)
	return []any{substances(p), p.BloodGroup, openKinds(p.Alerts)}
}

var allergyInDoubt = []any{[]string{"penicillin"}, "", []string{"unsorted"}}

func TestASplitDoubtsWhatItsAuthorHadNotSeen(t *testing.T) {
	s, girl := manAndGirl()
	s.Offline(3)
	allergy := s.Write(2, "P", "allergy", `{"substance":"penicillin"}`)
	splitOff(s, "P Q", girl)
	equal(t, "the man", inDoubt(t, s, "P"), allergyInDoubt)
	equal(t, "the girl", inDoubt(t, s, "Q"), allergyInDoubt)
	s.Write(1, "P Q", "split", `{"records":[%q]}`, allergy)
	equal(t, "the man, once sorted", inDoubt(t, s, "P"), []any{[]string(nil), "", []string(nil)})
}

func TestASplitDoubtsWhatAnUnawareMergeBroughtIn(t *testing.T) {
	for _, aware := range []bool{false, true} {
		s, girl := manAndGirl()
		s.Write(2, "U", "register", `{"blood_group":"O-","allergies":"penicillin"}`)
		if !aware {
			s.Offline(2)
		}
		splitOff(s, "P Q", girl)
		s.Write(2, "U P", "merge", `{"into":"P"}`)
		if !aware {
			equal(t, "the man", inDoubt(t, s, "P"), allergyInDoubt)
			equal(t, "the girl", inDoubt(t, s, "Q"), allergyInDoubt)
			splitOff(s, "P Q")
		}
		equal(t, "once it is known to be his", inDoubt(t, s, "P"), []any{[]string{"penicillin"}, "O-", []string(nil)})
	}
}

func TestUndoingASplitLosesNoStopAndNoAllergy(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"name":"Omar"}`)
	order := s.Write(1, "P", "drug_order", `{"drug":"amoxicillin","every_h":8}`)
	split := splitOff(s, "P Q", order)
	s.Write(2, "Q", "drug_order", `{"stop":%q}`, order)
	s.Write(2, "Q", "allergy", `{"substance":"penicillin"}`)
	s.Write(1, "P Q", "correction", `{"target":%q}`, split)
	equal(t, "doubts", inDoubt(t, s, "P"), allergyInDoubt)
	equal(t, "stopped", patient(t, s, "P").Orders[0].Stopped, true)
}

func TestASplitDoesNotDoubtTheOldReadingsThatItsPhoneHadLetGo(t *testing.T) {
	for seenFrom, want := range map[uint32][]string{4: nil, 5: {"unsorted"}} {
		s := clinictest.New()
		s.Write(1, "P", "register", `{"name":"Omar"}`)
		lina := s.Write(1, "P", "register", `{"name":"Lina"}`)
		s.Write(1, "P", "vitals", `{"pulse":80}`)
		s.Write(1, "P", "vitals", `{"pulse":90}`)
		s.Write(2, "P Q", "split", `{"into":"Q","records":[%q]}`, lina)
		term := s.Entries[0].Position.Term
		s.Entries[4].Seen.All = event.Spans{{Term: term, From: 1, To: 2}, {Term: term, From: seenFrom, To: 5}}
		equal(t, "alerts", alertKinds(patient(t, s, "Q")), want)
	}
}
