package sim

import "lifeboat/internal/harness/sim/check"

// Coverage is the fewest phones that any safe write is on, and the largest share of the writes that one phone has.
func (w *World) Coverage() (fewest int, share float64) {
	return w.record.Coverage(w.disksBut(func(int) bool { return false }))
}

// Survives checks that every safe write would outlive all the servers and the chosen phones.
func (w *World) Survives(lost func(phone int) bool) error { return w.record.Survives(w.disksBut(lost)) }

func (w *World) disksBut(lost func(phone int) bool) (disks []*check.Disk) {
	for n, d := range w.phones {
		if !lost(n) {
			disks = append(disks, d.disk.truth)
		}
	}
	return disks
}
