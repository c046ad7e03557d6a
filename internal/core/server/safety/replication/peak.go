package replication

import "time"

// Wi-Fi charges for each turn on the air, however little it carries. A write ordinarily takes three or four: the write,
// its receipt, the author's acknowledgement of that, and the word that it is safe. A few hundred writes a second then fill
// a channel. So at such a peak the keepers are sent copies more often, and each receipt waits to go with the word that its
// writes are safe. That takes two turns, and the receipt needs no index but its own. See journal/peak-load.md.
//
// A long rebuild does the same at any rate of writes, since the history has all the air that they leave.

const (
	peakCopyEvery    = 60 * time.Millisecond
	rebuildCopyEvery = 120 * time.Millisecond
	// A peak begins when so many batches are stamped within peakWindow, and ends when half as many are.
	peakBatches = 40
	peakWindow  = 250 * time.Millisecond
	// The air is crowded when keepers take this much longer than they can.
	crowdedAfter = 30 * time.Millisecond
)

// A peak notices when batches of writes come so often that their turns on the air must be shared.
type peak struct {
	since   time.Duration // when the present window began
	batches int           // in that window
	until   time.Duration
	// quickest is the least time that keepers have usually taken to confirm a batch in this peak. Their disks explain that much.
	quickest    time.Duration
	longRebuild bool
}

// SetLongRebuild says whether one is filling the channel.
func (r *Replicator) SetLongRebuild(on bool) { r.peak.longRebuild = on }

func (p *peak) on(now time.Duration) bool { return now < p.until }

// noteBatch takes one batch that has been stamped.
func (p *peak) noteBatch(now time.Duration) {
	if now-p.since > peakWindow {
		p.since = now
		p.batches = 0
	}
	p.batches++
	if !p.on(now) {
		p.quickest = keeperPatience
	}
	if p.batches >= peakBatches || p.on(now) && p.batches >= peakBatches/2 {
		p.until = now + 4*peakWindow
	}
}

// Crowded reports whether live writes are at a peak, and are queueing for the air. All that can wait should then do so.
func (r *Replicator) Crowded() bool {
	return r.peak.on(r.now()) && r.confirmations.median > r.peak.quickest+crowdedAfter
}
