package clinic

import (
	"slices"
	"strconv"

	"lifeboat/internal/model/event"
)

// A split moves some records from one patient's chart to another's. Their bytes stay on the key that they were written
// on, so correcting the split puts them back.

// moved gives the records that a split names.
func (r *Record) moved() (ids []event.ID) {
	for _, item := range r.get("records").Array() {
		if id, ok := ref(item); ok && id != (event.ID{}) {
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
			return r.moved()
		}
	}
	return nil
}

// moves gives the key that the last split to name each record took it to.
func (h history) moves() map[event.ID]string {
	return byLastSplit(h, func(_ *Record, into string) string { return into })
}

// byLastSplit gives, for each record that was moved, something of the last split to name it.
func byLastSplit[T any](h history, of func(split *Record, into string) T) map[event.ID]T {
	moved := map[event.ID]T{}
	for _, split := range h.of(KindSplit) {
		from, into := split.Merged()
		if from == into {
			continue
		}
		for _, id := range split.moved() {
			moved[id] = of(split, into)
		}
	}
	return moved
}

// refile gives each record that a split moved its new key. A correction goes where its target went, and so does the
// stopping of an order. Those that were written on the new key go back with it if the split is undone.
func (h history) refile() {
	moved := h.moves()
	undone := slices.DeleteFunc(slices.Clone(h), func(r *Record) bool { return r.Kind != KindSplit || !r.Struck || r.Missing })
	if len(moved)+len(undone) == 0 {
		return
	}
	followers := map[event.ID]history{}
	for _, r := range h {
		if key, named := moved[r.ID]; named && r.movable() {
			r.refileTo(key)
		} else if !r.movable() {
			delete(moved, r.ID)
			followers[r.subject()] = append(followers[r.subject()], r)
		}
	}
	follow := func(queue history, key string) {
		for ; len(queue) > 0; queue = queue[1:] {
			if queue[0].refiled == "" {
				queue[0].refileTo(key)
				queue = append(queue, followers[queue[0].ID]...)
			}
		}
	}
	for id, key := range moved { // which need not be in this history
		follow(slices.Clone(followers[id]), key)
	}
	for _, split := range tail(undone, mostTies) {
		from, into := split.Merged()
		for _, id := range split.moved() {
			follow(slices.DeleteFunc(slices.Clone(followers[id]), func(r *Record) bool { return r.band() != KeyOf(into) }), from)
		}
	}
}

// subject is the record that a correction strikes, or the order that a record stops. Other records have none.
func (r *Record) subject() event.ID {
	switch r.Kind {
	case KindCorrection:
		return r.Ref("target")
	case KindOrder:
		return r.Ref("stop")
	}
	return event.ID{}
}

// movable is false of the records that only say something of other records.
func (r *Record) movable() bool {
	return !slices.Contains([]string{KindMerge, KindSplit, KindCorrection, KindAcknowledge}, r.Kind) && r.subject() == event.ID{}
}

// refileTo has the record count for the patient with a key, whichever it was written on.
func (r *Record) refileTo(key string) {
	r.refiled = key
	r.keyed = ""
}

func describeSplit(r *Record) string {
	from, into := r.Merged()
	switch n := len(r.moved()); n {
	case 0:
		return joined(": ", "Checked that no record of "+from+" belongs to "+into, r.Field("reason"))
	case 1:
		return joined(": ", "Moved 1 record from "+from+" to "+into, r.Field("reason"))
	default:
		return joined(": ", "Moved "+strconv.Itoa(n)+" records from "+from+" to "+into, r.Field("reason"))
	}
}
