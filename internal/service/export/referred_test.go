package export_test

import (
	"testing"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/model/event"
)

func TestAReferralThatTwoPhonesTookInIsStruckOnce(t *testing.T) {
	s := clinictest.New()
	for _, phone := range []event.PhoneID{1, 2} {
		s.Write(phone, "P", "drug_dose", `{"drug":"morphine","referred_record":"site:dose"}`)
		s.Write(phone, "P", "referral_received", `{"referred_record":"site:stay/arrival/1"}`)
	}
	inCSV(t, s, "struck", "false", "false", "true", "true")
}
