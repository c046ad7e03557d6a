package clinic

import "lifeboat/internal/event"

// Corrections works out which events are withdrawn. The order in which records are added does not matter,
// so a correction may come before its target. The zero value is ready to use.
type Corrections struct {
	targets map[event.ID]event.ID
}

// Add notes a record, if it is a correction.
func (c *Corrections) Add(r *Record) {
	if r.Kind != KindCorrection {
		return
	}
	if target := r.Ref("target"); target != (event.ID{}) {
		if c.targets == nil {
			c.targets = map[event.ID]event.ID{}
		}
		c.targets[r.ID] = target
	}
}

// Struck gives the targets of the corrections that are not themselves struck.
// Corrections that only name each other, in a ring, strike nothing.
func (c *Corrections) Struck() map[event.ID]bool {
	undecided := map[event.ID]int{} // how many corrections of each event are yet to be judged
	for _, target := range c.targets {
		undecided[target]++
	}
	struck := map[event.ID]bool{}
	var ready []event.ID
	for id := range c.targets {
		if undecided[id] == 0 {
			ready = append(ready, id)
		}
	}
	for ; len(ready) > 0; ready = ready[1:] {
		target, ok := c.targets[ready[0]]
		if !ok {
			continue
		}
		if !struck[ready[0]] {
			struck[target] = true
		}
		if undecided[target]--; undecided[target] == 0 {
			ready = append(ready, target)
		}
	}
	return struck
}
