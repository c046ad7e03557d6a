package record

import (
	"slices"

	"lifeboat/internal/model/event"
)

// MovedRecords gives the records that a split or a filing lists.
func (r *Record) MovedRecords() (ids []event.ID) {
	for _, item := range r.Get("records").Array() {
		if id, ok := RefOf(item); ok && id != (event.ID{}) {
			ids = append(ids, id)
		}
	}
	return ids
}

// Withdraws gives the records that a correction or a split takes off a wristband's chart.
func (r *Record) Withdraws(key string) []event.ID {
	switch r.Kind {
	case KindCorrection:
		return []event.ID{r.Ref("target")}
	case KindSplit:
		if from, into := r.Merged(); from == key && into != key {
			return r.MovedRecords()
		}
	}
	return nil
}

// AgreedFilings gives, for each record that some filings list, the one that decides a field of it. Where two people filed a
// record differently, each unaware of the other, there is none, and it must be sorted again.
func (k Knowledge) AgreedFilings(filings History, field string) map[event.ID]*Record {
	byRecord := map[event.ID]History{}
	for _, filing := range filings {
		for _, id := range filing.MovedRecords() {
			byRecord[id] = append(byRecord[id], filing)
		}
	}
	agreed := map[event.ID]*Record{}
	for id, all := range byRecord {
		if current := k.Unreplaced(all); len(current) > 0 && !current.Differ(func(r *Record) string { return r.Field(field) }) {
			agreed[id] = slices.MinFunc(current, ByTimeOfCare)
		}
	}
	return agreed
}

// Moves gives the key that the last split to name each record took it to.
func (h History) Moves() map[event.ID]string {
	return ByLastSplit(h, func(_ *Record, into string) string { return into })
}

// ByLastSplit gives, for each record that was moved, something of the last split to name it, or another version of it.
func ByLastSplit[T any](h History, of func(split *Record, into string) T) map[event.ID]T {
	moved := map[event.ID]T{}
	splits := h.Of(KindSplit)
	if len(splits) == 0 {
		return moved
	}
	doses := h.resentDoses()
	for _, split := range splits {
		from, into := split.Merged()
		if from == into {
			continue
		}
		for _, id := range doses.move(split.MovedRecords(), into) {
			moved[id] = of(split, into)
		}
	}
	return moved
}

// Refile gives each record that a split moved its new key. A correction goes where its target went, and so does the
// stopping of an order. Those that were written on the new key go back with it if the split is undone.
func (h History) Refile() {
	moved := h.Moves()
	undone := slices.DeleteFunc(slices.Clone(h), func(r *Record) bool { return r.Kind != KindSplit || !r.Struck || r.Missing })
	if len(moved)+len(undone) == 0 {
		return
	}
	followers := map[event.ID]History{}
	for _, r := range h {
		if key, named := moved[r.ID]; named && r.Movable() {
			r.RefileTo(key)
		} else if !r.Movable() {
			delete(moved, r.ID)
			followers[r.Subject()] = append(followers[r.Subject()], r)
		}
	}
	follow := func(queue History, key string) {
		for ; len(queue) > 0; queue = queue[1:] {
			if queue[0].Refiled == "" {
				queue[0].RefileTo(key)
				queue = append(queue, followers[queue[0].ID]...)
			}
		}
	}
	for id, key := range moved { // which need not be in this history
		follow(slices.Clone(followers[id]), key)
	}
	for _, split := range Tail(undone, MostTies) {
		from, into := split.Merged()
		for _, id := range split.MovedRecords() {
			follow(slices.DeleteFunc(slices.Clone(followers[id]), func(r *Record) bool { return r.Band() != KeyOf(into) }), from)
		}
	}
}

// Subject is the record that a correction strikes, or the order that a record stops. Other records have none.
func (r *Record) Subject() event.ID {
	switch r.Kind {
	case KindCorrection:
		return r.Ref("target")
	case KindOrder:
		return r.Ref("stop")
	}
	return event.ID{}
}

// Movable is false of the records that only say something of other records.
func (r *Record) Movable() bool {
	return !slices.Contains([]string{KindMerge, KindSplit, KindCorrection, KindAcknowledge, KindFiling}, r.Kind) && r.Subject() == event.ID{}
}

// RefileTo has the record count for the patient with a key, whichever it was written on.
func (r *Record) RefileTo(key string) {
	r.Refiled = key
	r.keyed = ""
}
