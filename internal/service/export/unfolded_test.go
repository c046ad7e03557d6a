package export

import (
	"bytes"
	"testing"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/model/event"
)

// A faulty source panics in the fold of each chart whose key ends in BAD.
type faulty struct{ *clinictest.Story }

func (f faulty) HeldCharts() event.ChartReader {
	read := f.Story.HeldCharts()
	return func(entity event.Entity, thin event.Thinner) ([]event.Entry, error) {
		if bytes.HasSuffix([]byte(entity.Key), []byte("BAD")) {
			panic("a bug")
		}
		return read(entity, thin)
	}
}

func TestAChartWhoseFoldPanicsCostsAnExportOnlyItsOwnCertainty(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P-BEFORE", "register", `{"name":"Omar"}`)
	s.Write(1, "P-BAD", "register", `{"name":"Amina"}`)
	s.Write(1, "P-BAD", "allergy", `{"substance":"penicillin"}`)
	order := s.Write(1, "P-BAD", "order", `{"drug":"morphine","dose":"5 mg"}`)
	s.Write(1, "P-BAD", "dose", `{"drug":"morphine","dose":"5 mg","order":%q}`, order)
	s.Write(1, "P-AFTER", "register", `{"name":"Lena"}`)
	for _, name := range []string{"csv", "fhir", "patients"} {
		format, _ := ParseFormat(name)
		var out bytes.Buffer
		if err := format.Write(&out, faulty{s}, Standing{State: "whole", Complete: true}); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		for key, doubted := range map[string]bool{"P-BEFORE": false, "P-BAD": true, "P-AFTER": false} {
			found := false
			for line := range bytes.Lines(out.Bytes()) {
				if bytes.Contains(line, []byte(key)) {
					found = true
					if bytes.Contains(line, []byte("could not be worked out")) != doubted {
						t.Errorf("%s has %.300s", name, line)
					}
				}
			}
			if !found {
				t.Errorf("%s lacks %s", name, key)
			}
		}
		if name != "patients" && !bytes.Contains(out.Bytes(), []byte("penicillin")) {
			t.Errorf("%s lacks a record of that chart", name)
		}
		if name == "fhir" && bytes.Count(out.Bytes(), []byte(`"resourceType":"Patient"`)) != 3 {
			t.Errorf("a patient to whom resources refer is absent:\n%s", &out)
		}
	}
}
