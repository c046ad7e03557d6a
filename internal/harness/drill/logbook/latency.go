package logbook

import (
	"math"
	"slices"
)

// Waits is how long each of some writes waited, in seconds.
type Waits []float64

// P99Ms is the wait, in milliseconds, that 99 in 100 did not exceed. It is zero with no samples.
func (w Waits) P99Ms() float64 { return w.percentileMs(99) }

// P50Ms is the same for half of them.
func (w Waits) P50Ms() float64 { return w.percentileMs(50) }

func (w Waits) percentileMs(percent int) float64 {
	if len(w) == 0 {
		return 0
	}
	slices.Sort(w)
	return math.Round(w[(len(w)*percent+99)/100-1]*1e4) / 10
}

// SafeWaits times, from due to safe, the timed writes that were due from one time to another.
// One that was not safe by then counts with its wait so far. It leaves out the writes of any phone that is excepted.
func (b *Book) SafeWaits(from, to float64, excepted func(phone int) bool) (waits Waits) {
	b.Each(func(boot *Boot) {
		if excepted(boot.Phone) {
			return
		}
		for _, w := range boot.Writes {
			if w.Timed && from <= w.Due && w.Due < to {
				waits = append(waits, min(w.Safe, to)-w.Due)
			}
		}
	})
	return waits
}

// StampWaits times, from due to stamped, the timed writes that were due from a term's opening to a later time.
// It leaves out those that stood behind a write from before the opening. One that was never stamped waited until end.
func (b *Book) StampWaits(opened, to, end float64) (waits Waits) {
	b.Each(func(boot *Boot) {
		cleared := math.Inf(-1)
		for _, w := range boot.Writes {
			switch {
			case w.Due < opened:
				cleared = max(cleared, w.Stamped)
			case w.Timed && cleared <= w.Due && w.Due <= to:
				waits = append(waits, min(w.Stamped, end)-w.Due)
			}
		}
	})
	return waits
}

// CutOff notes that a line is being written on a phone which a fault, or its shift, keeps from the servers.
func (b *Book) CutOff(line int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.cutOff[int32(line)] = true
}

// EachBetween calls f for every write that was due from one time to another, unless its phone was cut off.
func (b *Book) EachBetween(from, to float64, f func(phone int, w Write)) {
	b.Each(func(boot *Boot) {
		for _, w := range boot.Writes[boot.firstDue(from):] {
			if w.Due > to {
				break
			}
			if !b.cutOff[w.Line] {
				f(boot.Phone, w)
			}
		}
	})
}

// AllWaits times every write that EachBetween gives, from due to stamped and to safe. One that never got there
// waited until end.
func (b *Book) AllWaits(from, to, end float64) (stamped, safe Waits) {
	b.EachBetween(from, to, func(_ int, w Write) {
		stamped = append(stamped, min(w.Stamped, end)-w.Due)
		safe = append(safe, min(w.Safe, end)-w.Due)
	})
	return stamped, safe
}

// Asleep notes that a line is being written on a phone which a fault, or its shift, keeps from waking.
func (b *Book) Asleep(line int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.asleep[int32(line)] = true
}

// Destroyed notes that a phone's disk is gone at time t, so that its writes wait no longer.
func (b *Book) Destroyed(phone int, t float64) {
	b.Judge.Lost(phone)
	b.Each(func(boot *Boot) {
		if boot.Phone == phone {
			boot.Ended = min(boot.Ended, t)
		}
	})
}

// CopiedWaits times, from due to copied, every write on an awake phone that was due from one time to another.
// One that was never copied waited until it was safe, until its phone was destroyed, or else until end.
func (b *Book) CopiedWaits(from, to, end float64) (waits Waits) {
	b.Each(func(boot *Boot) {
		for _, w := range boot.Writes {
			if from <= w.Due && w.Due < to && !b.asleep[w.Line] {
				waits = append(waits, min(w.Copied, w.Safe, boot.Ended, end)-w.Due)
			}
		}
	})
	return waits
}
