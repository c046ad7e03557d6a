package ledger

import (
	"time"

	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// A page that no phone holds whole comes in a slice from each of them. To write its file again for every slice would
// be as many times the work as there are phones. So the slices are gathered in memory, and it is written when they are in.
const (
	// The charts in a page fall no further behind its slices than this.
	gatherFor = 5 * time.Second
	// Each page that is being gathered takes about 10 MB. Any more have their decoded pages made for every slice.
	mostGathered = 14
)

// A gathering is the slices of one page that are not yet in its decoded page.
type gathering struct {
	assembly *run.Assembly // only the page's running job may touch it
	since    time.Duration
	slice    sliceState // as the last job left it
}

// ExpectSlices says whether more slices may be on their way. While none are, decoded pages take in each one at once.
func (l *Ledger) ExpectSlices(expected bool) {
	l.slicesExpected = expected
	l.endGatherings()
}

// endGatherings has decoded pages made of the slices that may wait no longer.
func (l *Ledger) endGatherings() {
	for _, page := range l.gathered {
		if w := l.undecoded[page]; !w.running && !l.mayGather(w) {
			l.schedule(page)
		}
	}
}

// mayGather reports whether a page's next job may leave its slices out of the decoded page.
func (l *Ledger) mayGather(w *work) bool {
	if w.gathering == nil {
		return l.slicesExpected && len(l.gathered) < mostGathered
	}
	return l.slicesExpected && l.now-w.gathering.since < gatherFor
}

// Lacking is, for the seal of the last slice decoded in a page, the chains that miss a body.
func (l *Ledger) Lacking(page event.Span) (seal uint64, chains []byte) {
	state := l.sliceState(page)
	return state.seal, state.lacking
}

// Shortage is the bodies that a page missed after its last slice. It is nil if none has been decoded since the start.
func (l *Ledger) Shortage(page event.Span) *run.Shortage { return l.sliceState(page).shortage }

func (l *Ledger) sliceState(page event.Span) sliceState {
	if w := l.undecoded[page]; w != nil && w.gathering != nil {
		return w.gathering.slice
	}
	if s := l.decodedPages[page]; s != nil {
		return s.slice
	}
	return sliceState{}
}

// assemble adds to the task's assembly the fresh slices that are under one seal, and leaves the other items.
func (t *task) assemble(st *runstore.Store) (others []runstore.Item) {
	for _, it := range t.fresh {
		if !it.Parts.Has(run.Sliced) || t.assembly != nil && t.assembly.Seal() != it.Seal {
			others = append(others, it)
		} else if err := t.addSlice(st, it); err != nil {
			t.faults = append(t.faults, faultOf(it, err))
		}
	}
	if t.assembly != nil {
		t.slice = sliceState{seal: t.assembly.Seal(), lacking: t.assembly.Lacking(), shortage: t.assembly.Shortage()}
	}
	return others
}

func (t *task) addSlice(st *runstore.Store, it runstore.Item) error {
	r, err := st.Read(it)
	if err != nil {
		return err
	}
	assembly := t.assembly
	if assembly == nil {
		assembly, err = r.Assemble(t.old.held)
		if err != nil {
			return err
		}
	}
	if err := assembly.Add(&r); err != nil {
		return err
	}
	t.assembly = assembly
	return nil
}
