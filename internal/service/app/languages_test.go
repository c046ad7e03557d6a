package app

import (
	"fmt"
	"strings"
	"testing"
)

func TestAWristbandIsFoundFromEitherAlphabetsKeyboard(t *testing.T) {
	a := newOffline(t)
	for registered, typed := range map[string]string{"M-2": "м-2", "К-7": "K7"} {
		a.write(registered, "register", `"body":{}`)
		if found := ask[Found](a, "find", `"`+typed+`"`); !found.Exact || found.Matches[0].Key != registered {
			t.Errorf("%s finds %+v", typed, found)
		}
	}
}

func TestDrugsAndAllergiesInAnyLanguageStopTheForm(t *testing.T) {
	a := newOffline(t)
	for i, c := range []struct{ allergy, drug, want string }{
		{"بنسلين", "amoxicillin", "warning.allergic"},
		{"пеніцилін", "benzylpenicillin", "warning.allergic"},
		{"penicillin", "амоксицилін", "warning.allergic"},
		{"مورفين", "morfina", "warning.allergic"},
		{"مضاد حيوي", "amoxicillin", "warning.unrecognisedAllergy"},
		{"", "морфій", "warning.unknownDrug"},
		{"latex", "مورفين", ""},
	} {
		key := fmt.Sprint("P-", i)
		a.write(key, "register", fmt.Sprintf(`"body":{"allergies":%q}`, c.allergy))
		order := fmt.Sprintf(`{"write":{"type":"patient","key":%q,"kind":"drug_order","body":{"drug":%q}}}`, key, c.drug)
		got := asJSON(a.warnings(order))
		if !strings.Contains(got, c.want) || c.want == "" && got != "[]" {
			t.Errorf("%s with an allergy to %q: got %s", c.drug, c.allergy, got)
		}
	}
}
