package sim

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"lifeboat/internal/core/server"
	"lifeboat/internal/harness/sim/check"
	"lifeboat/internal/model/event"
)

// This file has what a site must come to with no fault, room for everything, and nobody prompting it.

// atRest demands that retirements end, that phones which keep all have all, and that writes name what their authors hold.
func (w *World) atRest() (kept allKept, err error) {
	limit := patience + w.scrubRound()
	if err := w.waitFor(limit, w.retired); err != nil {
		return kept, err
	}
	if err := w.waitFor(limit, func() error { return w.keptAll(&kept) }); err != nil {
		return kept, err
	}
	return kept, w.probeSeen()
}

// retired checks that no phone is still retiring. One that names missing entries rightly waits until the operator has
// written those off. One with runs that a revocation excludes, or with copies that await review, waits until the operator
// has accepted their events.
func (w *World) retired() error {
	chief, err := w.operate()
	if err != nil || w.noCustody && w.choosy || w.hasForgottenTerm(chief) {
		return err // nothing makes such phones keep a copy, and none would take those entries
	}
	for _, d := range w.members(chief) {
		own := cmp.Or(d.app.engine.Status().Self.Line, d.id) // a copy does not retire with its original
		if m, _ := chief.core.Roster().Member(own); !m.Retiring {
			continue
		}
		if chief.committed().Status().State == server.Gaps {
			w.writeOffGaps(line{})
		}
		carries := func(e event.Event) bool { return d.app.engine.Carried().IDs().Has(e.ID) }
		if len(d.app.engine.RunStore().Withheld()) > 0 || slices.ContainsFunc(chief.core.ForReview(), carries) {
			w.acceptReview(line{})
		}
		return fmt.Errorf("%w: %s is still retiring", check.ErrWaited, d.name)
	}
	return nil
}

// allKept is a history, and the phones that are to keep all of it.
type allKept struct {
	history []event.Entry
	phones  []*device
}

// keptAll checks that each phone which is to keep everything has it on its disk.
func (w *World) keptAll(kept *allKept) error {
	chief, err := w.operate()
	if err != nil {
		return err
	}
	history, err := historyOf(chief.committed().Snapshot())
	if err != nil {
		return err
	}
	history = slices.DeleteFunc(history, func(e event.Entry) bool { return w.forgotten(e.Position.Term) })
	*kept = allKept{history: history}
	for _, d := range w.members(chief) {
		if d.cfg.KeepAll && d.cfg.MaxAge == 0 && d.cfg.Scope == nil && !d.disk.truth.Forges {
			w.reach(AllKept)
			kept.phones = append(kept.phones, d)
			err = errors.Join(err, d.disk.truth.HasAll(history))
		}
	}
	return err
}

// rebuildFromEach gives each phone that keeps everything a blank server that no other reaches, and demands the history.
func (w *World) rebuildFromEach(kept allKept) error {
	w.calm = nil
	for _, keeper := range kept.phones {
		if keeper.app == nil {
			continue
		}
		for _, m := range w.machines {
			m.stop(false)
		}
		for _, d := range w.living() {
			d.offline = 1
		}
		keeper.offline = 0
		blank := w.startBlank()
		err := w.waitFor(patience, func() error {
			rebuilt, err := historyOf(blank.leader.committed().Snapshot())
			if err != nil {
				return err
			}
			for _, e := range kept.history {
				if !slices.ContainsFunc(rebuilt, func(r event.Entry) bool { return r.ID == e.ID && bytes.Equal(r.Body, e.Body) }) {
					return fmt.Errorf("%w: %s is to keep everything, and a rebuild from it lacks %s", check.ErrLost, keeper.name, e.ID)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// probeSeen has each phone sync, and then write. The write must name all that the phone holds of its chart in this term.
// A keeper may hold scraps that its next sync has yet to join to the rest, so one that falls short has two more tries.
func (w *World) probeSeen() (err error) {
	chief := w.chief()
	probed := slices.DeleteFunc(w.members(chief), func(d *device) bool { return d.cfg.Scope != nil })
	for try := 0; try < 3 && len(probed) > 0; try++ {
		if err := w.awaitSyncs(probed); err != nil {
			return err
		}
		err = nil
		probed = slices.DeleteFunc(probed, func(d *device) bool {
			before := d.written
			d.write(w.compose(20))
			if d.written == before || len(d.disk.touched) > 0 { // the record has yet to hear what it has just dropped
				return true
			}
			short := d.disk.truth.NamesWhatItHolds(chief.term)
			err = errors.Join(err, short)
			return short == nil
		})
	}
	w.wait(w.work + w.fsync + tickEvery)
	return errors.Join(err, w.waitFor(patience, w.quiet))
}

// awaitSyncs has some phones sync, and demands that each comes to an end. A revoked phone is given no sync, and its
// revocation may reach the leader from another server during the wait.
func (w *World) awaitSyncs(phones []*device) error {
	asked := w.now
	for _, d := range phones {
		d.app.engine.Sync(w.clock(d.offset))
	}
	w.wait(2*w.syncPeriod + w.fsync)
	waiting := func(d *device) bool {
		if chief := w.chief(); chief != nil {
			if m, _ := chief.core.Roster().Member(d.id); m.Revoked {
				return false
			}
		}
		return d.app != nil && d.app.syncEnded <= asked
	}
	return w.waitFor(patience, func() error {
		if i := slices.IndexFunc(phones, waiting); i >= 0 {
			return fmt.Errorf("%w: %s does not finish a sync", check.ErrWaited, phones[i].name)
		}
		return nil
	})
}
