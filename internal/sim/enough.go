package sim

import (
	"slices"
	"time"

	"lifeboat/internal/sim/check"
	"lifeboat/internal/wire"
)

// This file holds each server to the number of phones that it says are enough.

// promiseCheckedEvery is in addition to the check after each step of a story.
const promiseCheckedEvery = 2 * time.Second

var (
	syncedKind     = wire.Encode(&wire.Synced{})[0]
	askSymbolsKind = wire.Encode(&wire.AskSymbols{})[0]
)

// syncs is what a phone's disk has been promised by servers.
type syncs struct {
	lastSync check.Sync
	obeyed   *leader     // the last server that welcomed it
	ending   *check.Sync // it has ended, and the disk has yet to be synced
}

// noteSynced notes the end of a phone's sync.
func (c *client) noteSynced(k *link, data []byte) {
	if data[0] != syncedKind {
		return
	}
	m := must(wire.Decode(data)).(*wire.Synced)
	if m.AsOf > 0 {
		asOf := time.Duration(m.AsOf-epoch*1000) * time.Millisecond
		c.disk.ending = &check.Sync{With: k.leader.disk.truth, AsOf: asOf}
	}
}

func (s *syncs) syncIsDurable() {
	if s.ending != nil {
		s.lastSync = *s.ending
		s.ending = nil
	}
}

// checkPromises leaves out the phones that a server cannot be blamed for: those that have lost something, and those
// that have since obeyed another server.
func (w *World) checkPromises() {
	if w.skewed {
		return // a sync's time is by the server's clock
	}
	for _, l := range w.leaders(false) {
		if l.paused > 0 || l.machine.stranger || l.core.Term() == 0 || w.stolen[l.machine.id.Cert.Key] {
			continue
		}
		stated := l.core.Exposure()
		l.fed()
		if stated.PhonesNeeded == 0 {
			continue
		}
		p := check.Promise{
			By: l.disk.truth, Needed: stated.PhonesNeeded, NeededForEssentials: stated.PhonesNeededForEssentials, Void: w.void(l.core.Roster()),
		}
		for _, d := range w.living() {
			if !slices.Contains(stated.CountedPhones, d.name) || d.disk.truth.Harmed() || w.copied[d.id] || d.disk.obeyed != l || d.disk.percent > 0 {
				continue
			}
			c := check.Counted{Disk: d.disk.truth}
			if !slices.Contains(stated.NeverFreshest, d.name) {
				c.Synced = d.disk.lastSync
			}
			if !stated.PromisedUntil.IsZero() {
				c.Synced.AsOf = min(c.Synced.AsOf, stated.PromisedUntil.Sub(time.Unix(epoch, 0)))
			}
			p.Phones = append(p.Phones, c)
		}
		owed, err := w.record.Kept(p)
		w.record.Fail(err)
		if owed > 0 && len(p.Phones) >= p.Needed && p.Needed > 1 {
			w.reach(PromiseChecked)
		}
	}
}
