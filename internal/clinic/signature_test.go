package clinic_test

import (
	"strings"
	"testing"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/service/english"
)

func TestAnAlertNamesWhoTypedADoseForAnother(t *testing.T) {
	for recorder, want := range map[string]string{"Bea": "by Amal (recorded by Bea) at", "Amal": "by Amal at", "": "by Amal at"} {
		s := clinictest.New()
		s.Write(1, "P", "register", `{"admit":true,"allergies":["morphine"]}`)
		s.Write(1, "P", "drug_dose", `{"drug":"morphine","by":"Amal","recorder":%q}`, recorder)
		if text := english.Of(patient(t, s, "P").Alerts[0].Text); !strings.Contains(text, want) {
			t.Errorf("%q lacks %q", text, want)
		}
	}
}
