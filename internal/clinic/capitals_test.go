package clinic_test

import (
	"encoding/json"
	"strings"
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
)

func TestTheSpellingOfFieldsNamesChangesNoSummary(t *testing.T) {
	summaries := func(s *clinictest.Story, keys []string) string {
		var all []clinic.Summary
		for _, key := range keys {
			sum, err := clinic.Site{Read: s.Read}.Summary(key)
			if err != nil {
				t.Fatal(err)
			}
			all = append(all, sum)
		}
		text, _ := json.Marshal(all)
		return string(text)
	}
	joined := func(name string) string { return strings.ReplaceAll(name, "_", "") }
	for seed := range uint64(300) {
		s, ward := clinictest.Draw(seed)
		s.Write(1, ward.Keys[0], "vitals", `{"spo2":80,"repeat_min":30}`)
		want := summaries(s, ward.Keys)
		for _, respell := range []func(string) string{joined, strings.ToUpper} {
			for i := range s.Entries {
				var fields map[string]json.RawMessage
				if json.Unmarshal(s.Entries[i].Body, &fields) != nil {
					continue // its body is lost
				}
				respelt := map[string]json.RawMessage{}
				for name, value := range fields {
					respelt[respell(name)] = value
				}
				s.Entries[i].Body, _ = json.Marshal(respelt)
			}
			if got := summaries(s, ward.Keys); got != want {
				t.Fatalf("seed %d:\n got %s\nwant %s", seed, got, want)
			}
		}
	}
}
