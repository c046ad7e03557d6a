package export_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/tidwall/gjson"
)

func TestFHIRGivesAPatientBeforeTheirFirstRecord(t *testing.T) {
	given, records := map[string]bool{}, 0
	for line := range bytes.Lines(exported(t, "fhir")) {
		resource := gjson.ParseBytes(line)
		given[resource.Get("resourceType").Str+"/"+resource.Get("id").Str] = true
		for _, field := range []string{"subject", "patient"} {
			if patient := resource.Get(field + ".reference").Str; strings.HasPrefix(patient, "Patient/") {
				records++
				if !given[patient] {
					t.Errorf("this comes before its patient: %s", line)
				}
			}
		}
	}
	if records == 0 {
		t.Error("no record names a patient")
	}
}
