package clinic

import (
	"slices"

	"lifeboat/internal/event"
)

// FamilyInCare is Family for a caller who shows only the patients in care. If all of a family have left, its summaries
// are empty. After six weeks that is nine patients in ten, whose doses need not be folded, nor their alerts kept.
func (s Site) FamilyInCare(key string) (map[string]Summary, error) {
	f, err := s.family(key)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(f.people, s.inCare) {
		return s.summariseFamily(f)
	}
	empty := map[string]Summary{}
	for _, entity := range f.chains {
		empty[entity.Key] = Summary{}
	}
	return empty, nil
}

// inCare folds only as much of a summary as InCare reads.
func (s Site) inCare(p *person) bool {
	sum := Summary{Records: len(p.history)}
	in := s.inbox(event.Entity{Type: PatientType, Key: p.survivor}, p.history)
	w := p.witness()
	if in.place(w, *p, &sum); sum.InCare() {
		return true
	}
	in.rivals(w, *p)
	sum.Alerts = in.alerts
	return sum.InCare()
}
