package clinic_test

import (
	"strings"
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/service/english"
)

func TestGroupsAreReadAsLabelsWriteThem(t *testing.T) {
	for meant, forms := range map[string][]string{
		"A+":  {"A RhD positive", "A Rh(D) POS", "A Rh+", "A+ve", "A-POS", "a pos.", "Group A, Rh positive", "A1+", "A Rhesus positif", "Ａ＋"},
		"O-":  {"O-ve", "0-", "O–", "O −", "O Rh(D) NEGATIVE", "O RhD-negative", "O Rh-", "O-Rh neg", "O négatif"},
		"AB-": {"AB neg", "A1B-", "AB D-"},
		"B":   {"b", "blood group B"},
	} {
		for _, form := range forms {
			equal(t, form+" is "+meant, blood.IsGroup(form) && blood.SameGroup(form, meant), true)
		}
	}
	for _, form := range []string{"0", "A+/-", "O pos or A neg", "A possibly", "A Rh", "ABO", "A/B+", "II", "O-+", "Bombay"} {
		equal(t, form+" is understood", blood.IsGroup(form), false)
	}
}

func TestAGroupNeverPassesForCompatibleUnread(t *testing.T) {
	for _, c := range []struct{ unit, patient, want string }{
		{"A RhD positive", "0+", "Not compatible"},
		{"II Rh+", "O+", "(II Rh+) was not understood"},
		{"A+", "first", "(first) was not understood"},
		{"O Rh(D) NEG", "first", ""},
		{"A Rh+", "A+ve", ""},
	} {
		s := clinictest.New()
		s.Write(1, "P", "register", `{"blood_group":%q}`, c.patient)
		s.Write(1, "G1", "blood_receive", `{"group":%q}`, c.unit)
		said := english.Each(unit(t, s).CheckGiving(c.patient, 0).Texts())
		s.Write(1, "P G1", "transfusion", `{}`)
		p := patient(t, s, "P")
		for _, a := range p.Alerts {
			said = append(said, english.Of(a.Text))
		}
		if len(said) != 2*min(len(c.want), 1) || c.want != "" && strings.Count(strings.Join(said, ""), c.want) != 2 {
			t.Errorf("%s into %s: the warning and the alert are %q", c.unit, c.patient, said)
		}
		for group, r := range map[string]*record.Record{c.patient: p.Timeline[0], c.unit: unit(t, s).Timeline[0]} {
			equal(t, english.Of(clinic.Describe(r)), strings.Contains(english.Of(clinic.Describe(r)), "Not understood"), !blood.IsGroup(group))
		}
	}
}
