package clinic_test

import (
	"testing"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/model/event"
)

// backdateLast makes a story's last record one that was written with no server, just before the record ahead of it,
// and then waited on its phone.
func backdateLast(s *clinictest.Story) {
	ahead, last := &s.Entries[len(s.Entries)-2], &s.Entries[len(s.Entries)-1]
	last.Time = ahead.Time - 1
	last.Fields = last.Fields.WithCircumstances(event.NoServer)
}

func TestAnOutsideSplitDoubtsWhatWasStillOnAPhone(t *testing.T) {
	s, girl := manAndGirl()
	s.Offline(2)
	s.Write(0, "P Q", "split", `{"records":[%q]}`, girl)
	s.Write(2, "P", "allergy", `{"substance":"penicillin"}`)
	backdateLast(s)
	equal(t, "the man", inDoubt(t, s, "P"), allergyInDoubt)
	equal(t, "the girl", inDoubt(t, s, "Q"), allergyInDoubt)
}

func TestAnOutsideSplitDoubtsAWristbandWhoseMergeWasStillOnAPhone(t *testing.T) {
	s, girl := manAndGirl()
	s.Write(2, "U", "register", `{"blood_group":"O-","allergies":"penicillin"}`)
	s.Offline(2)
	s.Write(0, "P Q", "split", `{"records":[%q]}`, girl)
	s.Write(2, "U P", "merge", `{"into":"P"}`)
	backdateLast(s)
	equal(t, "the man", inDoubt(t, s, "P"), allergyInDoubt)
	equal(t, "the girl", inDoubt(t, s, "Q"), allergyInDoubt)
}

func TestAnOutsideDischargeEndsNoCareByAMergeThatWasStillOnAPhone(t *testing.T) {
	s := admitted()
	s.Write(1, "U", "register", `{"ward":"1","admit":true}`)
	s.Offline(2)
	s.Write(0, "U", "discharge", `{"outcome":"home"}`)
	s.Write(2, "U P", "merge", `{"into":"P"}`)
	backdateLast(s)
	p := patient(t, s, "P")
	equal(t, "in care, orders due and alerts", []any{p.InCare(), len(p.Due), alertKinds(p)}, []any{true, 1, []string{"place"}})
}

func TestAnOutsideGuessReplacesNoAgeByAMergeThatWasStillOnAPhone(t *testing.T) {
	s := admitted()
	s.Write(1, "U", "register", `{"ward":"1","admit":true}`)
	s.Offline(2)
	s.Write(0, "U", "register", `{"age":50}`)
	s.Write(2, "U P", "merge", `{"into":"U"}`)
	backdateLast(s)
	equal(t, "age", patient(t, s, "P").Age, patient(t, admitted(), "P").Age)
}
