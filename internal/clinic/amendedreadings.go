package clinic

import (
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// A chain is thinned before the corrections and splits that follow its readings have been read. If those take away
// many of the readings that were kept, or give another patient one that was not, the family is read once more.

// amendedIDs are the records that a family's corrections and splits name.
type amendedIDs map[event.ID]bool

func (a amendedIDs) hasReading(e *event.Entry) bool {
	return a[e.ID] && record.KindOf(e.Kind) == record.KindVitals
}

func (a amendedIDs) readingsIn(h record.History) (n int) {
	for _, r := range h {
		if a.hasReading(r.Entry) {
			n++
		}
	}
	return n
}

// family reads a patient's chains, and every chain that a merge or a split ties to them, even one that was undone.
func (s Site) family(key string) (*family, error) {
	a := s.allowance()
	if a == nil {
		return s.readFamily(key)
	}
	spent := a.spent
	f, err := s.readFamily(key)
	if err != nil || len(a.abridged) == 0 {
		return f, err
	}
	named, lacksMoved := amendedIn(f.all)
	if a.need.Kinds != nil || !lacksMoved && named.readingsIn(f.all) <= readingsKept/2 {
		return f, nil
	}
	a.amended = named
	a.spent = spent
	for _, entity := range f.chains {
		delete(a.abridged, entity)
	}
	return s.readFamily(key)
}

// amendedIn gives what a history's corrections and splits name, and whether it lacks any record that a split names.
func amendedIn(h record.History) (named amendedIDs, lacksMoved bool) {
	named = amendedIDs{}
	lacked := h.Moves()
	for id := range lacked {
		named[id] = true
	}
	for _, r := range h {
		delete(lacked, r.ID)
		if r.Kind == record.KindCorrection {
			named[r.Ref("target")] = true
		}
	}
	return named, len(lacked) > 0
}
