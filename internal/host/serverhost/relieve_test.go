package serverhost

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/host/peer"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/storage/store/diskstore"
)

func TestASpareRelievesALeaderWhoseDiskCrawls(t *testing.T) {
	t.Parallel()
	first, k := newSite(t)
	p := first.enrol()
	second := run(t, Config{Dir: t.TempDir(), Kit: k, Peers: []string{first.URL()}, Disk: diskstore.Options{NoSync: true}})
	eventually(t, "the phone knows the spare", func() (known bool) {
		p.Do(func(engine *phone.Phone, _ clock.Now) { known = slices.Contains(engine.Addresses(), second.URL()) })
		return known && second.Role().Spare
	})
	first.disk.slow.Store(int64(700 * time.Millisecond))
	writes := 0
	eventually(t, "the slow server yields", func() bool {
		if p.Status().Local == 0 {
			must(p.Write(dose))
			writes++
		}
		return first.Role().Spare
	})
	eventually(t, "the spare has every write", func() bool { return second.events() == writes })
}

func TestOnlyAMuchQuickerSpareRelievesALeaderAndSeldom(t *testing.T) {
	const ms = time.Millisecond
	now := time.Now()
	disk := func(bytes int64, took ...time.Duration) *syncTimes {
		times := &syncTimes{}
		for n := range syncsTimed {
			times.note(bytes, took[n%len(took)], now)
		}
		return times
	}
	for name, c := range map[string]struct {
		leader, spare *syncTimes
		want          bool
	}{
		"a crawling leader":           {disk(100, 700*ms), disk(100, 10*ms), true},
		"a slow card":                 {disk(100, 100*ms), disk(100, ms), false},
		"some slow syncs":             {disk(100, 700*ms, 700*ms, 5*ms), disk(100, ms), false},
		"a rebuild's large syncs":     {disk(8<<20, 700*ms), disk(100, ms), false},
		"a spare that is slow too":    {disk(100, 700*ms), disk(100, 10*ms, 300*ms), false},
		"a spare that has not synced": {disk(100, 700*ms), disk(0, ms), false},
	} {
		var r relief
		leader := peer.Standing{Leading: true, CrawlMS: c.leader.crawl(now).Milliseconds()}
		if r.begin(leader, c.spare, now) != c.want || r.begin(leader, c.spare, now.Add(timingLasts/2)) {
			t.Errorf("%s: the spare should take over once: %v", name, c.want)
		}
	}
}
