package clinic

import (
	"bytes"
	"cmp"
	"slices"
	"time"
)

// What is current follows from two rules. A record that was written at the time replaces every record that its author
// had seen, whatever the clocks say. A record that is marked as done earlier takes its place by its time of care.
// Neither rule looks at positions, so the order of typing and the numbers of terms decide nothing by themselves.

const (
	// atTheTime is how long after the care a record may be written without counting as done earlier.
	atTheTime = time.Minute
	// closeCare is how near in time two findings must be to be in doubt, if neither author knew of the other.
	closeCare = 15 * time.Minute
)

// current gives the records that nothing has replaced, in order of care. More than one is a doubt.
func (k knowledge) current(h history) history {
	candidates := k.inCareOrder(k.unreplaced(h))
	var kept history
	most := reach(len(candidates))
	for i, r := range candidates {
		outdates := func(later *Record) bool { return k.outdates(later, r) }
		later := candidates[i+1:]
		if !slices.ContainsFunc(tail(later, most), outdates) && (len(later) <= most || !slices.ContainsFunc(head(later, most), outdates)) {
			kept = append(kept, r)
		}
	}
	return kept
}

// unreplaced leaves out each record that was seen by the author of one that was written at the time.
func (k knowledge) unreplaced(h history) history {
	var prompt, backdated history
	most := reach(len(h))
	for _, r := range h {
		if !r.doneEarlier() {
			seen := func(old *Record) bool { return k.saw(r, old) }
			prompt = prompt.without(seen, most)
			backdated = backdated.without(seen, most)
		}
		switch {
		case slices.ContainsFunc(tail(prompt, most), func(old *Record) bool { return k.sawAhead(old, r) }):
		case r.doneEarlier():
			backdated = append(backdated, r)
		default:
			prompt = append(prompt, r)
		}
	}
	stays := map[*Record]bool{}
	for _, r := range append(backdated, prompt...) {
		stays[r] = true
	}
	return slices.DeleteFunc(slices.Clone(h), func(r *Record) bool { return !stays[r] })
}

// outdates reports whether times of care settle it that one unreplaced record comes after another.
func (k knowledge) outdates(later, earlier *Record) bool {
	apart := later.careTime() - earlier.careTime()
	switch {
	case apart <= 0 || !later.doneEarlier() && !earlier.doneEarlier():
		return false
	case earlier.mayFollow(later):
		return false
	case k.narrowDischarges && later.Kind == KindDischarge && earlier.Kind != KindDischarge && !k.isAbout(later, earlier.band()):
		return false
	case k.saw(later, earlier) || k.saw(earlier, later):
		return true
	}
	if later.notBefore != 0 && earlier.notBefore != 0 { // both were held back, to within a moment of each other
		apart = later.At() - earlier.At()
	}
	// The two were written unknown to each other. One that was written at the time stays until somebody has seen it.
	return earlier.doneEarlier() && apart > closeCare.Milliseconds()
}

// mayFollow reports whether a record might be later than one that is marked as done earlier, though its date says
// otherwise. One that took over a day to arrive may instead come from a phone whose clock is slow.
func (r *Record) mayFollow(backdated *Record) bool {
	const day = 24 * time.Hour
	stamped := r.entry.Stamped * 1000
	return !r.doneEarlier() && stamped-r.careTime() > day.Milliseconds() &&
		stamped > backdated.careTime() && !backdated.slowToArrive()
}

// inCareOrder gives records in the order in which the care was given. One that comes before all that are within reach
// goes by its time alone.
func (k knowledge) inCareOrder(h history) history {
	ordered := make(history, 0, len(h))
	var far history
	most := reach(len(h))
	for _, r := range h {
		at := len(ordered)
		for at > 0 && len(ordered)-at <= most && k.precedes(r, ordered[at-1]) {
			at--
		}
		if len(ordered)-at > most {
			far = append(far, r)
		} else {
			ordered = slices.Insert(ordered, at, r)
		}
	}
	return ordered.withByTime(far)
}

// withByTime puts each of some records before the first of a history's that is later.
func (h history) withByTime(others history) history {
	if len(others) == 0 {
		return h
	}
	slices.SortStableFunc(others, byTime)
	all := make(history, 0, len(h)+len(others))
	for _, r := range h {
		for len(others) > 0 && byTime(others[0], r) < 0 {
			all = append(all, others[0])
			others = others[1:]
		}
		all = append(all, r)
	}
	return append(all, others...)
}

// precedes reports whether a record's care came before that of one which is listed before it.
func (k knowledge) precedes(r, listed *Record) bool {
	switch {
	case !r.doneEarlier() && k.follows(r, listed):
		return false
	case !listed.doneEarlier() && k.sawAhead(listed, r):
		return true
	case !r.doneEarlier() && !listed.doneEarlier() && listed.stampedBefore(r):
		return false // however fast the other's clock was
	}
	return byTime(r, listed) < 0
}

// byTime compares times of care. Of two that are equal, one that is marked as done earlier comes first.
func byTime(a, b *Record) int {
	switch order := cmp.Compare(a.careTime(), b.careTime()); {
	case order != 0:
		return order
	case a.doneEarlier() && b.doneEarlier():
		return bytes.Compare(a.Body, b.Body) // arbitrary, but the same in any order of typing
	case a.doneEarlier():
		return -1
	case b.doneEarlier():
		return 1
	}
	return 0
}

// follows is saw, for records that may no longer be in history order.
func (k knowledge) follows(r, listed *Record) bool { return k.saw(r, listed) && !k.sawAhead(listed, r) }

// sawAhead reports whether a record's author held one that history lists after it. That happens when a server stamps
// in a term that sorts below one already used, or the other was seen under a later stamp, or both were accepted from review.
func (k knowledge) sawAhead(r, listedLater *Record) bool {
	sentAfter := r.byOutsider() && listedLater.byOutsider() && r.entry.Postdates(listedLater.entry)
	return r.Position.Seq != 0 && (sentAfter || r.entry.Saw(listedLater.entry)) && k.saw(r, listedLater)
}

// stampedBefore reports whether a server had stamped this record by the time that another was written.
func (r *Record) stampedBefore(other *Record) bool {
	return r.Position.Seq != 0 && (r.entry.Stamped+1)*1000 <= other.Time
}

// doneEarlier reports whether the record gives a time of care that is before its writing.
func (r *Record) doneEarlier() bool {
	at, stated := r.statedTime()
	if !stated {
		return false
	}
	margin := atTheTime.Milliseconds()
	slowClock := at >= r.Time+margin && at <= r.entry.Stamped*1000-margin
	return at <= r.Time-margin || slowClock
}

// careTime is At, except that a time in the future, which must be a slip, outranks nothing.
func (r *Record) careTime() int64 {
	if r.doneEarlier() {
		return max(r.At(), r.notBefore)
	}
	return r.Written()
}
