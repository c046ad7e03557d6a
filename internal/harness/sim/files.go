package sim

import (
	"errors"
	"fmt"
	"slices"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/share"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/harness/sim/check"
	"lifeboat/internal/model/trust"
)

// A handoverFile is the history that a phone had when it saved one.
type handoverFile struct {
	key     trust.Key
	roster  []roster.Piece
	runs    []run.Run
	shares  []share.Share
	carried []stretch.Stretch
}

func (d *device) makeFile() *handoverFile {
	p := d.app.engine
	f := &handoverFile{key: p.Key(), roster: p.Roster().Beyond(nil)}
	for _, it := range p.RunStore().Items() {
		if r, err := p.RunStore().Read(it); err == nil {
			f.runs = append(f.runs, r)
		}
	}
	for _, it := range p.Shares().Items() {
		if s, err := p.Shares().Read(it); err == nil {
			f.shares = append(f.shares, s)
		}
	}
	for _, it := range p.Carried().Items() {
		if s, err := p.Carried().Read(it); err == nil {
			f.carried = append(f.carried, s)
		}
	}
	return f
}

// sendTo reports whether a server took the file.
func (f *handoverFile) sendTo(to *leader) bool {
	if _, err := to.core.ReceiveRoster(f.key, f.roster); err != nil {
		return false
	}
	for _, r := range f.runs {
		_, _ = to.core.ReceiveRun(r) // what it refuses shows in what it lacks
	}
	for _, s := range f.shares {
		_, _ = to.core.ReceiveShare(roster.IDOf(f.key), s)
	}
	to.core.ParkSymbols()
	f.sendCarried(to)
	return true
}

// sendCarried waits until the server has a term to stamp in, as a host does.
func (f *handoverFile) sendCarried(to *leader) {
	defer to.fed()
	for _, s := range f.carried {
		if errors.Is(to.core.ReceiveCarried(f.key, s, &server.ReceivedWrites{}), server.ErrNotStamping) {
			to.after(tickEvery, func() { f.sendCarried(to) })
			return
		}
	}
}

// saveFile is a story's step. A file is made from the disk, so it has nothing that is only in memory.
func (d *device) saveFile(line) {
	if d.joined != 0 && !d.disk.Dirty() {
		d.file = d.makeFile()
	}
}

// sendFile gives the chief the file that the phone last saved, or else a new one.
func (d *device) sendFile(l line) {
	if d.file == nil {
		d.saveFile(l)
	}
	f := d.file
	d.file = nil
	if chief := d.world.chief(); chief != nil && f != nil && f.sendTo(chief) {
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
	claim = check.Claim{Since: claim.Since, Void: claim.Void, UnderReview: claim.UnderReview}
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
		if d.app != nil {
			if !d.makeFile().sendTo(blank) {
				return fmt.Errorf("%w: a blank server that has the roster refuses the file of %s", check.ErrLost, d.name)
			}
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
