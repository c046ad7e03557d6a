package flow

// Trial replaces parts of the pacing with fixed values, so that the two ways can be compared. Zero leaves a part alone.
// It is set once, before any window is used.
var Trial struct {
	Limit    int // bytes in flight, in place of the adaptive window
	Grant    int // bytes
	Senders  int // the most transfers that phones are granted at once
	Share    int // the most that one has in flight while others could use the room
	TargetMs int
	GentleMs int
	Samples  int
}

// Crowded reports whether as many transfers from phones are being granted as the trial allows.
func (w *Window) Crowded() bool {
	senders := 0
	for _, t := range w.transfers {
		if t.size == Unknown && t.left != 0 {
			senders++
		}
	}
	return Trial.Senders > 0 && senders >= Trial.Senders
}
