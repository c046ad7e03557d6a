package sim

import (
	"fmt"
	"slices"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/harness/sim/check"
	"lifeboat/internal/model/event"
)

// An archive is one that a server has read back. Only that run of that server can close the mission with it.
type archive struct {
	checkedBy *leader
	positions event.Spans
	history   []event.Entry
}

// heldBy is the positions whose bodies a server has.
func heldBy(snapshot *server.Snapshot) (held event.Spans) {
	for _, page := range snapshot.Pages() {
		held = held.Union(page.Held)
	}
	return held
}

func (w *World) saveArchive(l line) {
	w.ending = true
	w.excusesNone = w.excusesNone || l.options["excuse"] == "none"
	w.asOperator(func(chief *leader) error {
		snapshot := chief.committed().Snapshot()
		if snapshot.Standing().Unsettled() {
			return server.ErrIncomplete
		}
		history, err := historyOf(snapshot)
		if err == nil {
			w.archive = &archive{checkedBy: chief, positions: heldBy(snapshot), history: history}
		}
		return err
	})
}

func (w *World) closeMission(line) {
	w.asOperator(func(chief *leader) error {
		a := w.archive
		if a == nil || a.checkedBy != chief {
			return nil
		}
		if err := chief.core.CloseMission(a.positions); err != nil {
			return err
		}
		w.reach(MissionClosed)
		w.archived = append(w.archived, a.history...)
		w.record.Archived(a.history)
		return nil
	})
}

// checkErasure follows a phone's erasure at a mission's close. The record has yet to hear of it, since the disk is not synced.
// Whatever faults the phone's records have been through, the archive must have them all.
func (c *client) checkErasure() {
	w := c.world
	known := c.engine.Roster()
	if !known.Closed() {
		return
	}
	w.reach(ErasedAtClose)
	claim := check.Claim{Disks: []*check.Disk{c.disk.truth}, Since: w.now, Void: w.void(known).Union(w.unprovable())}
	if err := w.record.Includes(w.archived, claim); err != nil {
		w.record.Fail(fmt.Errorf("%w; that is of the archive, and %s erases itself", err, c.name))
	}
}

func (d *device) withholdsForgery() bool {
	return slices.ContainsFunc(d.app.engine.RunStore().Withheld(), func(it runstore.Item) bool { return d.world.library.forged[it.Seal] })
}

// hasWhatNoArchiveCan is the limit in docs/closing.md. The phone has records of a term whose opening is lost, or the
// shares or the index of void ones, when all that the phones can give has been through the review.
func (d *device) hasWhatNoArchiveCan(chief *leader) bool {
	w := d.world
	known := chief.core.Roster()
	coded := d.app.engine.Shares().Holdings().Spans()
	held := d.app.engine.RunStore().Holdings().Whole.Union(coded).Minus(known.Archived())
	if slices.ContainsFunc(held, func(span event.Span) bool { return w.forgotten(span.Term) }) {
		return true
	}
	named := coded
	for _, it := range d.app.engine.RunStore().Withheld() {
		named = named.Union(event.Spans{it.Span})
	}
	if len(named.Intersect(known.Void()).Minus(known.Salvaged())) == 0 || len(chief.core.ForReview()) > 0 {
		return false
	}
	history, err := historyOf(chief.committed().Snapshot())
	return err == nil && chief.core.Unarchived(known.Archived()) == 0 && chief.reviewHasTheRest(history) == nil
}

// finishClosing ends every fault, and has the operator go through the steps again until every phone has erased itself.
func (w *World) finishClosing() error {
	w.endFaults()
	w.calm = nil // no write becomes safe any more
	return w.waitFor(2*patience, func() error {
		chief := w.chief()
		if len(w.living()) == 0 {
			return nil
		}
		if chief == nil {
			w.replaceServer()
			return fmt.Errorf("%w: no server is stamping", check.ErrWaited)
		}
		// A copy is not retired with its original. Nothing can show that a forger's excluded run has no record that the archive lacks.
		left := slices.DeleteFunc(w.members(chief), func(d *device) bool { return w.copied[d.id] || d.withholdsForgery() })
		left = slices.DeleteFunc(left, func(d *device) bool { return !w.excusesNone && d.hasWhatNoArchiveCan(chief) })
		if len(left) == 0 {
			return nil
		}
		if chief.committed().Status().State == server.Gaps {
			w.writeOffGaps(line{})
		}
		if len(chief.core.ForReview()) > 0 {
			w.acceptReview(line{})
		}
		if known := chief.core.Roster(); !known.Closed() || chief.core.Unarchived(known.Archived()) > 0 {
			w.saveArchive(line{})
			w.closeMission(line{})
		}
		return fmt.Errorf("%w: the mission is closed, and %s does not erase itself", check.ErrWaited, left[0].name)
	})
}
