package cases

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// errDecoding says that the charts lack entries which the summaries have, and may be about to regain them. After a power
// cut the newest pages are decoded again, and that must not cost every summary.
var errDecoding = errors.New("the server is still decoding its history")

// noteChanges makes due every chart whose items may be out of date, and gives those whose own entries have changed. It moves
// the follower's mark only if it succeeds.
func (f *follower) noteChanges(now *moment) (changed []event.Entity, _ error) {
	changes := now.history.Since(f.Mark)
	basis := f.index.Release + " " + now.zoneRules + now.origin
	if changes.Lost && now.decoding && f.Basis == basis {
		return nil, errDecoding
	}
	if changes.Lost || f.Basis != basis {
		f.forget()
		f.Basis = basis
		changes = now.history.Since(f.Mark)
		f.makeOwnDue(&f.Backlog, now.named())
	}
	lastChange := map[event.Entity]int{}
	visits := 0
	var errWatched error
	watched := sync.OnceValue(func() (bands map[string]bool) {
		bands, errWatched = f.watchedBands()
		return bands
	})
	note := func(entity event.Entity) {
		if record.Folded(entity) || watched()[bandOf(entity)] {
			visits++
			lastChange[entity] = visits
		}
	}
	err := changes.Charts(note)
	var lent []event.Entity
	if now.lender != f.Lender {
		lent = slices.Concat(f.Lent, now.lent)
	}
	for _, entity := range lent {
		note(entity)
	}
	if err := cmp.Or(err, errWatched); err != nil {
		return nil, err
	}
	changed = slices.SortedFunc(maps.Keys(lastChange), func(a, b event.Entity) int { return cmp.Compare(lastChange[a], lastChange[b]) })

	answers := map[fact]string{}
	for question, was := range f.Facts {
		if is := now.answer(question); is != was {
			answers[question] = is
		}
	}
	if len(changed) > f.index.Pace.ShortBacklog || slices.ContainsFunc(slices.Collect(maps.Keys(answers)), fact.lasting) {
		f.current = nil // many old charts may be about to fall due, which would all count as current
	}
	if err := f.noteDependants(changed, answers); err != nil {
		return nil, err
	}
	f.makeOwnDue(&f.Backlog, changed) // which is folded from its end, where the charts are that were written on last
	f.makeOwnDue(&f.Urgent, lent)
	maps.Copy(f.Facts, answers)
	f.Mark, f.Lent, f.Lender = changes.Mark, now.lent, now.lender
	f.dirty = f.dirty || len(changed)+len(answers) > 0
	return changed, nil
}

// watchedBands is those that a family reads besides its own. No other chart of a type that is never folded is worth noting,
// and a history may have millions.
func (f *follower) watchedBands() (map[string]bool, error) {
	bands := map[string]bool{}
	stored := f.stored.Snapshot()
	defer stored.Close()
	err := scan(stored, watchPrefix, func(_ string, w *watch) error {
		for _, band := range w.Bands {
			bands[band] = true
		}
		return nil
	})
	return bands, err
}

func (f *follower) makeOwnDue(queue *[]event.Entity, entities []event.Entity) {
	for _, entity := range entities {
		if record.Folded(entity) {
			f.makeDue(queue, entity)
		}
	}
}

// noteDependants makes due the families that read a chart which has changed, or asked for a fact which has a new answer.
func (f *follower) noteDependants(changed []event.Entity, answers map[fact]string) error {
	if len(f.Facts) == 0 || len(changed)+len(answers) == 0 {
		return nil
	}
	bands := map[string]bool{}
	for _, entity := range changed {
		bands[bandOf(entity)] = true
	}
	answered := func(question fact) bool {
		_, differs := answers[question]
		return differs
	}
	stored := f.stored.Snapshot()
	defer stored.Close()
	err := scan(stored, watchPrefix, func(_ string, w *watch) error {
		if slices.ContainsFunc(w.Facts, answered) || slices.ContainsFunc(w.Bands, func(band string) bool { return bands[band] }) {
			f.makeDue(&f.Urgent, w.Chain)
		}
		return nil
	})
	if err != nil || !slices.ContainsFunc(slices.Collect(maps.Keys(answers)), fact.lasting) {
		return err
	}
	return scan(stored, familyPrefix, func(_ string, one *family) error {
		if slices.ContainsFunc(one.Facts, answered) {
			queue := &f.Backlog
			if slices.ContainsFunc(one.Keys, func(key string) bool { return strings.HasPrefix(key, inUsePrefix) }) {
				queue = &f.Urgent
			}
			f.makeDue(queue, one.Chains[0])
		}
		return nil
	})
}
