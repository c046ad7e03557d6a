package record

import (
	"lifeboat/internal/model/event"
)

// Strike marks the records that are Struck, and gives each the versions that it Replaced.
func (h History) Strike() {
	struck, replaced, overruled := h.struck()
	for _, r := range h {
		r.Struck, r.Replaced, r.Overruled = struck[r.ID], replaced[r], overruled[r]
	}
}

// Struck gives the records that no longer count: those that were corrected, sent again, or taken in twice.
func (h History) Struck() map[event.ID]bool {
	struck, _, _ := h.struck()
	return struck
}

func (h History) struck() (struck map[event.ID]bool, replaced map[*Record]History, overruled map[*Record]*Record) {
	struck = h.corrected()
	overruled = h.markOverruled(struck)
	replaced = h.markResent(struck)
	h.markRepeats(struck)
	return struck, replaced, overruled
}

// corrected gives the targets of a chart's corrections that are not themselves struck. A correction may come before its
// target. Corrections that only name each other, in a ring, strike nothing.
func (h History) corrected() map[event.ID]bool {
	targets := map[event.ID]event.ID{}
	for _, r := range h {
		if r.Kind == KindCorrection && r.Ref("target") != (event.ID{}) {
			targets[r.ID] = r.Ref("target")
		}
	}
	undecided := map[event.ID]int{} // how many corrections of each event are yet to be judged
	for _, target := range targets {
		undecided[target]++
	}
	struck := map[event.ID]bool{}
	var ready []event.ID
	for id := range targets {
		if undecided[id] == 0 {
			ready = append(ready, id)
		}
	}
	for ; len(ready) > 0; ready = ready[1:] {
		target, ok := targets[ready[0]]
		if !ok {
			continue
		}
		if !struck[ready[0]] {
			struck[target] = true
		}
		undecided[target]--
		if undecided[target] == 0 {
			ready = append(ready, target)
		}
	}
	return struck
}
