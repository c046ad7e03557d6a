package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/storage/store/memstore"
)

func TestAServerThatHasDecodedNothingGivesAChartInUseBeforeTheHistory(t *testing.T) {
	s := longMission(t)
	s.rebuildUntil(func() bool { return true })
	s.syncAll()
	s.fileCache = memstore.NewFileCache() // as a spare's is
	s.restart()
	s.connect(s.phones...)
	s.jobsInATick = 1
	for range 10 * longPages {
		s.run(20 * time.Millisecond)
		if chart := must(s.server.EarlyChart(longStay, nil)()); chart.Early != nil || !chart.Standing.Unsettled() {
			if pages := len(s.server.Snapshot().Pages()); allergies(chart) != longPages || pages > longPages/2 {
				t.Errorf("it was given with %d allergies, after %d pages", allergies(chart), pages)
			}
			s.run(10 * time.Second)
			s.expect(server.Whole, longPages*shortPage)
			return
		}
	}
	t.Error("it was never given")
}
