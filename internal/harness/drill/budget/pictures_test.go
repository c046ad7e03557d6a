package budget

import (
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/harness/drill/drilltime"
	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/storage/kit"
)

// This is the scenario raid in small. Its channel, sync period and pages are scaled down with its history, so that syncs and
// the new shares of the first pictures begin while the rest are still coming.
func TestPicturesComeBackAtHalfTheAirsRateAfterARaid(t *testing.T) {
	sc, err := scenario.Load("../../../../bench/scenarios/raid.json")
	check(t, err)
	sc.Phones.Count, sc.Events, sc.HistoryHours, sc.Photos.PerDay, sc.Photos.KB = 90, 2000, 48, 60, 50
	sc.Channels[0].MbitS, sc.Sync.PeriodS, sc.Server.PageSize = 3, 30, 64
	past := prepare(t, sc)
	k, err := kit.Load(past.Kit())
	check(t, err)
	var before, after server.Status
	var needed time.Duration
	synctest.Test(t, func(t *testing.T) {
		s := open(t, sc, past)
		before = s.status(t)
		s.killServer()
		for n, p := range s.phones {
			p.SetAwake(n >= 6 && n%6 >= 4) // the hubs and four wards of six are gone
		}
		time.Sleep(10 * time.Second)
		s.startServer(t.Context(), t, "B", k)
		needed = drilltime.Seconds(float64(before.Pictures.Held) * sc.Photos.KB * 8 / 1000 / sc.Channels[0].MbitS)
		time.Sleep(2 * needed)
		after = s.status(t)
	})
	if before.Pictures.Held < 100 || after.Pictures.Held == 0 {
		t.Fatalf("the pictures were %+v, and are %+v", before.Pictures, after.Pictures)
	}
	knownbug.Expect(t, "N2100", after.Pictures.Held >= before.Pictures.Held,
		"the air needs %v for %d pictures, and %d are back after twice that", needed, before.Pictures.Held, after.Pictures.Held)
}

func (s *site) status(t *testing.T) (status server.Status) {
	check(t, s.server.Do(t.Context(), func(core *server.Server) { status = core.Status() }))
	return status
}
