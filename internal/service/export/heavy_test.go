package export

import (
	"bytes"
	"strings"
	"testing"

	"lifeboat/internal/clinic/clinictest"
)

func TestOneHeavyChartCostsAnExportOnlyItsOwnCertainty(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P-1", "register", `{"name":"Before"}`)
	note := s.Write(1, "P-2", "note", `{"text":"Heavy"}`)
	for range chartWeight/2_000_000 + 2 {
		s.Write(1, "P-2", "correction", `{"target":%q,"scan":%q}`, note, strings.Repeat("x", 2_000_000))
	}
	s.Write(1, "P-3", "register", `{"name":"After"}`)
	for name, format := range map[string]Format{"csv": {write: writeCSV}, "fhir": {write: writeFHIR}} {
		var out bytes.Buffer
		if err := format.Write(&out, s, Standing{State: "whole", Complete: true}); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		for word, doubted := range map[string]bool{"Before": false, "Heavy": true, "After": false} {
			found := false
			for line := range bytes.Lines(out.Bytes()) {
				if bytes.Contains(line, []byte(word)) {
					found = true
					if bytes.Contains(line, []byte("too large")) != doubted {
						t.Errorf("%s has %.300s", name, line)
					}
				}
			}
			if !found {
				t.Errorf("%s lacks %s", name, word)
			}
		}
	}
}
