package stays

import (
	"cmp"
	"slices"
	"sort"

	"lifeboat/internal/clinic/record"
)

// This file finds where each stay begins and ends. file.go then puts the other records between those points.

// A dispute is a discharge that ends nothing, and the record that says that the patient is still here.
type dispute struct{ discharge, claim *record.Record }

// divide gives the time up to each discharge as one stay, and then the time since the last, each with its arrivals.
// Some may turn out to hold only paperwork.
func (c *Chart) divide() []*Stay {
	arrivals, discharges := c.arrivalsAndDischarges()
	// following[i] has the discharges that come after exactly i of the arrivals.
	following := make([]record.History, len(arrivals)+1)
	for _, discharge := range discharges {
		i := c.arrivalsEndedBy(discharge, arrivals, following)
		if earlier := following[i].Last(); earlier != nil && c.names.named(discharge) != nil && c.knew(discharge, earlier) {
			continue // it restates how a stay ended, and says nothing of what has happened since
		}
		following[i] = append(following[i], discharge)
	}
	all := []*Stay{{}}
	for i, discharges := range following {
		if i > 0 {
			open := all[len(all)-1]
			open.arrivals = append(open.arrivals, arrivals[i-1])
			c.bounds[arrivals[i-1]] = len(all) - 1
		}
		for _, discharge := range discharges {
			all[len(all)-1].Discharge = discharge
			c.bounds[discharge] = len(all) - 1
			all = append(all, &Stay{})
		}
	}
	if c.Death != nil {
		c.bounds[c.Death] = len(all) - 1
	}
	return all
}

// arrivalsAndDischarges gives both in order of care. It leaves out deaths, whatever follows one, and the discharges that are
// in dispute, which it notes.
func (c *Chart) arrivalsAndDischarges() (arrivals, discharges record.History) {
	var landmarks record.History
	for _, r := range c.history {
		places := r.Kind == record.KindRegister || r.Kind == record.KindMove || r.Kind == record.KindDischarge
		if (places && r.Stands() || c.names.filed[r] == r) && !isPlan(r) && !Died(r) && !c.followsDeath(r) {
			landmarks = append(landmarks, r)
		}
	}
	landmarks = c.InCareOrder(landmarks)
	var inCare record.History // the last arrival or move of each wristband that has not been discharged since
	for i, r := range landmarks {
		newBand := !c.placed[r.Band()] && (len(discharges) == 0 || !c.IsAbout(r, discharges.Last().Band()))
		c.placed[r.Band()] = true
		arrives := c.arrives(r, newBand)
		if arrives {
			arrivals = append(arrivals, r)
		}
		switch {
		case arrives && r.Kind == record.KindRegister || r.Kind == record.KindMove && c.names.named(r) == nil:
			inCare = slices.DeleteFunc(inCare, func(old *record.Record) bool { return old.Band() == r.Band() })
			inCare = append(record.Tail(inCare, record.LeastReach), r)
		case r.Kind == record.KindDischarge:
			inCare = slices.DeleteFunc(inCare, func(old *record.Record) bool { return c.IsAbout(r, old.Band()) })
			claim := cmp.Or(inCare.Last(), c.concurrentMove(landmarks, i), c.unseenArrival(landmarks[:i], r))
			if claim != nil && !c.cameBack(landmarks[i+1:], r, claim) {
				c.disputes = append(c.disputes, dispute{r, claim})
			} else {
				discharges = append(discharges, r)
				c.wasDisputed[r] = claim != nil
			}
		}
	}
	return arrivals, discharges
}

// cameBack reports whether the next landmark after a discharge admits the patient again, in the knowledge of it and of the
// record that disputes it. That says that they did leave.
func (c *Chart) cameBack(later record.History, discharge, claim *record.Record) bool {
	for _, r := range record.Head(later, record.LeastReach) {
		if r.Kind == record.KindDischarge || c.names.isNew(r) {
			return r.Kind != record.KindDischarge && c.knew(r, discharge) && c.knew(r, claim) && c.after(r, claim) && c.after(r, discharge)
		}
		if c.knew(r, discharge) && c.after(r, discharge) {
			return false // a move has overruled the discharge, and care has gone on in the same stay
		}
	}
	return false
}

// arrives reports whether a record says that the patient has come. Any other registration only changes their details.
func (c *Chart) arrives(r *record.Record, newBand bool) bool {
	if c.names.isNew(r) {
		return true
	}
	return r.Kind == record.KindRegister && c.names.named(r) == nil && (newBand || r.Admits() || r.Field("ward") != "")
}

// concurrentMove gives the move just before or just after the discharge at an index, if neither author knew of the other's record.
func (c *Chart) concurrentMove(landmarks record.History, at int) *record.Record {
	discharge := landmarks[at]
	nearest := func(step int) *record.Record {
		for i, n := at+step, 0; i >= 0 && i < len(landmarks) && n < record.LeastReach; i, n = i+step, n+1 {
			switch r := landmarks[i]; {
			case !c.IsAbout(discharge, r.Band()):
			case c.arrives(r, false), r.Kind == record.KindDischarge && c.WroteAfter(discharge, r):
				return nil
			case r.Kind == record.KindMove:
				return r
			}
		}
		return nil
	}
	if move := nearest(+1); move != nil && c.Unaware(move, discharge) && !move.ByOutsider() && !move.DoneEarlier() {
		return move
	}
	if move := nearest(-1); move != nil && c.Unaware(move, discharge) && !c.Outdates(discharge, move) {
		return move
	}
	return nil
}

