package cases

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// errDecoding says that the charts lack entries which the summaries have, and may be about to regain them. After a power
// cut the newest pages are decoded again, and that must not cost every summary.
var errDecoding = errors.New("the server is still decoding its history")

// noteChanges makes due every chart whose items may be out of date. It moves the follower's mark only if it succeeds.
func (f *follower) noteChanges(now *moment) error {
	changes := now.Since(f.Mark)
	basis := f.index.Release + " " + now.zoneRules
	if changes.Lost && now.decoding && f.Basis == basis {
		return errDecoding
	}
	var wasListed map[string]bool
	if changes.Lost || f.Basis != basis {
		wasListed = f.listed()
		f.forget()
		f.Basis = basis
		changes = now.Since(f.Mark)
	}
	lastChange := map[event.Entity]int{}
	visits := 0
	note := func(entity event.Entity) {
		// A follower that has folded nothing depends on no chart of another type.
		if record.TypeOf(entity) == f.entityType || len(f.Facts) > 0 {
			visits++
			lastChange[entity] = visits
		}
	}
	if err := changes.Charts(note); err != nil {
		return err
	}
	var lent []event.Entity
	if now.lender != f.Lender {
		lent = slices.Concat(f.Lent, now.lent)
	}
	for _, entity := range lent {
		note(entity)
	}
	changed := slices.SortedFunc(maps.Keys(lastChange), func(a, b event.Entity) int { return cmp.Compare(lastChange[a], lastChange[b]) })

	answers := map[fact]string{}
	for question, was := range f.Facts {
		if is := now.answer(question); is != was {
			answers[question] = is
		}
	}
	if err := f.noteDependants(changed, answers); err != nil {
		return err
	}
	// The backlog is folded from its end: first the charts that are known to have been in use, then those written on last.
	f.makeOwnDue(&f.Backlog, changed)
	if len(wasListed) > 0 {
		f.makeOwnDue(&f.Backlog, slices.DeleteFunc(changed, func(entity event.Entity) bool { return !wasListed[bandOf(entity)] }))
	}
	f.makeOwnDue(&f.Urgent, lent)
	maps.Copy(f.Facts, answers)
	f.Mark, f.Lent, f.Lender = changes.Mark, now.lent, now.lender
	f.dirty = f.dirty || len(changed)+len(answers) > 0
	return nil
}

// listed gives the bands of the patients who are stored as in care, or of the blood in stock. It reads only keys, since
// the rows may be another release's. It decides no more than an order of work, so damage only shortens it.
func (f *follower) listed() map[string]bool {
	stored := f.stored.Snapshot()
	defer stored.Close()
	bands := map[string]bool{}
	for prefix, rankBytes := range map[string]int{boardPrefix: 1, stockPrefix: 0} {
		_ = stored.Scan(prefix, func(key string, _ []byte) error {
			bands[bandOf(event.Entity{Type: f.entityType, Key: key[len(prefix)+rankBytes:]})] = true
			return nil
		})
	}
	return bands
}

func (f *follower) makeOwnDue(queue *[]event.Entity, entities []event.Entity) {
	for _, entity := range entities {
		if record.TypeOf(entity) == f.entityType {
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
			if f.bedside && len(one.Keys) > 0 {
				queue = &f.Urgent
			}
			f.makeDue(queue, one.Chains[0])
		}
		return nil
	})
}
