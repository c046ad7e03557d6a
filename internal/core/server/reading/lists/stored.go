package lists

import (
	"errors"
	"maps"
	"slices"
	"time"

	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/sorted"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store"
)

const (
	storedName = store.KeptPrefix + "in-use"
	// After a restart, the charts that were written on since the last save are judged again.
	saveEvery = time.Minute
	// mostUnsaved bounds the memory of a round that judges a whole history.
	mostUnsaved = 2 << 20
)

// A storedTaker is a census.Taker whose work outlives a restart, so that the first list need not read every chart that
// there has ever been. It is for one job at a time.
type storedTaker struct {
	care  census.Care
	files store.FileCache

	dependents *sorted.Map // nil until the first job opens it
	taker      *census.Taker
	progress   progress
	seeded     bool  // it has started again from a shortlist
	spillAt    int   // unsaved bytes
	nextSaveAt int64 // Unix milliseconds
}

// progress says how far the stored dependents have got.
type progress struct {
	Facts    string // see Basis.facts
	Mark     ledger.Mark
	InUse    []event.Entity
	Wardless map[event.PhoneID]bool // the authors whose wards were asked for, and were not known
}

func (t *storedTaker) open() {
	t.spillAt = mostUnsaved
	var note []byte
	t.dependents, note = sorted.Open(t.files, storedName)
	if pack.DecodeStored(note, &t.progress) != nil {
		t.progress = progress{}
	}
	t.taker = census.NewTaker(t.care, t.dependents, t.progress.InUse)
}

// hints are what a round is told besides the history.
type hints struct {
	shortlist *census.Shortlist // of a snapshot, or nil
	covers    event.Spans       // that snapshot's positions
	suggested []event.Entity
	afresh    bool // nothing that has been judged is to be trusted
}

// changesIn gives what has happened since the last round. It starts again from a snapshot's shortlist when one comes, and
// from nothing if entries have gone and there is none. New facts have only the charts in use and the newest judged again.
// If they bring another into use, a fold of the whole history suggests it.
func (t *storedTaker) changesIn(view *ledger.View, facts string, ward func(event.ID) string, h hints) (changes ledger.Changes, restarted bool) {
	changes = view.Since(t.progress.Mark)
	hasWardNow := func(phone event.PhoneID) bool { return ward(event.ID{Phone: phone}) != "" }
	var inUse []event.Entity
	switch {
	case changes.Lost || t.progress.Facts == "" || h.afresh || h.shortlist != nil && !t.seeded:
		t.seeded = h.shortlist != nil
		t.dependents.Clear()
		changes = view.Since(ledger.Mark{})
		if h.shortlist != nil {
			mark := changes.Mark
			changes = view.Without(h.covers).Since(ledger.Mark{})
			changes.Mark = mark
			inUse = slices.Clone(h.shortlist.Dormant)
			for _, line := range h.shortlist.InUse {
				inUse = append(inUse, line.Entity)
			}
		}
	case facts != t.progress.Facts || slices.ContainsFunc(slices.Collect(maps.Keys(t.progress.Wardless)), hasWardNow):
		inUse = append(t.taker.InUse(), newestCharts(view)...)
	default:
		return changes, false
	}
	t.progress = progress{Facts: facts, Wardless: map[event.PhoneID]bool{}}
	t.taker = census.NewTaker(t.care, t.dependents, inUse)
	t.nextSaveAt = 0
	return changes, true
}

// newestCharts is those of the last pages, about a day's at a busy site. A page that cannot be read is passed over.
func newestCharts(view *ledger.View) (charts []event.Entity) {
	const newestPages, mostCharts = 32, 1 << 19
	pages := view.Known().Pages()
	for _, page := range slices.Backward(pages[max(0, len(pages)-newestPages):]) {
		if len(charts) > mostCharts {
			break
		}
		entities, _ := view.ChartsIn(page)
		charts = append(charts, entities...)
	}
	return charts
}

// take makes the list of a view. The round may have the entries that were appended since the last, if nothing else has
// happened. After an error, the storedTaker must not be used again.
func (t *storedTaker) take(round census.Round, view *ledger.View, b Basis, h hints, secret trust.Secret) (*census.List, error) {
	if t.dependents == nil {
		t.open()
	}
	changes, restarted := t.changesIn(view, b.facts, round.Ward, h)
	round.Ward = t.watch(round.Ward)
	t.taker.Consider(h.suggested)
	var errChanges error
	if restarted || len(round.Appended) == 0 {
		round.Appended = nil
		round.Changed = func(yield func(event.Entity) bool) {
			more := true
			errChanges = changes.Charts(func(entity event.Entity) {
				if more = more && yield(entity); more && t.dependents.Unsaved() > t.spillAt {
					t.spill()
				}
			})
		}
	}
	list, err := t.taker.Take(round, secret)
	if errors.Is(err, sorted.ErrDamaged) {
		t.files.Delete(storedName) // so the next round starts from nothing
	}
	if err = errors.Join(err, errChanges); err != nil {
		return nil, err
	}
	t.progress.Mark = changes.Mark
	if b.asOf >= t.nextSaveAt {
		t.nextSaveAt = b.asOf + saveEvery.Milliseconds()
		t.progress.InUse = t.taker.InUse()
		_ = t.dependents.Save(pack.Encode(t.progress)) // on a full disk, the changes stay in memory
	}
	return list, nil
}

// spill saves the dependents in the middle of a round. It saves no progress, so a restart would begin again.
func (t *storedTaker) spill() {
	_ = t.dependents.Save(nil) // on a full disk, the changes stay in memory
	t.spillAt = t.dependents.Unsaved() + mostUnsaved
	t.nextSaveAt = 0
}

// watch notes the authors whose wards are not known, since records can come before their author's enrolment.
func (t *storedTaker) watch(wardOf func(event.ID) string) func(event.ID) string {
	return func(id event.ID) string {
		ward := wardOf(id)
		if ward == "" {
			t.progress.Wardless[id.Phone] = true
		}
		return ward
	}
}
