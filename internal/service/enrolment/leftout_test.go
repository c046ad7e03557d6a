package enrolment_test

import (
	"fmt"
	"strings"
	"testing"

	"lifeboat/internal/service/enrolment"
)

func TestNothingInAListOfPhonesIsMisreadInSilence(t *testing.T) {
	for text, want := range map[string]string{
		"سامي، الجراحة\n":                     "Name:سامي Ward:الجراحة",
		"سامي، أ\nهدى، ب\nAda, A\n":           "Name:Ada Ward:A",
		"Nombre completo,Servicio\nAda,A\n":   "Phones:[{Line:2 Name:Ada Ward:A Role: Problem:}] Notes:[]",
		"Name,Ward\nAda,A\nTotal,1\n":         "is a total",
		"Name,Ward\nBo,#N/A\n":                "formula that failed",
		"Ada,A\nBo,B\nCy;C\n":                 "not divided as the others",
		"Name,Ward,Role\nAda,A,Holder\n":      "Role:holder",
		"Name,Ward,Role\nAda,A,Driver\n":      `Line 2: "Driver" is not carer`,
		"Name,Ward,Nom,Service\nAda,A,Bo,B\n": "does a second one begin at column 3",
		"Name,Ward,Person,Tent\nAda,A,Bo,B\n": `left out: 3, "Person"; 4, "Tent"`,
	} {
		list, err := enrolment.Read([]byte(text), nil)
		if got := fmt.Sprintf("%+v %v", list, err); !strings.Contains(got, want) {
			t.Errorf("%q gives %s, without %q", text, got, want)
		}
	}
}
