package drill_test

import (
	"testing"

	"lifeboat/internal/harness/drill"
)

// The limit is half the freeze, so it finds a site that waits for its frozen phones, and not a busy machine.
func TestWritesBecomeSafeWhileOtherPhonesAreFrozen(t *testing.T) {
	t.Parallel()
	s := small(t, `"writes_per_s": 60, "run_s": 20, "phones": {"count": 12, "wards": 2},`,
		`{"at_s": 0, "do": "phone_frozen", "phones": "0-11/2", "for_s": 12}`)
	report := pass(t, drill.Options{Scenario: s})
	if report.FrozenSamples < 100 || report.FrozenSafeP99Ms > 6000 {
		t.Errorf("the others' writes waited for the frozen phones:\n%v", report)
	}
}
