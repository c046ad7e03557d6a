package check

import (
	"math"
	"slices"
	"time"

	"lifeboat/internal/format/share"
)

// This file is promise 14: a write outlives the server and every hub if one ward's phones survive, and at stated odds if a
// random third do.

// worstOdds is the most that the chance may be of a random third of the phones lacking a write. 24 copies give it at a site
// of any size.
var worstOdds = math.Pow(2.0/3, 24)

// Outlives checks that the disks which a raid spares return every write that was made by some time.
func (r *Record) Outlives(raid string, spared []*Disk, by time.Duration) error {
	for _, w := range r.madeBy(by) {
		if len(holdersOf(w, spared)) == 0 && !r.outlives(w, spared, 0) {
			return finding(ErrLost, "%s would not outlive a raid that spares only %s", w, raid)
		}
	}
	return nil
}

// OutlivesMost checks each such write against a raid that spares a random third of the disks. A draw would seldom show a
// write that is thinly spread, so the odds are worked out from where it is.
func (r *Record) OutlivesMost(disks []*Disk, by time.Duration) error {
	spared := (len(disks) + 2) / 3
	poorestThird := trial{disks: disks, before: forever, largest: len(disks) - spared, symbols: share.Enough}
	for _, w := range r.madeBy(by) {
		holders := len(holdersOf(w, disks))
		if odds := oddsOfMissing(holders, spared, len(disks)); odds > worstOdds && !r.decodes(w, poorestThird) {
			return finding(ErrLost, "%s would not outlive a raid that spares a random third, at odds of %.2g: %d phones of %d have it",
				w, odds, holders, len(disks))
		}
	}
	return nil
}

// oddsOfMissing is the chance that a draw of some phones from all has none of the holders.
func oddsOfMissing(holders, drawn, all int) float64 {
	odds := 1.0
	for i := range drawn {
		odds *= float64(max(0, all-holders-i)) / float64(all-i)
	}
	return odds
}

// madeBy leaves out a write that a fault took from its author before it was called copied or safe.
func (r *Record) madeBy(by time.Duration) []*write {
	return slices.DeleteFunc(slices.Clone(r.order), func(w *write) bool {
		protected := w.carrying.copied || w.safe > 0
		return w.sent > by || !protected && (!w.queued || w.orphaned)
	})
}

// holdersOf is those of some disks that have a write's body, in a run, an outbox or a stretch.
func holdersOf(w *write, disks []*Disk) []*Disk {
	return slices.DeleteFunc(slices.Clone(disks), func(d *Disk) bool {
		_, carries := d.carriedSince[w]
		return !carries && d.copies[w] == nil
	})
}
