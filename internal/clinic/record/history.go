package record

import (
	"cmp"
	"slices"

	"lifeboat/internal/model/event"
)

// A History is the records of one chart, in order.
type History []*Record

// ReadChain gives the records of one entity, with its own corrections applied.
func (s Site) ReadChain(entity event.Entity) (History, error) {
	entries, err := s.Read(entity)
	h := make(History, len(entries))
	records := make([]Record, len(entries))
	waiting := len(entries) > 0 && entries[len(entries)-1].Position.Seq == 0
	for i := range entries {
		records[i] = RecordOf(&entries[i])
		records[i].Zone, records[i].relink = s.Zone, s.Relink
		records[i].copied = s.Copied != nil && s.Copied(entries[i].ID.Phone)
		if r := &records[i]; s.Unheard != nil && (r.ByOutsider() && !r.dated() || r.Entry.Seen.Outdistances(0)) {
			r.unheard = s.Unheard(r.Place().Term)
		}
		if waiting && s.BootOrder != nil {
			records[i].boot = s.BootOrder(entries[i].ID.Boot)
		}
		h[i] = &records[i]
	}
	h.noteListing()
	h.noteLostLinks()
	h.Strike()
	if wrong := s.WrongClocks(entity, h); len(wrong) > 0 {
		for _, r := range h {
			r.WrongClock = wrong[r.ID]
		}
	}
	if h = h.inFoldOrder(); len(h) > 0 {
		h[0].First = true
	}
	return h, err
}

// Of gives the records of some kinds that stand.
func (h History) Of(kinds ...string) History {
	found := History{}
	for _, r := range h {
		if slices.Contains(kinds, r.Kind) && r.Stands() {
			found = append(found, r)
		}
	}
	return found
}

// Last gives the final record, or nil.
func (h History) Last() *Record {
	if len(h) == 0 {
		return nil
	}
	return h[len(h)-1]
}

// Weave joins two histories by position, keeping the order within each. A record in both appears once.
func Weave(a, b History) History {
	inA := make(map[event.ID]bool, len(a))
	for _, r := range a {
		inA[r.ID] = true
	}
	out := make(History, 0, len(a)+len(b))
	for _, r := range b {
		if inA[r.ID] {
			continue
		}
		for len(a) > 0 && !r.Before(a[0]) {
			out = append(out, a[0])
			a = a[1:]
		}
		out = append(out, r)
	}
	return append(out, a...)
}

// ListedBefore orders as the site's history does, with unstamped writes last. Those of one phone go as it wrote them.
func (r *Record) ListedBefore(other *Record) bool {
	stamped := r.Position.Seq != 0
	otherStamped := other.Position.Seq != 0
	switch {
	case r.ID.OfBoot() == other.ID.OfBoot() && !r.ByOutsider():
		return r.ID.Counter < other.ID.Counter
	case r.acrossBoots(other):
		before, _ := r.beforeOtherBoot(other)
		return before
	case stamped && otherStamped:
		return r.listed().Compare(other.listed()) < 0
	case !stamped && !otherStamped:
		return cmp.Or(cmp.Compare(r.boot, other.boot), cmp.Compare(r.Time, other.Time)) < 0
	}
	return stamped
}

// Values gives the different values that some records have, up to more than any real dispute has.
func (h History) Values(value func(*Record) string) (values []string) {
	const most = 64
	for _, r := range slices.Backward(h) {
		if v := value(r); len(values) < most && !slices.Contains(values, v) {
			values = append(values, v)
		}
	}
	slices.Reverse(values)
	return values
}

// InHistoryOrder gives a copy of some records, in the order that their chart has them.
func (h History) InHistoryOrder() History { return h.sortedBy((*Record).Before) }

// AsListed gives a chart's records in the order of the site's history. The result may be h itself.
func (h History) AsListed() History {
	if !slices.ContainsFunc(h, (*Record).waited) {
		return h
	}
	awaited, rest := h.awaitedBy()
	listed := make(History, 0, len(h))
	for _, r := range rest.sortedBy((*Record).ListedBefore) {
		listed = append(append(listed, awaited[r]...), r)
	}
	return listed
}

func (h History) sortedBy(before func(a, b *Record) bool) History {
	return slices.SortedStableFunc(slices.Values(h), func(a, b *Record) int {
		switch {
		case before(a, b):
			return -1
		case before(b, a):
			return 1
		}
		return 0
	})
}
