package lists

import (
	"errors"
	"maps"
	"slices"
	"time"

	"lifeboat/internal/core/ledger"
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

// changesIn gives what has happened since the last round. It starts again from nothing if any chart may have changed.
func (t *storedTaker) changesIn(view *ledger.View, facts string, ward func(event.ID) string) ledger.Changes {
	changes := view.Since(t.progress.Mark)
	hasWardNow := func(phone event.PhoneID) bool { return ward(event.ID{Phone: phone}) != "" }
	if !changes.Lost && facts == t.progress.Facts && !slices.ContainsFunc(slices.Collect(maps.Keys(t.progress.Wardless)), hasWardNow) {
		return changes
	}
	t.dependents.Clear()
	t.progress = progress{Facts: facts, Wardless: map[event.PhoneID]bool{}}
	t.taker = census.NewTaker(t.care, t.dependents, nil)
	t.nextSaveAt = 0
	changes = view.Since(ledger.Mark{})
	changes.Lost = true
	return changes
}

// take makes the list of a view. The round may have the entries that were appended since the last, if nothing else has
// happened. After an error, the storedTaker must not be used again.
func (t *storedTaker) take(round census.Round, view *ledger.View, b Basis, secret trust.Secret) (*census.List, error) {
	if t.dependents == nil {
		t.open()
	}
	changes := t.changesIn(view, b.facts, round.Ward)
	round.Ward = t.watch(round.Ward)
	var errChanges error
	if changes.Lost || len(round.Appended) == 0 {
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
