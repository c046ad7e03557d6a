package clinic_test

import (
	"strings"
	"testing"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/identity"
)

func TestAnArabicNameIsTheSameJoinedOrApart(t *testing.T) {
	for names, same := range map[[2]string]bool{
		{"عبد الله حسن", "عبدالله حسن"}:   true,
		{"أبو بكر", "ابوبكر"}:             true,
		{"نور الدين", "نورالدين علي"}:     true,
		{"Abd el Rahman", "Abdelrahman"}:  true,
		{"عبد الله حسن", "عبدالرحمن حسن"}: false,
		{"Maria Lin", "Ali"}:              false,
	} {
		s := clinictest.New()
		s.Offline(2)
		s.Write(1, "P", "register", `{"name":%q,"age":"40","admit":true}`, names[0])
		s.Write(2, "P", "register", `{"name":%q,"age":"40","admit":true}`, names[1])
		found := strings.Contains(identity.SearchText(nil, names[0], ""), identity.SearchWords(names[1])[0])
		equal(t, names[1]+": found, and one person", []bool{found, alertsOfKind(patient(t, s, "P"), "identity") == 0}, []bool{same, same})
	}
}
