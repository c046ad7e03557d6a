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
	var all []*Stay
	var previous *record.Record
	add := func(arrived int, end *record.Record) {
		period := &Stay{arrivals: arrivals[:arrived], Discharge: end}
		period.mayBePaperwork = previous != nil && !c.surelyReturn(period.arrivals, previous)
		for _, r := range period.arrivals {
			c.bounds[r] = len(all)
		}
		c.bounds[cmp.Or(end, c.Death)] = len(all)
		all = append(all, period)
		arrivals = arrivals[arrived:]
		previous = end
	}
	for _, discharge := range discharges {
		ended := c.arrivalsEndedBy(discharge, arrivals, previous)
		named := c.names.named(discharge)
		namesEnded := named != nil && previous != nil && !slices.Contains(record.Head(arrivals, record.LeastReach), named) &&
			(named.Kind == record.KindDischarge || !c.after(named, previous))
		if restates := ended == 0 && namesEnded && c.knew(discharge, previous); !restates {
			add(ended, discharge)
		}
	}
	add(len(arrivals), nil)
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
	landmarks = c.afterTheirDischarges(c.InCareOrder(landmarks))
	var inCare record.History // the last arrival or move of each wristband that has not been discharged since
	for i, r := range landmarks {
		newBand := !c.placed[r.Band()] && (len(discharges) == 0 || !c.IsAbout(r, discharges.Last().Band()))
		c.placed[r.Band()] = true
		arrives := c.arrives(r, newBand)
		if arrives {
			arrivals = append(arrivals, r)
		} else if r.Admits() && r.DoneEarlier() && c.names.filed[r] == nil {
			c.backdatedAdmission[c.names.named(r)] = r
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
			case c.names.filed[r] == discharge: // staff have said that it was in the stay which this ended
			case r.Kind == record.KindMove && r.DoneEarlier() && c.WroteAfter(r, discharge): // paperwork settles nothing
			case c.arrives(r, false), r.Kind == record.KindDischarge && c.WroteAfter(discharge, r) && !c.isDisputed(r):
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

// isDisputed reports whether a discharge has been found to end nothing.
func (c *Chart) isDisputed(discharge *record.Record) bool {
	return slices.ContainsFunc(record.Tail(c.disputes, record.LeastReach), func(d dispute) bool { return d.discharge == discharge })
}

// unseenArrival gives an arrival that a discharge's author had not seen, if it is in another ward than the one that they knew of.
func (c *Chart) unseenArrival(before record.History, discharge *record.Record) *record.Record {
	var unseen record.History
	knownWard := ""
	for _, r := range slices.Backward(record.Tail(before, record.LeastReach)) {
		if r.Kind == record.KindDischarge && knownWard == "" && !c.knew(discharge, r) {
			return unseen.Last() // its author knew of neither that discharge nor the return, and so may have meant the stay before
		}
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
	if first := unseen.Last(); first != nil { // an author who had seen no ward can only have meant the first
		knownWard = cmp.Or(knownWard, first.Field("ward"))
	}
	return slices.DeleteFunc(unseen, func(r *record.Record) bool { return SameWard(r.Field("ward"), knownWard) }).Last()
}

// arrivalsEndedBy gives how many of the next arrivals surely come before a discharge. The others are left open.
func (c *Chart) arrivalsEndedBy(discharge *record.Record, arrivals record.History, previous *record.Record) int {
	named := c.names.named(discharge)
	namesOne := slices.Contains(record.Head(arrivals, record.LeastReach), named)
	mayBeLater := func(arrival *record.Record) bool {
		if discharge.DoneEarlier() && arrival.CareTime() > leftBy(discharge) && !c.knew(discharge, arrival) {
			return true // a discharge's time is taken as rounded only if its author had seen the arrival
		}
		if arrival == named || !c.names.isNew(arrival) {
			mayBeForgotten := c.mayFollow(arrival, discharge) || !discharge.DoneEarlier() && c.typedAfter(arrival, discharge)
			return c.after(arrival, discharge) || mayBeForgotten && (!namesOne || c.after(arrival, named))
		}
		return c.after(arrival, discharge) || c.knew(arrival, discharge) || named != nil && c.after(arrival, named) ||
			c.names.filed[arrival] != nil && (!c.knew(discharge, arrival) || c.MayBeLater(arrival, discharge) && c.knew(c.names.filings[arrival.ID], discharge))
	}
	ended := slices.IndexFunc(arrivals, mayBeLater)
	if ended < 0 {
		return len(arrivals)
	}
	next := arrivals[0]
	if earlier := c.backdatedAdmission[next]; earlier != nil && earlier.CareTime() <= leftBy(discharge) {
		return ended // that admission accounts for the discharge, so the arrival may be a return
	}
	// A stay that is typed up afterwards has a discharge that is dated before its arrival was typed.
	atOneSitting := ended == 0 && c.typedAfter(discharge, next) && discharge.Written()-next.Written() <= record.OnTime.Milliseconds()
	if atOneSitting && c.names.filed[next] == nil && c.canOnlyEnd(discharge, next, previous) && !c.caredForSince(discharge, next) {
		c.typedUp[discharge] = true
		return 1
	}
	return ended
}

// canOnlyEnd reports whether a discharge has no other stay to end than an arrival's. Care that was typed before that arrival
// may be of a stay that nobody registered, and the app names the latest stay if it knows of no other for the date.
func (c *Chart) canOnlyEnd(discharge, arrival, previous *record.Record) bool {
	earlierCare := func(r *record.Record) bool {
		return r.Stands() && showsPresence(r) && c.typedAfter(arrival, r) && (previous == nil || c.after(r, previous))
	}
	named := c.names.named(discharge) == arrival
	if previous == nil {
		// With one stay on the chart, a colleague has no other to name, though theirs may still be on paper.
		return discharge.ID.Phone == arrival.ID.Phone && (named || !slices.ContainsFunc(c.history, earlierCare))
	}
	return named && !slices.ContainsFunc(c.presencesSince(previous), earlierCare)
}

// caredForSince reports whether the chart already had the patient here after the time that a discharge gives, when that was
// typed. An arrival with no date does not count, since it may only have been typed late.
func (c *Chart) caredForSince(discharge, arrival *record.Record) bool {
	return arrival.DoneEarlier() || slices.ContainsFunc(c.presencesSince(discharge), func(r *record.Record) bool {
		return c.after(r, discharge) && !c.knew(r, discharge)
	})
}

// presencesSince gives the first care that is dated after a discharge.
func (c *Chart) presencesSince(discharge *record.Record) record.History {
	if c.presences == nil {
		c.presences = append(record.History{}, slices.DeleteFunc(c.history.Of(Kinds...), func(r *record.Record) bool { return !showsPresence(r) })...)
		slices.SortFunc(c.presences, record.ByTimeOfCare)
	}
	later := sort.Search(len(c.presences), func(i int) bool { return c.presences[i].CareTime() > leftBy(discharge) })
	return record.Head(c.presences[later:], record.LeastReach)
}

// surelyReturn reports whether the arrivals that follow a discharge are a return beyond doubt. They are if staff have said so,
// or if their dates and their typing agree on it.
func (c *Chart) surelyReturn(arrivals record.History, discharge *record.Record) bool {
	if len(arrivals) == 0 || c.names.filed[arrivals[0]] != nil {
		return len(arrivals) > 0
	}
	for _, arrival := range arrivals {
		dated, typed := c.after(arrival, discharge), c.typedAfter(arrival, discharge)
		aware := c.knew(arrival, discharge) || c.knew(discharge, arrival) || !c.Unaware(arrival, discharge)
		switch {
		case arrival != arrivals[0] && typed:
		case !aware && arrival.Band() == discharge.Band(), c.names.named(discharge) == arrival:
			return false
		case aware && c.names.isNew(arrival):
		case !dated || !typed && !arrival.DoneEarlier():
			return false
		}
	}
	return true
}
