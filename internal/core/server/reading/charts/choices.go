package charts

import (
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"lifeboat/internal/format/census"
	"lifeboat/internal/model/event"
)

const (
	// choicesKept is enough for each chart in use at the largest site, in full and as a summary.
	choicesKept = 1 << 14
	// A choice is made afresh once its chart has gained this many entries.
	mostAdded = 256
)

// Choices remembers which entries of each chart care needs. To find that takes several folds, and every phone of a site
// asks for the same charts at about the same time. Its methods are safe on any goroutine.
type Choices struct {
	made *lru.Cache[choiceKey, *choice]
}

type choiceKey struct {
	entity event.Entity
	recent int
	early  bool // the chart was read with the snapshot's entries
}

// A choice is what census.Care.Keep gave for one history.
type choice struct {
	mutex sync.Mutex
	of    uint64 // the history's sumOf
	keep  []bool
}

// NewChoices has none yet.
func NewChoices() *Choices {
	made, _ := lru.New[choiceKey, *choice](choicesKept) // it fails only for a size of zero
	return &Choices{made}
}

// keep is census.Care.Keep. If the history has only gained a few plain entries at its end, it adds those to the last choice,
// as a phone that had been sent that would. The choices may be nil.
func (c *Choices) keep(care census.Care, key choiceKey, history []event.Entry) []bool {
	if c == nil {
		return care.Keep(key.entity, history, key.recent)
	}
	last := &choice{}
	if found, ok, _ := c.made.PeekOrAdd(key, last); ok {
		last = found
	}
	last.mutex.Lock() // so those who ask at once wait for one fold
	defer last.mutex.Unlock()
	n := len(last.keep)
	bearsOnOthers := func(e event.Entry) bool { return e.Body == nil || !care.Routine(e.Kind) || care.Amends(&e.Event) }
	if n == 0 || n > len(history) || len(history)-n > mostAdded || sumOf(history[:n]) != last.of || slices.ContainsFunc(history[n:], bearsOnOthers) {
		last.of, last.keep = sumOf(history), care.Keep(key.entity, history, key.recent)
	}
	return slices.Concat(last.keep, slices.Repeat([]bool{true}, len(history)-len(last.keep)))
}

// sumOf differs between histories that have other positions, or another order, or other bodies missing. A position never
// changes its entry.
func sumOf(history []event.Entry) (sum uint64) {
	const prime = 1099511628211
	for i := range history {
		e := &history[i]
		for _, n := range [...]uint64{uint64(e.Position.Term), uint64(e.Position.Seq), uint64(len(e.Body)), uint64(len(e.Again))} {
			sum = (sum^n)*prime + 1
		}
	}
	return sum
}
