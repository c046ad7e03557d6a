package clinic

import (
	"slices"

	"lifeboat/internal/model/event"
)

// withdrawn reports whether a chart has records, and none that stands says anything of a patient. That is what is left
// of a wristband that was written on by mistake, and then corrected.
func (s Site) withdrawn(p person) bool {
	isCare := func(r *Record) bool {
		return !r.Struck && !slices.Contains([]string{KindCorrection, KindAcknowledge, KindMerge, KindSplit}, r.Kind)
	}
	return len(p.history) > 0 && !slices.ContainsFunc(p.history, isCare) && !s.allowance.omittedCare(p)
}

// omittedCare reports whether a record that was left out of a family's chains may stand, and be this patient's.
func (a *Allowance) omittedCare(p person) bool {
	if a == nil || len(a.abridged) == 0 {
		return false
	}
	f := p.family
	struck := f.all.struck()
	moved := f.all.moves()
	for _, entity := range f.chains {
		chain := a.abridged[entity]
		if chain == nil {
			continue
		}
		own := func(key string) bool { return f.wearer(key) == f.wearer(p.survivor) }
		stands := func(id event.ID) bool {
			key, refiled := moved[id]
			return !struck[id] && (refiled && own(key) || !refiled && own(entity.Key))
		}
		if chain.omittedCare > len(chain.firstOmitted) || slices.ContainsFunc(chain.firstOmitted, stands) {
			return true
		}
	}
	return false
}
