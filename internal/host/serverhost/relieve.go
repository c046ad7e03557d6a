package serverhost

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lifeboat/internal/host/peer"
)

// A write is safe only after several of its server's syncs. So a spare relieves a leader whose disk crawls, if its own
// is much quicker. Only a disk that fails or hangs would make that leader fall silent.

const (
	// A disk crawls if each of its last few small syncs took this long. Large ones are slow on any disk.
	crawlAfter  = 400 * time.Millisecond
	syncsTimed  = 6
	smallSync   = 256 << 10
	timingLasts = time.Minute
	// The spare's slowest must be so many times quicker than the leader's quickest.
	quickerBy = 4
	// Phones may be unable to reach the spare, and then wait for the first server to take over again.
	relieveEvery = time.Hour
)

// syncTimes is how long a disk's last few small syncs took.
type syncTimes struct {
	mu   sync.Mutex
	took []time.Duration
	last time.Time
}

func (s *syncTimes) note(bytes int64, took time.Duration, now time.Time) {
	if bytes == 0 || bytes > smallSync {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.took, s.last = append(s.took[max(len(s.took)+1-syncsTimed, 0):], took), now
}

func (s *syncTimes) bounds(now time.Time) (quickest, slowest time.Duration, known bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.took) < syncsTimed || now.Sub(s.last) > timingLasts {
		return 0, 0, false
	}
	return slices.Min(s.took), slices.Max(s.took), true
}

// crawl is the least that each of them took, or zero if the disk does not crawl.
func (s *syncTimes) crawl(now time.Time) time.Duration {
	if quickest, _, _ := s.bounds(now); quickest >= crawlAfter {
		return quickest
	}
	return 0
}

// relief is when this server last took over from a slow one.
type relief struct{ began atomic.Pointer[time.Time] }

func (r *relief) within(d time.Duration, now time.Time) bool {
	began := r.began.Load()
	return began != nil && now.Sub(*began) < d
}

// begin reports whether a spare with some disk should take over from a leader now, and notes that it does.
func (r *relief) begin(leader peer.Standing, disk *syncTimes, now time.Time) bool {
	_, slowest, known := disk.bounds(now)
	due := leader.CrawlMS > 0 && known && quickerBy*slowest.Milliseconds() < leader.CrawlMS && !r.within(relieveEvery, now)
	if due {
		r.began.Store(&now)
	}
	return due
}

// leadersStanding must be called with the server to itself.
func (h *Host) leadersStanding(c *core) peer.Standing {
	standing, now := c.standing(), time.Now()
	standing.CrawlMS, standing.Relieves = h.store.syncs.crawl(now).Milliseconds(), h.relief.within(strandedFor, now)
	return standing
}
