package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/harness/sim/check"
	"lifeboat/internal/model/event"
)

// rebuildAgain has a blank server take the phones first and the other servers after, and demands the same answer.
func (w *World) rebuildAgain() error {
	w.outside = nil
	w.calm = nil
	first := w.chief()
	// The two must have the same entries. A server can show more than it can hand over, if it has damage that it has
	// not found yet or has lost a term's opening. A forger may give one server what it kept from the other.
	unequal := len(first.disk.rotten) > 0 || slices.ContainsFunc(w.living(), func(d *device) bool { return d.disk.truth.Forges }) ||
		slices.ContainsFunc(first.committed().Snapshot().Pages(), func(p ledger.Page) bool { return w.forgotten(p.Bounds.Term) })
	want, err := first.answer()
	if err != nil {
		return err
	}
	for _, m := range w.machines {
		m.side = 1
	}
	for _, d := range w.living() {
		if m, _ := first.core.Roster().Member(d.id); m.Revoked {
			d.side = 2 // any blank server that met it first would take its outbox
		}
		d.app.hangUp()
	}
	second := w.startBlank()
	opened := func() error {
		if second.leader.durableTerm == 0 {
			return fmt.Errorf("%w: the second server opens no term", check.ErrWaited)
		}
		return nil
	}
	if err := w.waitFor(patience, opened); err != nil {
		return err
	}
	w.wait(w.upTo(2 * time.Second))
	w.joinSides()
	w.calm = &calm{since: w.now}
	return w.waitFor(patience, func() error {
		if err := w.settled(); err != nil || unequal {
			return err
		}
		got, err := w.chief().answer()
		// A server that has heard only some phones may hold a record for review that others have in the history. Its wrapper
		// is a new entry. Every wrapper that the first server had must still be there.
		got.History = slices.DeleteFunc(got.History, func(e event.Entry) bool { return e.IsWrapper() && !want.Positions.Has(e.Position) })
		return errors.Join(err, check.Same(want, got))
	})
}

// offeredWithin is longer than any phone goes without a ping.
const offeredWithin = 30 * time.Second

// awaitAuthors gives living phones time to offer their saved writes that the history lacks. They do so from memory, once a
// ping has told them that the rebuild is over. A second server would otherwise be compared with a first that was not done.
func (w *World) awaitAuthors() error {
	history, err := historyOf(w.chief().committed().Snapshot())
	if err != nil || !slices.ContainsFunc(w.living(), func(d *device) bool { return d.disk.truth.SavedBeyond(history) }) {
		return err
	}
	w.wait(offeredWithin)
	return w.waitFor(patience, w.quiet)
}

// quiet is settled, and also waits out a stated limit: a blank server learns of a revocation only from a phone that has it.
func (w *World) quiet() error {
	if err := w.settled(); err != nil {
		return err
	}
	known := w.chief().core.Roster()
	revoked := len(known.Void()) > 0 || slices.ContainsFunc(known.Members(), func(m roster.Member) bool { return m.Revoked })
	for _, d := range w.living() {
		switch member, _ := known.Member(d.id); {
		case member.Revoked && w.now-max(w.healed, w.chief().opened) < reconnectWithin:
			return fmt.Errorf("%w: %s is not in the roll call, and may have history still to hand over", check.ErrWaited, d.name)
		case revoked && !member.Revoked && len(known.Beyond(d.app.engine.Roster().Vector())) > 0:
			return fmt.Errorf("%w: %s has not been told of a revocation", check.ErrStranger, d.name)
		}
	}
	return nil
}

func (l *leader) answer() (a check.Answer, err error) {
	snapshot := l.committed().Snapshot()
	a.History, err = historyOf(snapshot)
	if err != nil {
		return a, err
	}
	a.Fingerprints = []event.Hash{snapshot.Fingerprint()}
	for _, page := range snapshot.Pages() {
		a.Positions = a.Positions.Union(page.Known)
	}
	for n := range l.world.entities {
		for _, spelling := range l.world.spellingsOf(entity(n)) {
			chart, err := l.committed().Chart(spelling)()
			if err = errors.Join(err, check.ChartOf(a.History, spelling, chart.Entries)); err != nil {
				return a, err
			}
			a.Fingerprints = append(a.Fingerprints, chart.Fingerprint)
		}
	}
	return a, nil
}
