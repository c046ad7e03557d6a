package sim

import (
	"bytes"
	"slices"
	"time"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/harness/sim/check"
)

// This file holds each server to the number of phones that it says are enough. A server can only go by what phones
// have reported, so a sync counts, and a deletion is held against it, from when the next report reaches it.

// promiseCheckedEvery is in addition to the check after each step of a story.
const promiseCheckedEvery = 2 * time.Second

// sweepWithin is how long a phone may run after its start, and still report a spoiled share as sound.
const sweepWithin = 10 * time.Second

var (
	reportKind     = wire.Encode(&wire.Report{})[0]
	syncedKind     = wire.Encode(&wire.Synced{})[0]
	chunkKind      = wire.Encode(&wire.Chunk{})[0]
	setClockKind   = wire.Encode(&wire.SetClock{})[0]
	askSymbolsKind = wire.Encode(&wire.AskSymbols{})[0]
)

// A standing is how a phone's disk stands, as far as the eighth promise goes.
type standing struct {
	lastSync  check.Sync
	deletions int     // of runs and shares, ever
	obeyed    *leader // the last server that welcomed it
	sweeping  bool    // it has spoiled shares, and may not have found them yet
}

// syncedIn is the Synced that a message from the server is or completes, or nil. With a checkpoint it comes in chunks.
func (k *link) syncedIn(data []byte) *wire.Synced {
	if data[0] != syncedKind && data[0] != chunkKind {
		return nil
	}
	m := must(wire.Decode(data))
	if chunk, ok := m.(*wire.Chunk); ok {
		if k.incoming == nil {
			k.incoming = map[uint32]*wire.Assembly{}
		}
		if chunk.From == 0 && bytes.HasPrefix(chunk.Data, []byte{syncedKind}) {
			k.incoming[chunk.Transfer] = &wire.Assembly{}
		}
		if assembly := k.incoming[chunk.Transfer]; assembly != nil {
			m, _ = assembly.Add(chunk) // a phone hangs up on one that does not fit
		}
	}
	synced, _ := m.(*wire.Synced)
	return synced
}

// noteSynced notes the end of a phone's sync. One that was lean does not count as its last.
func (c *client) noteSynced(k *link, data []byte) {
	m := k.syncedIn(data)
	if m != nil {
		c.syncEnded = c.world.now
	}
	if m == nil || m.Lean {
		return
	}
	w := c.world
	asOf := time.Duration(m.AsOf-epoch*1000) * time.Millisecond
	if w.skewed || w.outvoted {
		// Its date is by the site's time, so only its age is used. The server last read its clock up to a tick ago.
		asOf = 0
		age := k.leader.core.Time().Sub(time.UnixMilli(m.AsOf))
		if k.leader.paused == 0 && age >= 0 && age <= w.now-c.syncAsked {
			asOf = min(c.syncAsked, w.now-age-tickEvery)
		}
	}
	c.disk.standing.lastSync = check.Sync{With: k.leader.disk.truth, AsOf: asOf}
}

// noteReports keeps the disk's standing as it is when the phone makes each report. A phone that prunes just after it
// has made one sends another in the same batch, so only the last is taken to tell of that batch's deletions.
func (c *client) noteReports(messages [][]byte) {
	c.disk.standing.sweeping = len(c.disk.spoiled) > 0 && (c.ran < sweepWithin || c.hindered)
	earlier := c.disk.standing
	earlier.deletions, c.deletions = c.deletions, earlier.deletions
	reported := false
	for _, data := range messages {
		if data[0] == reportKind && c.link != nil {
			c.link.reports = append(c.link.reports, earlier)
			reported = true
			c.noteDuty(must(wire.Decode(data)).(*wire.Report))
		}
	}
	if reported {
		c.link.reports[len(c.link.reports)-1] = c.disk.standing
	}
}

// noteDuty ends the release of whatever a phone reports as its duty, since servers will count on it again. A phone
// whose records are damaged takes on all that it holds.
func (c *client) noteDuty(m *wire.Report) {
	if m.Inventory != nil {
		c.disk.truth.Released(m.Inventory.Duty, nil)
	}
	if m.Sync {
		c.syncAsked = c.world.now
	}
}

// noteHeard notes that a report has reached its server.
func (k *link) noteHeard(data []byte) {
	if data[0] == reportKind && len(k.reports) > 0 {
		k.client.disk.reported = k.reports[0]
		k.reports = k.reports[1:]
	}
}

func (w *World) checkPromises() {
	for _, l := range w.leaders(false) {
		if l.paused == 0 && !l.machine.stranger && l.core.Term() != 0 && !w.stolen[l.machine.id.Cert.Key] {
			w.record.Fail(l.checkPromise())
		}
	}
}

func (l *leader) checkPromise() error {
	w := l.world
	stated := l.committed().Exposure()
	l.fed()
	if stated.Large.Waiting > 0 {
		w.reach(CrowdedOut)
	}
	if stated.PhonesNeeded == 0 || !stated.PromisedUntil.IsZero() && (w.skewed || w.outvoted) {
		return nil // nothing is promised, or only up to a time that may be wrong
	}
	p := check.Promise{
		By: l.disk.truth, Needed: stated.PhonesNeeded, NeededForEssentials: stated.PhonesNeededForEssentials, Void: w.void(l.core.Roster()),
	}
	for _, d := range w.living() {
		if !slices.Contains(stated.CountedPhones, d.name) || !l.knowsAllOf(d) {
			continue
		}
		c := check.Counted{Disk: d.disk.truth}
		if !slices.Contains(stated.NeverFreshest, d.name) {
			c.Synced = d.disk.reported.lastSync
		}
		if !stated.PromisedUntil.IsZero() {
			c.Synced.AsOf = min(c.Synced.AsOf, stated.PromisedUntil.Sub(time.Unix(epoch, 0)))
		}
		p.Phones = append(p.Phones, c)
	}
	owed, err := w.record.Kept(p)
	if owed > 0 && len(p.Phones) >= p.Needed && p.Needed > 1 {
		w.reach(PromiseChecked)
	}
	return err
}

// knowsAllOf reports whether a phone has lost nothing, and obeyed no other server, since this one last had its report.
func (l *leader) knowsAllOf(d *device) bool {
	now := d.disk.standing
	reported := d.disk.reported
	return !d.disk.truth.Harmed() && !reported.sweeping && !l.world.copied[d.id] && now.obeyed == l && reported.obeyed == l && now.deletions == reported.deletions
}
