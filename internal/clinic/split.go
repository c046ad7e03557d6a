package clinic

import (
	"slices"
	"strconv"

	"lifeboat/internal/event"
)

// A split moves some records from one patient's chart to another's. Their bytes stay on the key that they were written
// on, so correcting the split puts them back.

// moved gives the records that a split names.
func (r *Record) moved() (ids []event.ID) {
	for _, item := range r.get("records").Array() {
		if id, ok := ref(item); ok {
			ids = append(ids, id)
		}
	}
	return ids
}

// moves gives the key that the last split to name each record took it to.
func (h history) moves() map[event.ID]string {
	moved := map[event.ID]string{}
	for _, split := range h.of(KindSplit) {
		from, into := split.Merged()
		if from == into {
			continue
		}
		for _, id := range split.moved() {
			moved[id] = into
		}
	}
	return moved
}

// refile gives each record that a split moved its new key. A correction goes where its target went, and so does the
// stopping of an order.
func (h history) refile() {
	moved := h.moves()
	if len(moved) == 0 {
		return
	}
	followers := map[event.ID]history{}
	for _, r := range h {
		if r.Kind == KindCorrection {
			followers[r.Ref("target")] = append(followers[r.Ref("target")], r)
		} else if r.Kind == KindOrder && r.Field("stop") != "" {
			followers[r.Ref("stop")] = append(followers[r.Ref("stop")], r)
		}
	}
	for _, r := range h {
		key, named := moved[r.ID]
		if !named || !r.movable() {
			continue
		}
		for queue := (history{r}); len(queue) > 0; queue = queue[1:] {
			queue[0].Refile(key)
			queue = append(queue, followers[queue[0].ID]...)
			delete(followers, queue[0].ID) // which also ends a ring of corrections
		}
	}
}

// movable is false of the records that only say something of other records.
func (r *Record) movable() bool {
	return !slices.Contains([]string{KindMerge, KindSplit, KindCorrection, KindAcknowledge}, r.Kind)
}

// Refile has the record count for the patient with a key, whichever it was written on.
func (r *Record) Refile(key string) {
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
