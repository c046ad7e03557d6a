package sim

import (
	"errors"
	"fmt"
	"slices"

	"lifeboat/internal/core/server"
	"lifeboat/internal/harness/sim/check"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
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

// finishClosing ends every fault, and demands that every phone erases itself.
func (w *World) finishClosing() error {
	w.endFaults()
	w.calm = nil // no write becomes safe any more
	err := w.awaitErasures()
	if errors.Is(err, check.ErrWaited) && w.replaceLostClosers() {
		err = w.awaitErasures()
	}
	return err
}

// replaceLostClosers is the step in docs/guide/closing.md for phones that have shares which only the server that first closed the
// mission may take: if that one is lost, revoke it and close again. It reports whether the step applied. It does not if any other
// phone is waiting too, since the revocation might end that wait by chance, and hide its cause.
func (w *World) replaceLostClosers() (applied bool) {
	chief := w.chief()
	if chief == nil {
		return false
	}
	known := chief.core.Roster()
	hasNoScraps := func(d *device) bool {
		coded := d.app.engine.Shares().Holdings().Spans().Minus(known.Archived()).Minus(known.Salvaged())
		return len(coded.Intersect(known.WrittenOff().Union(known.Void()))) == 0
	}
	if slices.ContainsFunc(w.unerased(chief), hasNoScraps) {
		return false
	}
	for _, act := range slices.Clone(known.Acts()) {
		closer, _ := known.ServerOf(act.Record.Term)
		if act.Change.Close == nil || known.ServerRevoked(closer) {
			continue
		}
		if w.isRunning(closer) {
			break
		}
		w.revokeServer(closer)
		applied = true
	}
	if applied {
		w.saveArchive(line{})
		w.closeMission(line{})
	}
	return applied
}

func (w *World) isRunning(key trust.Key) bool {
	return slices.ContainsFunc(w.machines, func(m *machine) bool { return m.running() && m.id.Cert.Key == key })
}

// unerased is the phones that have yet to erase themselves. A copy of a phone is not retired with its original.
func (w *World) unerased(chief *leader) []*device {
	return slices.DeleteFunc(w.members(chief), func(d *device) bool { return w.copied[d.id] })
}

// onlyRevokedPhonesWithNoRosterAreLeft reports whether a closing is over though no blank server can open a term to say so.
// A server needs some phone's roster for that, and a revoked phone is never expected to erase itself.
func (w *World) onlyRevokedPhonesWithNoRosterAreLeft() bool {
	return w.reached[MissionClosed] && !slices.ContainsFunc(w.living(), func(d *device) bool {
		member, _ := w.archive.checkedBy.core.Roster().Member(d.id)
		return !member.Revoked || len(d.app.engine.Roster().Vector()) > 0
	})
}

// awaitErasures has the operator go through the steps again until every phone has erased itself.
func (w *World) awaitErasures() error {
	return w.waitFor(2*patience, func() error {
		chief := w.chief()
		if len(w.living()) == 0 || chief == nil && w.onlyRevokedPhonesWithNoRosterAreLeft() {
			return nil
		}
		if chief == nil {
			w.replaceServer()
			return fmt.Errorf("%w: no server is stamping", check.ErrWaited)
		}
		left := w.unerased(chief)
		if len(left) == 0 {
			return nil
		}
		if hasGaps(chief.committed().Status()) {
			w.writeOffGaps(line{})
		}
		if len(chief.core.ForReview()) > 0 {
			w.acceptReview(line{})
		}
		if known := chief.core.Roster(); !known.Closed() || chief.core.Unarchived(known.Archived()) > 0 {
			w.saveArchive(line{})
			w.closeMission(line{})
		}
		chief.core.NoteScrapsSaved(chief.core.Scraps())
		return fmt.Errorf("%w: the mission is closed, and %s does not erase itself", check.ErrWaited, left[0].name)
	})
}
