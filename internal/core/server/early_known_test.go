package server_test

import (
	"testing"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/harness/knownbug"
)

func TestALongStayComesEarlyThoughNoPhoneHasASnapshot(t *testing.T) {
	cfg := shortPaged
	cfg.Care = unlistedCare{}
	s := newSite(t, cfg, make([]phone.Config, 3)...)
	s.workLong()
	pages := s.rebuildUntil(func() bool {
		s.server.Hurry(longStay, true)
		chart := must(s.server.EarlyChart(longStay, nil)())
		return chart.Early != nil || !chart.Standing.Unsettled()
	})
	knownbug.Expect(t, "R14", pages <= longPages/2, "it waited for %d pages of %d", pages, longPages)
}
