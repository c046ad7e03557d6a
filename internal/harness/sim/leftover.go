package sim

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/harness/sim/check"
	"lifeboat/internal/model/event"
)

// nothingLeftOver checks a site at rest for what a revocation can leave behind.
func (w *World) nothingLeftOver() error {
	chief, err := w.operate()
	if err != nil {
		return err
	}
	history, err := historyOf(chief.committed().Snapshot())
	if err != nil {
		return err
	}
	has := map[event.ID]bool{}
	for i := range history {
		has[history[i].ID] = true
	}
	if err := chief.countsOnlyWhatWaits(has); err != nil {
		return err
	}
	for _, e := range chief.core.ForReview() {
		has[e.ID] = true
	}
	for _, d := range w.living() {
		if m, _ := chief.core.Roster().Member(d.id); !m.Revoked || !d.app.engine.Status().Online {
			continue
		}
		for _, write := range d.app.engine.Outbox() {
			if write.State != event.Refused && !has[write.Event.ID] {
				return fmt.Errorf("%w: %s is revoked and connected, and its write %s is not held for review", check.ErrLost, d.name, write.Event.ID)
			}
		}
	}
	return nil
}

// countsOnlyWhatWaits checks that void positions are not counted as unsafe, nor excepted once their events are in the history.
func (l *leader) countsOnlyWhatWaits(inHistory map[event.ID]bool) error {
	w := l.world
	if len(w.stolen) == 0 || w.noCustody || w.hasForgottenTerm(l) {
		return nil // in the last two, an entry may never be safe
	}
	status := l.committed().Status()
	// A stamped write whose body is missing still waits, if its author has been lost or revoked before it could hand that over.
	mayWait := 0
	if slices.ContainsFunc(w.phones, func(d *device) bool {
		m, listed := l.core.Roster().Member(d.id)
		return d.app == nil || !listed || m.Revoked || w.forgetful[d.id]
	}) {
		mayWait = status.Missing
	}
	if status.Unsafe > mayWait {
		return fmt.Errorf("%w: every write is safe, and the status counts %d that are not", check.ErrWaited, status.Unsafe)
	}
	void := l.core.Roster().Void()
	for _, entries := range w.library.byValue {
		if slices.ContainsFunc(entries, func(e event.Entry) bool { return void.Has(e.Position) && !inHistory[e.ID] }) {
			return nil
		}
	}
	// A forgery may be all that is left to say which event a position had.
	forged := w.withheldByForgers(l.core.Roster()).Intersect(void).Minus(l.core.Roster().Salvaged())
	for _, d := range w.living() {
		if !d.disk.truth.Forges && d.app.engine.Status().Online {
			forged = forged.Minus(d.disk.truth.Indexed())
		}
	}
	for _, exception := range status.Except {
		if count, _, ok := strings.Cut(exception, " entries that a revoked server stamped"); ok && must(strconv.Atoi(count)) > forged.Len() {
			return fmt.Errorf("%w: the history has every void event, and excepts %s", check.ErrWaited, exception)
		}
	}
	return nil
}

// withheldByForgers is the positions of the runs that a revocation excludes, on phones that forge. One that is itself
// shut out has deleted its runs, and all that it could give of those was the forgery.
func (w *World) withheldByForgers(known *roster.Roster) (set event.Spans) {
	for _, d := range w.phones {
		if m, listed := known.Member(d.id); !listed || m.Revoked {
			set = set.Union(d.forged)
		}
	}
	for _, d := range w.living() {
		for _, it := range d.app.engine.RunStore().Withheld() {
			if d.disk.truth.Forges {
				set = set.Union(event.Spans{it.Span})
			}
		}
	}
	return set
}
