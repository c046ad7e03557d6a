package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/harness/sim/check"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

// This file has the faults that wear copies away without destroying a disk, and the demand that copies are made again.

// readFaults is how a disk's reads fail. They leave its records intact, so they excuse no loss.
type readFaults struct {
	percent  int  // of the reads of runs and symbols
	faltered bool // the last read of another record failed
}

// Get implements store.Store. On a phone every second read of the other records fails too, which a boot must ride out.
func (d *disk) Get(key string) ([]byte, error) {
	switch {
	case d.percent == 0:
	case isHistory(key) || strings.HasPrefix(key, pileKeys) || strings.HasPrefix(key, carriedKeys):
		if d.world.dice.IntN(100) < d.percent {
			return nil, memstore.ErrIO
		}
	case d.truth.Enrolment != 0:
		d.faltered = !d.faltered
		if d.faltered {
			return nil, memstore.ErrIO
		}
	}
	return d.Store.Get(key)
}

func (d *disk) failReads(l line) {
	d.world.lasting(l, func(by int) { d.percent += by * l.number("percent", 100) })
}

func (m *machine) failReads(l line) {
	if m.disk != nil {
		m.disk.failReads(l)
		m.world.rottenFiles += len(m.fileCache.Corrupt(m.world.dice, l.number("cache", 0)))
	}
}

// cutBudget sets the budget to a percentage of what the phone's runs take now.
func (d *device) cutBudget(l line) {
	d.setBudget(max(1, d.disk.runBytes()*l.number("percent", 100)/100))
	d.app.engine.SetBudget(d.cfg.Budget)
}

// replaceStaff has each phone in turn give way to a new one, as when a team goes home. The operator writes off the
// next only when the status shows nothing short of copies, and gives up if that takes too long.
func (w *World) replaceStaff(line) {
	settled := func() error {
		chief := w.chief()
		if chief == nil || slices.ContainsFunc(w.living(), func(d *device) bool { return d.joined == 0 }) {
			return check.ErrWaited
		}
		if status := chief.committed().Status(); status.Unsafe > 0 || len(status.Unheard) > 0 {
			return check.ErrWaited
		}
		return nil
	}
	// The status can be held to its word only if nothing has taken copies that the server has not been told of.
	informed := !w.harmed && len(w.machines) == 1 && !slices.ContainsFunc(w.phones, func(d *device) bool { return d.disk.truth.Prunes })
	for _, d := range w.living() {
		w.join(len(w.phones))
		if w.waitFor(stampWithin, settled) != nil {
			return
		}
		if informed {
			w.record.Fail(w.checkCopies(w.chief()))
		}
		d.lose()
		d.writeOff(line{})
		w.wait(w.work + tickEvery)
	}
	w.reach(StaffReplaced)
}

// replenished checks that every safe write that the server holds is on three phones again, whatever became of its first three.
func (w *World) replenished() error {
	chief, err := w.operate()
	if err != nil {
		return err
	}
	if thin := chief.core.Thin().Entries; thin > 0 && !w.hasForgottenTerm(chief) && !w.noCustody {
		return fmt.Errorf("%w: the server has left %d entries on too few phones", check.ErrLost, thin)
	}
	return w.checkCopies(chief)
}

// hasForgottenTerm reports whether a server holds entries that no phone could check.
func (w *World) hasForgottenTerm(l *leader) bool {
	return slices.ContainsFunc(l.committed().Snapshot().Pages(), func(p ledger.Page) bool { return w.forgotten(p.Bounds.Term) })
}

// checkCopies goes by the phones' disks, whatever the server believes.
func (w *World) checkCopies(chief *leader) error {
	if w.noCustody {
		return nil
	}
	history, err := historyOf(chief.committed().Snapshot())
	if err != nil {
		return unlessStale(err)
	}
	history = slices.DeleteFunc(history, func(e event.Entry) bool { return w.forgotten(e.Position.Term) })
	var disks []*check.Disk
	for _, d := range w.members(chief) {
		disks = append(disks, d.disk.truth)
	}
	return w.record.Replenished(history, disks)
}

// scrubRound is the longest that a phone with damage may take to come upon it. It reads one run and one share at each sync.
func (w *World) scrubRound() (longest time.Duration) {
	for _, d := range w.living() {
		if len(d.disk.rotten)+len(d.disk.spoiled) > 0 || d.disk.truth.Forges {
			longest = max(longest, time.Duration(len(d.disk.held))*2*w.syncPeriod)
		}
	}
	return longest
}
