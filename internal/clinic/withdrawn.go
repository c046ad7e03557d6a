package clinic

import (
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// mostNamedCare is how many omitted records of a chain may all be struck. Of more, some are taken to stand.
const mostNamedCare = 64

// withdrawn reports whether a chart has records, and none that stands says anything of a patient. That is what is left
// of a wristband that was written on by mistake, and then corrected.
func (s Site) withdrawn(p person) bool {
	isCare := func(r *record.Record) bool { return !r.Struck && r.Movable() }
	return len(p.History) > 0 && !slices.ContainsFunc(p.History, isCare) && !s.allowance().omittedCare(p)
}

// omittedCare reports whether a record that was left out of a family's chains may stand, and be this patient's.
func (a *Allowance) omittedCare(p person) bool {
	if a == nil || len(a.abridged) == 0 {
		return false
	}
	f := p.family
	struck := p.Struck()
	moved := f.all.Moves()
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
		if len(chain.omittedCare) > mostNamedCare || slices.ContainsFunc(chain.omittedCare, stands) {
			return true
		}
	}
	return false
}
