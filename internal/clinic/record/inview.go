package record

import (
	"slices"
	"time"
)

// This file says when a record that was written with another in view follows it, though its date is no later.
//
// A finding, such as a triage or a reading, is true of a moment, so one from paper goes by its time of care. Forms give that
// to the minute, and within the minute a finding follows what its author had seen. A detail, such as an age or a blood group,
// is true of no moment, so a change to it follows what its author had seen whatever its date.

// DatedAs reports whether the time that a record gives can mean the moment of another's care. A whole minute
// stands for any moment in it, unless its author gave the other's seconds, as a monitor does. A copy from another
// site was written with only that site's records in view.
func (r *Record) DatedAs(other *Record) bool {
	at, stated := r.StatedTime()
	if !stated {
		return false
	}
	minute := time.Minute.Milliseconds()
	inMinute := func(moment int64) bool { return at%minute == 0 && at < moment && moment < at+minute }
	same := other.CareTime() == at || other.At() == at
	switch {
	case !same && !inMinute(other.CareTime()) && !inMinute(other.At()):
		return false
	case r.Origin() != "":
		return other.Origin() != ""
	}
	return same || r.ID.Phone != other.ID.Phone || other.Untimed()
}

// FollowsInMinute reports whether a record is dated as another is, and was written with that one in view.
func (k Knowledge) FollowsInMinute(r, other *Record) bool {
	return r.DatedAs(other) && k.WroteAfter(r, other)
}

// tellsOfArrival reports whether a registration says who came and where to, and so is true of a moment.
func (r *Record) tellsOfArrival() bool { return r.Admits() || r.Field("ward") != "" }

// mends reports whether the record changes the details of a patient or a unit. A copy from another site does not.
func (r *Record) mends() bool {
	return (r.Kind == KindRegister && !r.tellsOfArrival() || r.Kind == KindBloodReceive || r.IsItem()) && r.Origin() == ""
}

// Overtakes reports whether an outside system dated a record before another. Such a system is shown no chart, so the record
// may correct the other, or may be an older one from a backlog.
func (r *Record) Overtakes(other *Record) bool {
	return r.ByOutsider() && r.DoneEarlier() && r.CareTime() < other.CareTime() && !r.DatedAs(other)
}

// AsMended moves each backdated change of details after the last record that its author had seen.
// An outside system's dated changes keep the order of their dates.
// The result may be the history that it is given.
func (k Knowledge) AsMended(ordered History) History {
	backdated := ordered.backdatedMends()
	if len(backdated) > 0 {
		ordered = slices.Clone(ordered)
	}
	for _, mend := range backdated {
		from := slices.Index(ordered, mend)
		for to := len(ordered) - 1; to > from; to-- {
			if r := ordered[to]; k.WroteAfter(mend, r) && (!mend.Overtakes(r) || !r.DoneEarlier() || !r.mends()) {
				ordered = slices.Insert(slices.Delete(ordered, from, from+1), to, mend)
				break
			}
		}
	}
	return ordered
}

// CurrentDetail is Current, for the records that give one detail. One that overtakes others stands beside them.
func (k Knowledge) CurrentDetail(h History) History {
	backdated := h.backdatedMends()
	unmended := slices.DeleteFunc(slices.Clone(h), func(r *Record) bool {
		return slices.ContainsFunc(backdated, func(mend *Record) bool { return k.WroteAfter(mend, r) && !mend.Overtakes(r) })
	})
	current := k.Current(unmended)
	for _, mend := range backdated {
		replaces := func(r *Record) bool { return !r.Overtakes(mend) && k.WroteAfter(r, mend) }
		if slices.ContainsFunc(current, mend.Overtakes) && slices.Contains(unmended, mend) && !slices.Contains(current, mend) && !slices.ContainsFunc(h, replaces) {
			current = slices.Insert(current, 0, mend)
		}
	}
	return current
}

// backdatedMends gives the last of those that are within reach, in history order.
func (h History) backdatedMends() History {
	found := slices.DeleteFunc(slices.Clone(h), func(r *Record) bool { return !r.DoneEarlier() || !r.mends() })
	return Tail(found.InHistoryOrder(), Reach(len(h)))
}
