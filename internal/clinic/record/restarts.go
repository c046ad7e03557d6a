package record

import (
	"slices"

	"lifeboat/internal/model/event"
)

// MayBeOvertakenBy reports whether a record may have been written before one of another boot that is listed before it.
func (r *Record) MayBeOvertakenBy(other *Record) bool {
	switch {
	case r.ID.Phone != other.ID.Phone || r.ByOutsider() || r.ID.Boot == other.ID.Boot || r.Position.Seq == 0 || !other.Before(r):
		return false
	case !other.Place().Before(r.Place()) || r.Entry.After.OfBoot() == other.ID.OfBoot() || r.Entry.Postdates(other.Entry):
		return false
	case r.WrongClock || r.Entry.Stamped <= other.Entry.Stamped+1: // what waited in one outbox is stamped together
		return false
	}
	exportedFirst := r.Returned() && other.Returned() && r.Position.Before(other.Position)
	return r.Time < other.Time || (exportedFirst || other.unlinked) && r.Time < other.Entry.Stamped*1000
}

// noteLostLinks marks the records of each boot whose link an import has lost.
func (h History) noteLostLinks() {
	lost := map[event.ID]bool{}
	for _, r := range h {
		if r.Entry.LinkUnknown() {
			lost[r.ID.OfBoot()] = true
		}
	}
	for i := 0; i < len(h) && len(lost) > 0; i++ {
		h[i].unlinked = lost[h[i].ID.OfBoot()]
	}
}

// MayHaveOvertaken is a quick test, which few charts pass.
func (h History) MayHaveOvertaken() bool {
	written := map[event.PhoneID]int64{}
	return slices.ContainsFunc(h, func(r *Record) bool {
		before := written[r.ID.Phone]
		written[r.ID.Phone] = r.Time
		return r.Returned() || r.unlinked || r.Time < before && !r.ByOutsider()
	})
}
