package record

import (
	"bytes"
	"cmp"
	"slices"
	"time"
)

const (
	// AtTheTime is how long after the care a record may be written without counting as done earlier.
	AtTheTime = time.Minute
	// CloseCare is how near in time two findings must be to be in doubt, if neither author knew of the other.
	CloseCare = 15 * time.Minute
)

// Current gives the records that nothing has replaced, in order of care. More than one is a doubt.
func (k Knowledge) Current(h History) History {
	candidates := k.InCareOrder(k.Unreplaced(h))
	var kept History
	most := Reach(len(candidates))
	for i, r := range candidates {
		outdates := func(later *Record) bool { return k.Outdates(later, r) }
		later := candidates[i+1:]
		if !slices.ContainsFunc(Tail(later, most), outdates) && (len(later) <= most || !slices.ContainsFunc(Head(later, most), outdates)) {
			kept = append(kept, r)
		}
	}
	return kept
}

// Unreplaced leaves out each record that was seen by the author of one that was written at the time.
func (k Knowledge) Unreplaced(h History) History {
	var prompt, backdated History
	most := Reach(len(h))
	for _, r := range h {
		if !r.DoneEarlier() {
			seen := func(old *Record) bool { return k.Saw(r, old) }
			prompt = prompt.Without(seen, most)
			backdated = backdated.Without(seen, most)
		}
		switch {
		case slices.ContainsFunc(Tail(prompt, most), func(old *Record) bool { return k.SawAhead(old, r) }):
		case r.DoneEarlier():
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

// Outdates reports whether times of care settle it that one unreplaced record comes after another.
func (k Knowledge) Outdates(later, earlier *Record) bool {
	apart := later.CareTime() - earlier.CareTime()
	switch {
	case k.FollowsInMinute(later, earlier):
		return true
	case apart <= 0 || !later.DoneEarlier() && !earlier.DoneEarlier():
		return false
	case k.MayBeLater(earlier, later):
		return false
	case k.Saw(later, earlier) || k.Saw(earlier, later):
		return true
	}
	// The two were written unknown to each other. One that was written at the time stays until somebody has seen it.
	return earlier.DoneEarlier() && apart > CloseCare.Milliseconds()
}

// InCareOrder gives records in the order in which the care was given. One that comes before all that are within reach
// goes by its time alone.
func (k Knowledge) InCareOrder(h History) History {
	ordered := make(History, 0, len(h))
	var far History
	most := Reach(len(h))
	for _, r := range h {
		at := len(ordered)
		for at > 0 && len(ordered)-at <= most && k.Precedes(r, ordered[at-1]) {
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
func (h History) withByTime(others History) History {
	if len(others) == 0 {
		return h
	}
	slices.SortStableFunc(others, ByTime)
	all := make(History, 0, len(h)+len(others))
	for _, r := range h {
		for len(others) > 0 && ByTime(others[0], r) < 0 {
			all = append(all, others[0])
			others = others[1:]
		}
		all = append(all, r)
	}
	return append(all, others...)
}

// Precedes reports whether a record's care came before that of one which is listed before it.
func (k Knowledge) Precedes(r, listed *Record) bool {
	switch {
	case (!r.DoneEarlier() || r.DatedAs(listed)) && k.follows(r, listed):
		return false
	case (!listed.DoneEarlier() || listed.DatedAs(r)) && k.SawAhead(listed, r):
		return true
	case r.DoneEarlier() && r.DatedAs(listed) && r.SentFromOutsideAfter(listed):
		return false
	case !r.DoneEarlier() && !listed.DoneEarlier() && listed.StampedBefore(r):
		return false // however fast the other's clock was
	}
	return ByTime(r, listed) < 0
}

// ByTime compares times of care. Of two that are equal, one that is marked as done earlier comes first.
func ByTime(a, b *Record) int {
	switch order := cmp.Compare(a.CareTime(), b.CareTime()); {
	case order != 0:
		return order
	case a.DoneEarlier() && b.DoneEarlier():
		return bytes.Compare(a.Body, b.Body) // arbitrary, but the same in any order of typing
	case a.DoneEarlier():
		return -1
	case b.DoneEarlier():
		return 1
	}
	return 0
}

// follows is saw, for records that may no longer be in history order.
func (k Knowledge) follows(r, listed *Record) bool { return k.Saw(r, listed) && !k.SawAhead(listed, r) }

// SawAhead reports whether a record's author held one that history lists after it. That happens when it was shown
// before its stamp, or a server stamps in a term that sorts below one already used, or the other was seen under a later stamp,
// or both were accepted from review.
func (k Knowledge) SawAhead(r, listedLater *Record) bool {
	sentAfter := r.ByOutsider() && listedLater.ByOutsider() && r.Entry.Postdates(listedLater.Entry)
	held := r.Names(listedLater) || r.Position.Seq != 0 && (sentAfter || r.Entry.Saw(listedLater.Entry))
	return held && k.Saw(r, listedLater)
}

// StampedBefore reports whether a server had stamped this record by the time that another was written.
func (r *Record) StampedBefore(other *Record) bool {
	return r.Position.Seq != 0 && (r.Entry.Stamped+1)*1000 <= other.Time
}

// DoneEarlier reports whether the record gives a time of care that is before its writing.
func (r *Record) DoneEarlier() bool {
	at, stated := r.StatedTime()
	if !stated {
		return false
	}
	if r.Kind == KindVitals && at <= r.Time && r.Origin() != "" {
		return true // whoever took the file in did not take the reading
	}
	margin := AtTheTime.Milliseconds()
	slowClock := at >= r.Time+margin && r.ClockJumped() && (r.Position.Seq == 0 || at <= r.writtenBy()-margin)
	return at <= r.Time-margin || slowClock
}

// CareTime is At, except that a time in the future, which must be a slip, outranks nothing.
func (r *Record) CareTime() int64 {
	if r.DoneEarlier() {
		return r.At()
	}
	return r.Written()
}

// ByTimeOfCare compares records by their clocks alone. No two are equal, so the order does not depend on their stamps.
func ByTimeOfCare(a, b *Record) int {
	return cmp.Or(cmp.Compare(a.CareTime(), b.CareTime()), a.ID.Compare(b.ID))
}
