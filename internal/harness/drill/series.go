package drill

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"sync"

	"golang.org/x/sync/errgroup"

	"lifeboat/internal/harness/drill/scenario"
)

// A Series sums up drills on drawn schedules.
type Series struct {
	Drills      int `json:"drills"`
	Lost        int `json:"lost"`
	Duplicated  int `json:"duplicated"`
	Reordered   int `json:"reordered"`
	Altered     int `json:"altered"`
	FalseClaims int `json:"false_claims"`
	Written     int `json:"written"`
	Recovered   int `json:"recovered"`
	LostForGood int `json:"lost_for_good"`
	// Missed is the seeds that missed a promised time.
	Missed []uint64 `json:"missed"`
	// Failed is the seeds that broke a promise, or could not be judged.
	Failed []uint64 `json:"failed"`

	unwatched int // the drills that did not see care ready
}

// RunSeries runs the schedules of count seeds from the first, some at a time, and writes one line for each to log.
// Each one's results go to a folder of its own within options.Out.
func RunSeries(ctx context.Context, options Options, first uint64, count, atOnce int, log io.Writer) (*Series, error) {
	series := &Series{Failed: []uint64{}, Missed: []uint64{}}
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(atOnce)
	for seed := first; seed-first < uint64(count) && ctx.Err() == nil; seed++ {
		one := options
		one.Scenario = scenario.Draw(seed)
		one.Progress = nil
		if one.Out != "" {
			one.Out = filepath.Join(one.Out, fmt.Sprint("seed-", seed))
		}
		group.Go(func() error {
			report, err := Run(ctx, one)
			mu.Lock()
			defer mu.Unlock()
			if ctx.Err() != nil {
				return err
			}
			fmt.Fprintf(log, "seed %d: %s\n", seed, series.add(seed, report, err))
			return nil
		})
	}
	return series, group.Wait()
}

func (s *Series) add(seed uint64, r *Report, err error) (outcome string) {
	s.Drills++
	if err != nil || !r.OK() {
		s.Failed = append(s.Failed, seed)
	}
	if err != nil {
		return "NO VERDICT: " + err.Error()
	}
	if len(r.Missed) > 0 {
		s.Missed = append(s.Missed, seed)
	}
	if !r.sawCareReady() {
		s.unwatched++
	}
	s.LostForGood += r.LostForGood
	s.Lost += r.Lost
	s.Duplicated += r.Duplicated
	s.Reordered += r.Reordered
	s.Altered += r.Altered
	s.FalseClaims += r.FalseClaims
	s.Written += r.Written
	s.Recovered += r.Recovered
	return r.Summary()
}

// OK reports whether every drill was judged, and kept every promise.
func (s *Series) OK() bool { return len(s.Failed) == 0 }

// Flawless reports whether every drill was.
func (s *Series) Flawless() bool { return s.OK() && len(s.Missed) == 0 && s.LostForGood == 0 }

func (s *Series) String() string {
	if s.Flawless() && s.unwatched > 0 {
		return fmt.Sprintf("PASS: no promise was missed in %d drills, but in %d care was not watched until it was ready. %d written, %d recovered",
			s.Drills, s.unwatched, s.Written, s.Recovered)
	}
	if s.Flawless() {
		return fmt.Sprintf("PASS: every promise held in %d drills. %d written, %d recovered", s.Drills, s.Written, s.Recovered)
	}
	if s.OK() {
		return fmt.Sprintf("PASS, BUT %d records were LOST FOR GOOD, and %d of %d drills MISSED a promised time. %d written, %d recovered",
			s.LostForGood, len(s.Missed), s.Drills, s.Written, s.Recovered)
	}
	return fmt.Sprintf("FAIL: %d of %d drills, with the seeds %v", len(s.Failed), s.Drills, s.Failed)
}
