package sim

import (
	"slices"

	"lifeboat/internal/harness/sim/check"
)

// sendFile gives a server the history that a phone's handover file would have. It reports whether the server took it.
func (d *device) sendFile(to *leader) bool {
	p := d.app.engine
	if _, err := to.core.ReceiveRoster(p.Key(), p.Roster().Beyond(nil)); err != nil {
		return false
	}
	for _, it := range p.RunStore().Items() {
		if r, err := p.RunStore().Read(it); err == nil {
			_, _ = to.core.ReceiveRun(r) // what it refuses shows in what it lacks
		}
	}
	for _, it := range p.Shares().Items() {
		if s, err := p.Shares().Read(it); err == nil {
			_, _ = to.core.ReceiveShare(d.id, s)
		}
	}
	to.core.ParkSymbols()
	to.fed()
	return true
}

// sendFileToChief is a story's step. A file is made from the disk, so it waits for nothing that is only in memory.
func (d *device) sendFileToChief(line) {
	if chief := d.world.chief(); chief != nil && d.joined != 0 && !d.disk.Dirty() && d.sendFile(chief) {
		d.world.reach(FileReceived)
	}
}

// rebuildFromFiles gives a blank server that no phone reaches the file of each, and demands all that they hold.
func (w *World) rebuildFromFiles() error {
	chief := w.chief()
	senders := w.members(chief)
	if slices.ContainsFunc(w.living(), func(d *device) bool { return d.disk.truth.Forges }) {
		return nil
	}
	known := chief.core.Roster()
	claim := w.everything(known)
	claim = check.Claim{Since: claim.Since, Void: claim.Void}
	w.calm = nil
	for _, m := range w.machines {
		m.stop(false)
	}
	for _, d := range w.living() {
		d.offline++
	}
	blank := w.startBlank().leader
	if _, err := blank.core.ReceiveRoster(senders[0].app.engine.Key(), known.Beyond(nil)); err != nil {
		return err
	}
	w.dice.Shuffle(len(senders), func(i, j int) { senders[i], senders[j] = senders[j], senders[i] })
	for _, d := range senders {
		if d.app != nil && d.sendFile(blank) {
			claim.Disks = append(claim.Disks, d.disk.truth)
		}
		w.wait(w.upTo(4 * tickEvery))
	}
	return w.waitFor(patience, func() error {
		history, err := historyOf(blank.committed().Snapshot())
		if err != nil {
			return err
		}
		return w.record.Includes(history, claim)
	})
}
