package daily_test

import (
	"testing"

	"lifeboat/internal/clinic/clinictest"
)

func TestAReferredPatientCountsOnlyOnceRegisteredHere(t *testing.T) {
	s := clinictest.New()
	stay := s.Write(1, "P", "register", `{"name":"Omar","age":30,"sex":"male","admit":true,"referred_record":"site:stay/arrival"}`)
	s.Write(1, "P", "discharge", `{"outcome":"transferred"}`)
	same(t, whoIsCounted(t, reportOf(s, "2026-03-01").Rows), map[string]string{})

	s.Write(1, "P", "register", `{"age":30,"stay":"%s"}`, stay)
	if counted := whoIsCounted(t, reportOf(s, "2026-03-01").Rows); len(counted) < 2 {
		t.Errorf("his arrival and outcome are counted as %v", counted)
	}
}
