package daily_test

import (
	"testing"

	"lifeboat/internal/clinic/clinictest"
)

func TestAProblemTicksTheReportOnceAndOnlyWhereItWasFound(t *testing.T) {
	const torso = `{"text":"haemothorax","report_items":["5 Major torso injury"]`
	s := clinictest.New()
	for _, key := range []string{"P-twice", "P-corrected", "P-resolved", "P-referred", "P-unticked"} {
		s.Write(1, key, "register", `{"age":30,"sex":"male","admit":true}`)
	}
	s.Write(1, "P-twice", "problem", torso+`}`)
	s.Write(1, "P-twice", "problem", torso+`}`)
	s.Write(1, "P-corrected", "correction", `{"target":"%s"}`, s.Write(1, "P-corrected", "problem", torso+`}`))
	s.Write(1, "P-resolved", "problem", `{"closes":"%s"}`, s.Write(1, "P-resolved", "problem", torso+`}`))
	s.Write(1, "P-referred", "problem", torso+`,"referred_record":"site:record"}`)
	s.Write(1, "P-unticked", "problem", torso+`}`)
	s.Write(1, "P-unticked", "register", `{"report_items_clear":["5"]}`)
	if counted := whoIsCounted(t, reportOf(s, "2026-03-01").Rows)["5"]; counted != "P-resolved:3 P-twice:3" {
		t.Errorf("the major torso injuries are %q", counted)
	}
}
