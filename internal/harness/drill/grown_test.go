package drill_test

import (
	"testing"

	"lifeboat/internal/harness/drill"
)

func TestPhonesThatJoinAGrownHistoryRebuildAllOfIt(t *testing.T) {
	t.Parallel()
	s := small(t, `"played_hours": 2,`,
		destroyed, replaced)
	s.Events, s.HistoryHours = 8000, 80*24
	wantAll(t, pass(t, drill.Options{Scenario: s}), "whole")
}
