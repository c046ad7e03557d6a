package clinic_test

import (
	"testing"

	"lifeboat/internal/clinic/clinictest"
)

func TestWristbandsThatLookTheSameAlertEachOthersCharts(t *testing.T) {
	const latin, cyrillic = "M-2", "\u041c-2"
	s := clinictest.New()
	s.Write(1, latin, "register", `{"name":"Olena","admit":true}`)
	s.Write(0, cyrillic, "allergy", `{"substance":"penicillin"}`)
	equal(t, "allergies under the Cyrillic spelling", substances(patient(t, s, cyrillic)), []string{"penicillin"})
	s.Write(1, "M-3", "register", `{"admit":true}`)
	open := func(key string) int { return len(openKinds(patient(t, s, key).Alerts)) }
	equal(t, "alerts", []int{open(latin), open("m2"), open(cyrillic), open("M-3")}, []int{1, 1, 1, 0})

	s.Write(1, latin, "acknowledge", `{"alert":%q}`, patient(t, s, latin).Alerts[0].ID)
	equal(t, "once one is acknowledged", []int{open(latin), open(cyrillic)}, []int{0, 1})
	s.Write(1, cyrillic+" "+latin, "merge", `{"into":%q}`, latin)
	equal(t, "once they are merged", len(patient(t, s, cyrillic).Alerts), 0)
}

func TestWristbandsThatMixAlphabetsAlertEachOthersCharts(t *testing.T) {
	s := clinictest.New()
	spellings := []string{"MK-2", "\u041cK-2", "M\u041a-2", "\u041c\u041a-2"}
	for _, key := range spellings {
		s.Write(1, key, "register", `{"admit":true}`)
	}
	for _, key := range spellings {
		equal(t, "alerts on "+key, alertsOfKind(patient(t, s, key), "lookalike"), 3)
	}
}
