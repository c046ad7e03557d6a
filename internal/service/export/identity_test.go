package export_test

import (
	"encoding/csv"
	"io"
	"slices"
	"strings"
	"testing"
	_ "time/tzdata"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/clinictest"
)

// inFHIR wants the values at a path in every resource of a type.
func inFHIR(t *testing.T, s *clinictest.Story, resourceType, path, want string) {
	t.Helper()
	if got := gjson.Get(exportOf(t, s, "fhir"), `..#(resourceType=="`+resourceType+`")#.`+path).Raw; got != want {
		t.Errorf("%s.%s is %s, want %s", resourceType, path, got, want)
	}
}

// addressOf gives, in quotes, the reference to the resource that has a key.
func addressOf(t *testing.T, s *clinictest.Story, resourceType, key string) string {
	return `"` + resourceType + "/" + gjson.Get(exportOf(t, s, "fhir"), `..#(identifier.0.value=="`+key+`").id`).Str + `"`
}

func inCSV(t *testing.T, s *clinictest.Story, column string, want ...string) {
	t.Helper()
	rows, err := csv.NewReader(strings.NewReader(exportOf(t, s, "csv"))).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, row := range rows[1:] {
		got = append(got, row[slices.Index(rows[0], column)])
	}
	if !slices.Equal(got, want) {
		t.Errorf("column %s is %q, want %q", column, got, want)
	}
}

func TestExportsReadKeysAndKindsAsTheChartDoes(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P-1", "register", `{"Name":"Amina","Allergies":"latex"}`)
	s.Write(1, "p1", "Allergy", `{"substance":"morphine"}`)
	inFHIR(t, s, "AllergyIntolerance", "code.text", `["latex","morphine"]`)
	inFHIR(t, s, "Patient", "active", `[true,false]`)
	inFHIR(t, s, "Patient", "link.0.other.reference", `[`+addressOf(t, s, "Patient", "p1")+`,`+addressOf(t, s, "Patient", "P-1")+`]`)
	inCSV(t, s, "key", "P-1", "p1")
	inCSV(t, s, "patient", "P-1", "P-1")
}

func TestExportsFollowASplit(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"name":"Imani"}`)
	man := s.Write(1, "P", "register", `{"name":"Bashir","admit":true}`)
	order := s.Write(1, "P", "drug_order", `{"drug":"morphine","every_h":4}`)
	note := s.Write(1, "P", "note", `{}`)
	inFHIR(t, s, "Patient", "name.0.text", `["Imani or Bashir"]`)
	s.Write(1, "P", "drug_order", `{"stop":%q}`, order)
	s.Write(1, "P", "correction", `{"target":%q}`, note)
	s.Write(1, "P Q", "split", `{"records":[%q,%q,%q]}`, man, order, note)
	inFHIR(t, s, "Patient", "name.0.text", `["Imani","Bashir"]`)
	inFHIR(t, s, "MedicationRequest", "[subject.reference,status]", `[[`+addressOf(t, s, "Patient", "Q")+`,"stopped"]]`)
	inCSV(t, s, "struck", "false", "false", "false", "true", "false", "false", "false")
	inCSV(t, s, "patient", "P", "Q", "Q", "Q", "Q", "Q", "P")
}

func TestFHIRHasEachBagOnceAndOffersNoneThatIsUnfit(t *testing.T) {
	const bag = "G123498654321-E0336V00"
	s := clinictest.New()
	s.Write(1, "G1", "blood_receive", `{"expires":"2020-01-01"}`)
	s.Write(1, "G2", "blood_receive", `{"expires":"2999-01-01"}`)
	s.Write(1, bag, "blood_receive", `{}`)
	s.Write(1, "P G123498654321", "transfusion", `{}`)
	inFHIR(t, s, "BiologicallyDerivedProduct", "status", `["unavailable","available","unavailable"]`)
	inFHIR(t, s, "Procedure", "extension.0.valueReference.reference", `[`+addressOf(t, s, "BiologicallyDerivedProduct", bag)+`]`)
	inCSV(t, s, "unit", "G1", "G2", bag, bag)
}

func BenchmarkAThousandMergedKeys(b *testing.B) {
	s := clinictest.Merged(1000)
	for _, format := range []string{"csv", "fhir"} {
		b.Run(format, func(b *testing.B) {
			for b.Loop() {
				if err := write(b, io.Discard, format, s); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
