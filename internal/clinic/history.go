package clinic

import (
	"cmp"
	"slices"

	"lifeboat/internal/model/event"
)

// A history is the records of one chart, in order.
type history []*Record

func (s Site) read(entity event.Entity) (history, error) {
	entries, err := s.Read(entity)
	h := make(history, len(entries))
	records := make([]Record, len(entries))
	var lead leaders
	for i := range entries {
		records[i] = recordOf(&entries[i])
		records[i].zone = s.Zone
		records[i].leading = lead.has(&entries[i])
		records[i].copied = s.Copied != nil && s.Copied(entries[i].ID.Phone)
		if r := &records[i]; s.Unheard != nil && r.byOutsider() && !r.dated() {
			r.unheard = s.Unheard(r.place().Term)
		}
		if entries[i].Position.Seq == 0 && s.BootOrder != nil {
			records[i].boot = s.BootOrder(entries[i].ID.Boot)
		}
		h[i] = &records[i]
	}
	h.noteListing()
	h = h.inFormerPlaces()
	if len(h) > 0 {
		h[0].first = true
	}
	h.strike()
	if wrong := s.wrongClocks(entity, h); len(wrong) > 0 {
		for _, r := range h {
			r.wrongClock = wrong[r.ID]
		}
	}
	return h, err
}

// Timeline gives the records of an entity of any type, with corrections applied.
func (s Site) Timeline(entity event.Entity) ([]*Record, error) {
	h, err := s.read(entity)
	return h, err
}

// Describe fills in the Author and Text of some records, and returns them. A fold leaves that to whoever shows its
// timeline, since putting a long chart in words costs more than folding it.
func (s Site) Describe(records []*Record) []*Record {
	for _, r := range records {
		r.Author, r.Text = s.author(r.ID), r.Describe()
	}
	return records
}

// of gives the records of some kinds that stand.
func (h history) of(kinds ...string) history {
	found := history{}
	for _, r := range h {
		if r.stands() && slices.Contains(kinds, r.Kind) {
			found = append(found, r)
		}
	}
	return found
}

// last gives the final record, or nil.
func (h history) last() *Record {
	if len(h) == 0 {
		return nil
	}
	return h[len(h)-1]
}

// weave joins two histories by position, keeping the order within each. A record in both appears once.
func weave(a, b history) history {
	inA := make(map[event.ID]bool, len(a))
	for _, r := range a {
		inA[r.ID] = true
	}
	out := make(history, 0, len(a)+len(b))
	for _, r := range b {
		if inA[r.ID] {
			continue
		}
		for len(a) > 0 && !r.before(a[0]) {
			out = append(out, a[0])
			a = a[1:]
		}
		out = append(out, r)
	}
	return append(out, a...)
}

// before orders as the site's history does, with unstamped writes last, as their one phone wrote them.
func (r *Record) before(other *Record) bool {
	stamped := r.Position.Seq != 0
	otherStamped := other.Position.Seq != 0
	switch {
	case stamped == otherStamped && r.ID.OfBoot() == other.ID.OfBoot() && !r.byOutsider():
		return r.ID.Counter < other.ID.Counter
	case stamped && otherStamped:
		return r.listed().Compare(other.listed()) < 0
	case !stamped && !otherStamped:
		return cmp.Or(cmp.Compare(r.boot, other.boot), cmp.Compare(r.Time, other.Time)) < 0
	}
	return stamped
}
