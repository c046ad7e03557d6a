package clinic_test

import (
	"fmt"
	"strings"
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/service/english"
)

func itemsOf(t *testing.T, s *clinictest.Story, key string) string {
	var all []string
	for _, item := range record.History(patient(t, s, key).Timeline).Items() {
		all = append(all, fmt.Sprint(english.Of(item.Particulars(item.Descriptor())), map[bool]string{true: " ended"}[item.Closer != nil]))
	}
	return strings.Join(all, "; ")
}

func TestAnItemStandsUntilARecordOfItsKindEndsIt(t *testing.T) {
	s := clinictest.New()
	drain := s.Write(1, "P", "device", `{"device":"chest_drain","side":"left"}`)
	burn := s.Write(1, "P", "problem", `{"text":"Burn","region":"arm","side":"right"}`)
	s.Write(1, "P", "problem", `{"closes":"%s"}`, drain)
	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	equal(t, "after a discharge", itemsOf(t, s, "P"), "Burn, arm or hand (right); chest drain, left")

	out := s.Write(1, "P", "device", `{"device":"chest_drain","closes":"%s"}`, drain)
	equal(t, "once it is out", itemsOf(t, s, "P"), "Burn, arm or hand (right); chest drain, left ended")
	equal(t, "whether that brings the patient back", len(patient(t, s, "P").ToSort), 0)

	s.Write(1, "P", "correction", `{"target":"%s"}`, out)
	s.Write(1, "P Q", "split", `{"into":"Q","records":["%s"]}`, burn)
	equal(t, "after a correction and a split", itemsOf(t, s, "P")+" | "+itemsOf(t, s, "Q"), "chest drain, left | Burn, arm or hand (right)")
}

// Earlier releases stored these kinds as any other system's, and showed all their fields.
func TestWhatAnotherSystemCalledAProblemOrADeviceStillReadsWhole(t *testing.T) {
	for _, c := range []struct {
		kind, body, line string
		isItem           bool
	}{
		{"problem", `{"text":"Malaria","icd":"B50"}`, "Problem: Malaria, icd B50", true},
		{"problem", `{"resourceType":"Condition","text":{"div":"x"},"code":{"text":"Asthma"}}`, "Problem: Asthma", false},
		{"device", `{"serial":"A7","battery":40}`, "Device: serial A7, battery 40", false},
	} {
		r := record.Draft(c.kind, []byte(c.body))
		equal(t, c.body, []any{english.Of(clinic.Describe(r)), r.IsItem()}, []any{c.line, c.isItem})
	}
}