// unseenArrival gives an arrival that a discharge's author had not seen, if it is in another ward than the one that they knew of.
func (c *Chart) unseenArrival(before record.History, discharge *record.Record) *record.Record {
	var unseen record.History
	knownWard := ""
	for _, r := range slices.Backward(record.Tail(before, record.LeastReach)) {
		if r.Kind == record.KindDischarge {
			break
		}
		switch ward := r.Field("ward"); {
		case ward == "":
		case c.WroteAfter(discharge, r):
			knownWard = cmp.Or(knownWard, ward)
		case knownWard == "" && c.arrives(r, false) && c.Unaware(r, discharge):
			unseen = append(unseen, r)
		}
	}
	return slices.DeleteFunc(unseen, func(r *record.Record) bool { return knownWard == "" || SameWard(r.Field("ward"), knownWard) }).Last()
}

// arrivalsEndedBy gives how many of the arrivals come before a discharge. It is told where the earlier discharges have been put.
func (c *Chart) arrivalsEndedBy(discharge *record.Record, arrivals record.History, following []record.History) int {
	ended := sort.Search(len(arrivals), func(i int) bool { return c.after(arrivals[i], discharge) })
	named := c.names.named(discharge)
	returns := func(arrival *record.Record) bool {
		if arrival == named || !c.names.isNew(arrival) {
			return c.mayFollow(arrival, discharge)
		}
		return c.names.filed[arrival] != nil || c.knew(arrival, discharge) || named != nil && c.after(arrival, named)
	}
	// A return may be dated before an arrival of the last stay that was typed with no time.
	for i := ended - 2; i >= max(ended-record.LeastReach, 0) && len(following[i+1]) == 0 && len(following[ended]) == 0; i-- {
		if back := arrivals[i]; c.names.isNew(back) && c.typedAfter(back, discharge) && returns(back) {
			copy(arrivals[i:], arrivals[i+1:ended])
			arrivals[ended-1] = back
		}
	}
	for n := 0; ended > 0 && n < record.LeastReach && returns(arrivals[ended-1]); n++ {
		ended--
	}
	if ended == 0 && len(following[0]) == 0 {
		// A return that was typed with its time can be dated before a first arrival that was typed with none.
		typedFirst := slices.IndexFunc(record.Head(arrivals, record.LeastReach), func(r *record.Record) bool { return c.typedAfter(discharge, r) })
		if typedFirst > 0 && !arrivals[typedFirst].DoneEarlier() {
			copy(arrivals, append(record.History{arrivals[typedFirst]}, arrivals[:typedFirst]...))
		}
	}
	if ended == len(arrivals) || c.names.filed[arrivals[ended]] != nil || !c.typedAfter(discharge, arrivals[ended]) {
		return ended
	}
	// The discharge is dated before an arrival that was typed first. If no stay was open for it to end, it ends that arrival's.
	own := slices.Index(record.Head(arrivals[ended:], record.LeastReach), named)
	if earlier := following[ended].Last(); earlier == nil {
		if ended > 0 || c.caredBefore(discharge, arrivals[0], nil) {
			return ended
		}
	} else if own < 0 && discharge.At()-earlier.At() < arrivals[ended].At()-discharge.At() {
		return ended // it may be the earlier discharge, typed again
	} else if c.caredBefore(discharge, arrivals[ended], earlier) {
		return ended
	}
	c.typedUp[discharge] = true
	return ended + 1 + max(own, 0)
}

// caredBefore reports whether a discharge can end care that was typed before the next arrival, and given since any earlier discharge.
func (c *Chart) caredBefore(discharge, arrival, earlier *record.Record) bool {
	return slices.ContainsFunc(record.Head(c.history, record.Reach(len(c.history))), func(r *record.Record) bool {
		return r.Stands() && showsPresence(r) && c.typedAfter(arrival, r) && !c.after(r, discharge) && (earlier == nil || c.after(r, earlier))
	})
}

// surelyReturns reports whether the first arrival after a discharge can only be a return, and not that stay's paperwork.
func (c *Chart) surelyReturns(arrival, discharge *record.Record) bool {
	named := c.names.named(discharge)
	switch {
	case c.names.filed[arrival] != nil:
		return true
	case c.Unaware(arrival, discharge) && (clockUnchecked(arrival) || clockUnchecked(discharge)):
		return false // only their clocks put the two in order
	case named == arrival:
		return false // the discharge names this stay, and is dated before it
	case c.names.isNew(arrival):
		return c.after(arrival, discharge) || c.knew(arrival, discharge) || c.knew(discharge, arrival)
	}
	return c.after(arrival, discharge) && (arrival.DoneEarlier() || c.typedAfter(arrival, discharge))
}
