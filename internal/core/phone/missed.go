package phone

import (
	"time"

	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// This file is the phone's runs as package missed sees them.

const (
	// missedAtOnce is about how many bytes of small runs go in one answer. A page goes alone.
	missedAtOnce = 64 << 10
	// A hub that its server keeps told syncs this often, so that it has what others will have missed if that server dies.
	hubSyncPeriod = 8 * time.Second
)

func (m meshed) Lacks(positions event.Spans) event.Spans {
	if m.p.free(event.Span{}) < wire.MaxMessage {
		return nil
	}
	held := m.p.runStore.Holdings()
	lacked := positions.Minus(held.Whole).Minus(held.Sliced).Minus(m.p.runStore.Apart())
	return lacked.Minus(m.p.roster.Void()).Minus(m.p.roster.WrittenOff())
}

// RunsOf only names a large body, as a sync does.
func (m meshed) RunsOf(need event.Spans) (runs []run.Run) {
	need = need.Intersect(m.p.runStore.Holdings().Whole)
	tried := map[string]bool{}
	for bytes := 0; bytes < missedAtOnce; {
		it, ok := m.p.bestFor(need, run.Whole, tried)
		if !ok {
			break
		}
		tried[it.Key] = true
		need = need.Minus(event.Spans{it.Span})
		r, err := m.p.read(it)
		if err != nil || r.Encrypted() {
			continue
		}
		if it.IsLarge() {
			runs, bytes = append(runs, r.Only(run.Index)), bytes+bytesInSeal
		} else if it.Size+missedAtOnce < wire.MaxMessage*9/10 {
			runs, bytes = append(runs, r), bytes+it.Size
		}
	}
	return runs
}

// KeepRuns takes on no duty, and passes over any run that it cannot check.
func (m meshed) KeepRuns(runs []run.Run) {
	p := m.p
	for _, r := range runs {
		if r.Encrypted() || r.Verify(p.roster) != nil {
			continue
		}
		if it := runstore.ItemOf(r); !p.roster.Excludes(it.Signer, it.Span, it.Seal) {
			_, _ = p.keep(r, false) // it fails only for a run with no index
			p.reportSoon()
		}
	}
}
