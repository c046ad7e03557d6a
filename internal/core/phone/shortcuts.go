package phone

import (
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/clock"
)

// Shortcuts spare work where one process runs many phones through days of history, as a drill does. They leave the
// same pages and slices on the disk in the end. A real phone takes none.
type Shortcuts struct {
	// Unfold stands in for run.Run.Unfold, so that phones can share the decoding of a page.
	Unfold func(run.Run) (*run.Unfolded, error)
	// AgedBefore is a time, in Unix seconds. Older pages will have passed MaxAge, so no slice of them is made.
	AgedBefore int64
	// Hasty sends writes uncompressed, and leaves what is deleted in the store's files.
	Hasty bool
}

// TakeShortcuts is for a harness, straight after Open. It is not in Config, so that no setting can turn one on.
func (p *Phone) TakeShortcuts(s Shortcuts) { p.shortcuts = s }

// PostponeSync has the phone wait a whole period, as if it had just synced. A drill uses it when it has stopped and
// started a phone for reasons of its own.
func (p *Phone) PostponeSync(now clock.Now) {
	p.schedule.last = now.Wall
	p.schedule.after = p.cfg.SyncPeriod
	p.schedule.runs = p.runStore.Len()
}

func (s Shortcuts) unfold(r run.Run) (*run.Unfolded, error) {
	if s.Unfold != nil {
		return s.Unfold(r)
	}
	return r.Unfold()
}

func (s Shortcuts) effort() codec.Effort {
	if s.Hasty {
		return codec.Quick
	}
	return codec.Best
}
