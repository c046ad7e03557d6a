package stays

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"lifeboat/internal/clinic/kinds"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// atTheDoor is how long before an arrival is recorded the new stay's care may have begun.
const atTheDoor = 6 * time.Hour

// File divides a patient's records into stays.
func File(h record.History, k record.Knowledge) *Chart {
	c := &Chart{
		timing: newTiming(h, k), history: h, names: readNames(h, k),
		placed: map[string]bool{}, bounds: map[*record.Record]int{}, stayOf: map[*record.Record]*Stay{}, unfiled: map[*record.Record]bool{},
		backdatedAdmission: map[*record.Record]*record.Record{}, gainsaid: map[*record.Record]bool{},
	}
	deaths := slices.DeleteFunc(h.Of(record.KindDischarge), func(r *record.Record) bool { return !Died(r) })
	deaths = k.InCareOrder(deaths)
	c.Death = deaths.Last()

	c.isSettled = c.settled()
	periods := c.divide()
	c.noteFirstFiled(periods)
	c.noteMovedBack(periods)
	periodOf := make([]int, len(h))
	for i, r := range h {
		if r.Struck {
			continue
		}
		if r.Missing && r.Kind == record.KindMove {
			c.missingMoves = append(record.Tail(c.missingMoves, record.LeastReach), r)
		}
		at, sure := c.periodOf(r, periods)
		for c.outlasts(r, periods[at].Discharge) {
			at, sure = at+1, false
		}
		periodOf[i] = at
		if !sure {
			periods[at].unfiled = append(periods[at].unfiled, r)
		}
	}
	periods[len(periods)-1].Discharge = c.Death
	c.join(periods)
	c.doubtClocks(periods, periodOf)

	for i, r := range h {
		if stay := periods[periodOf[i]]; r.Stands() && r.Movable() {
			stay.Records = append(stay.Records, r)
		}
	}
	c.Stays = slices.DeleteFunc(c.Stays, func(s *Stay) bool { return len(s.Records)+len(s.arrivals) == 0 })
	discharges := record.Tail(slices.DeleteFunc(h.Of(record.KindDischarge), isPlan), record.LeastReach)
	for _, s := range c.Stays {
		c.restateDischarge(s)
		c.doubtStraddled(s, discharges)
		c.summarise(s)
		if s.Discharge != nil {
			c.end(s, deaths)
		}
		if s != c.Last() {
			for _, r := range s.Records {
				c.stayOf[r] = s
			}
		}
	}
	for _, d := range c.disputes {
		s := cmp.Or(c.stayOf[d.discharge], c.Last())
		s.Doubtful = append(s.Doubtful, d.discharge)
		s.Unconfirmed = true
	}
	c.Last().thinVitals()
	for _, r := range c.Last().unfiled {
		c.unfiled[r] = true
	}
	return c
}

// noteFirstFiled finds when staff have said that the patient was back by. To sort does not list the vital signs and fluids
// that followed, so those must go with it.
func (c *Chart) noteFirstFiled(periods []*Stay) {
	for _, r := range c.history {
		if c.names.filed[r] == nil || !showsPresence(r) {
			continue
		}
		at, _ := c.periodOf(r, periods)
		if period := periods[at]; at > 0 && len(period.arrivals) > 0 && c.after(r, periods[at-1].Discharge) {
			period.firstFiled = slices.MinFunc(record.History{r, cmp.Or(period.firstFiled, r)}, record.ByTimeOfCare)
		}
	}
}

// noteMovedBack finds the moves that say that the patient is back, before any arrival does. What follows one goes with it, such as a request for a test.
func (c *Chart) noteMovedBack(periods []*Stay) {
	for _, r := range c.history.Of(record.KindMove) {
		if at, sure := c.periodOf(r, periods); !sure && at > 0 {
			periods[at].movedBack = slices.MinFunc(record.History{r, cmp.Or(periods[at].movedBack, r)}, record.ByTimeOfCare)
		}
	}
}

// periodOf gives the index of the period that a record is in, and whether that is beyond doubt.
func (c *Chart) periodOf(r *record.Record, periods []*Stay) (at int, sure bool) {
	if len(periods) == 1 {
		return 0, true
	}
	named := c.names.named(r)
	if _, bounds := c.bounds[r]; bounds || named == nil {
		return c.periodByTime(r, periods)
	}
	if _, bounds := c.bounds[named]; !bounds && named.Kind == record.KindDischarge { // it only restates how an earlier stay ended
		named = cmp.Or(c.names.named(named), named)
	}
	at, sure = c.periodByTime(named, periods)
	if c.names.filed[r] != nil {
		return at, true
	}
	// A fluid is never under To sort by itself, so it follows the care that staff have filed, whichever stay its phone showed.
	if last := len(periods) - 1; r.Kind == record.KindFluids && periods[last].firstFiled != nil && !r.UncheckedTime() &&
		r.CareTime() >= periods[last].firstFiled.CareTime() && c.after(r, periods[last-1].Discharge) {
		return last, true
	}
	// Whoever had not heard of the discharge could not have known that the patient might be back. And paperwork that gives
	// a time of care after the discharge contradicts itself.
	if end := periods[at].Discharge; end != nil && c.after(r, end) && (!c.knew(r, end) || showsPresence(r) && (r.DoneEarlier() || c.sinceFiledReturn(r, periods))) {
		at, _ = c.periodByTime(r, periods)
		back := periods[at].arrivals
		return at, !showsPresence(r) || c.followsDeath(r) || len(back) > 0 && c.knew(r, back[0]) && !c.knew(r, end)
	}
	return at, sure || !showsPresence(r)
}

// sinceFiledReturn reports whether a record was written when the patient was back, as staff have only since said.
// If its author had seen that care and still called theirs paperwork, it notes that the two disagree.
func (c *Chart) sinceFiledReturn(r *record.Record, periods []*Stay) bool {
	back := periods[len(periods)-1].arrivals
	if len(back) == 0 || c.names.filed[back[0]] == nil || r.CareTime() < back[0].CareTime() {
		return false
	}
	seen := c.knew(r, back[0])
	c.gainsaid[r] = seen && !c.typedAfter(r, c.names.filings[back[0].ID])
	return !seen || c.gainsaid[r]
}

// periodByTime is periodOf for a record that names no stay.
func (c *Chart) periodByTime(r *record.Record, periods []*Stay) (at int, sure bool) {
	at, bounds := c.bounds[r]
	if !bounds {
		at = sort.Search(len(periods)-1, func(i int) bool { return !c.isPast(r, periods[i].Discharge, periods[i+1].arrivals) })
		// A return that is dated before a forgotten discharge takes no care from before the discharge that it does follow.
		if at >= 2 && len(periods[at].arrivals) > 0 && len(periods[at-1].arrivals) == 0 {
			if earlier := periods[at-2].Discharge; c.after(periods[at].arrivals[0], earlier) && !c.after(r, earlier) && !c.after(r, periods[at-1].Discharge) {
				return c.periodByTime(r, periods[:at-1])
			}
		}
	}
	period := periods[at]
	present := (showsPresence(r) || bounds && r.Kind != record.KindDischarge) && !c.followsDeath(r)
	sinceFiled := period.firstFiled != nil && r.CareTime() >= period.firstFiled.CareTime()
	if at > 0 && !sinceFiled && !c.sinceArrival(r, period.arrivals) {
		landmark := r.Kind == record.KindDischarge || r.Kind == record.KindRegister
		sinceMove := period.movedBack != nil && !landmark && c.after(r, period.movedBack)
		if !bounds && (!present && !sinceMove || present && isVitals(r) && len(period.arrivals) > 0) {
			return at - 1, true
		}
		return at, !present
	}
	if period.mayBePaperwork {
		return at, !present
	}
	return at, !present || period.Discharge == nil || !c.mayBeReturn(r, period.Discharge)
}

// mayBeReturn reports whether care that is dated before a discharge may follow the patient's leaving, since the discharge
// does not say when that was. It may if it is a move or a triage that was typed afterwards, or is on a wristband that was
// never registered and that the discharge's author did not know of, after the stay had long been quiet. An urgent
// triage there may be an arrival, so it is enough that the stay has no later care.
func (c *Chart) mayBeReturn(r, discharge *record.Record) bool {
	if len(c.Merges) > 0 && !c.placed[r.Band()] && !c.IsAbout(discharge, r.Band()) {
		urgent := r.Kind == record.KindTriage && (Category(r) == "red" || Category(r) == "yellow")
		quiet := r.CareTime() - c.lastCareBefore(discharge)
		return discharge.Untimed() && (quiet > atTheDoor.Milliseconds() || quiet >= 0 && urgent)
	}
	return (r.Kind == record.KindMove || r.Kind == record.KindTriage) && c.mayFollow(r, discharge)
}

// lastCareBefore is the time of the last record that is dated before a discharge, on the wristbands that were registered.
func (c *Chart) lastCareBefore(discharge *record.Record) int64 {
	if c.careTimes == nil {
		c.careTimes = []int64{0}
		for _, r := range c.history {
			if r.Stands() && c.placed[r.Band()] && (showsPresence(r) || r.Kind == record.KindRegister) {
				c.careTimes = append(c.careTimes, r.CareTime())
			}
		}
		slices.Sort(c.careTimes)
	}
	later, _ := slices.BinarySearch(c.careTimes, discharge.CareTime()+1)
	return c.careTimes[max(later-1, 0)]
}

// isPast reports whether a record belongs after a discharge. It is given the arrivals that follow that, since a return
// is dated before a discharge that was forgotten.
func (c *Chart) isPast(r, discharge *record.Record, next record.History) bool {
	if c.after(r, discharge) {
		return true
	}
	if len(next) == 0 || c.after(next[0], discharge) {
		return false
	}
	if c.names.filed[next[0]] != nil && next[0].UncheckedTime() { // the discharge was not forgotten, if the return's clock was slow
		return c.WroteAfter(r, next[0]) && !r.DoneEarlier()
	}
	return c.sinceArrival(r, next) && (c.typedAfter(r, discharge) || c.typedAfter(r, next[0]))
}

// sinceArrival reports whether the first of a period's arrivals accounts for a record.
func (c *Chart) sinceArrival(r *record.Record, arrivals record.History) bool {
	return len(arrivals) > 0 && (r.CareTime() >= arrivals[0].CareTime()-atTheDoor.Milliseconds() || c.after(r, arrivals[0]))
}

// showsPresence reports whether a record is of care that needs the patient to be here. One whose body is missing does not count,
// since staff could not tell how to file it.
func showsPresence(r *record.Record) bool {
	switch r.Kind {
	case record.KindMove:
		return !r.Missing && !isPlan(r)
	case record.KindReferralReceived: // it would have admitted the patient, had their discharge been recorded
		return !r.Missing
	case record.KindTask: // any other may be planned for a patient who has left
		task := event.PlainName(r.Field("task"))
		return (task == "tourniquet" || task == "packs") && r.Field("done") == ""
	}
	return r.Descriptor().Is(kinds.Presence) && !r.Missing && !r.Stops() && !r.NotDone() && r.Field("given") != "false" && !r.IsAddendum()
}

// join makes the chart's stays from its periods. A period that holds only paperwork, or care that is yet to be sorted, is
// replaced by the stay before it.
func (c *Chart) join(periods []*Stay) {
	for i, period := range periods {
		movedBack := func(move *record.Record) bool { return c.typedAfter(move, c.Last().Discharge) }
		isStay := i == 0 || len(period.arrivals) > 0 || slices.ContainsFunc(period.unfiled.Of(record.KindMove), movedBack) ||
			period.Discharge != nil && len(period.unfiled.Of(record.KindTriage, record.KindMove)) > 0
		period.unfiled = slices.DeleteFunc(period.unfiled, c.isSettled)
		period.Doubtful = slices.DeleteFunc(slices.Clone(period.unfiled), isVitals)
		if end := period.Discharge; end != nil {
			// Whichever stay the earlier records were of, the patient has left since.
			period.unfiled = slices.DeleteFunc(period.unfiled, func(r *record.Record) bool { return c.Death != nil || !c.mayBeReturn(r, end) })
		}
		if end := period.Discharge; end != nil && !Died(end) {
			period.leavings = record.History{end}
		}
		if isStay {
			c.Stays = append(c.Stays, period)
			continue
		}
		last := c.Last()
		if period.Discharge != nil {
			// A second discharge whose author had not seen the first may have ended a stay whose arrival is not recorded.
			unaware := c.Unaware(period.Discharge, last.Discharge) && (len(period.Doubtful) > 0 || !repeatsLeaving(period.Discharge, last.Discharge))
			if !c.IsAbout(period.Discharge, last.Discharge.Band()) || unaware {
				last.Doubtful = append(last.Doubtful, period.Discharge)
			}
			last.Discharge = period.Discharge
			last.leavings = append(last.leavings, period.leavings...)
			last.unfiled = nil
		}
		last.unfiled = append(last.unfiled, period.unfiled...)
		last.Doubtful = append(last.Doubtful, period.Doubtful...)
		periods[i] = last
	}
}

// restateDischarge lets a later discharge in an ended stay change how that ended. If it is dated before some of the stay's
// care, or names a record of another stay, it may instead have ended a stay of its own.
func (c *Chart) restateDischarge(s *Stay) {
	if len(s.leavings) == 0 {
		return
	}
	died := Died(s.Discharge)
	care := record.Tail(append(s.Records.Of(record.KindTriage, record.KindMove), record.Tail(s.arrivals, max(len(s.arrivals)-1, 0))...), record.LeastReach)
	for _, r := range s.Records.Of(record.KindDischarge) {
		if _, bounds := c.bounds[r]; bounds || isPlan(r) || Died(r) || c.followsDeath(r) && died || !c.knew(r, s.leavings.Last()) {
			continue
		}
		careFollows := slices.ContainsFunc(care, func(later *record.Record) bool { return c.after(later, r) })
		if named := c.names.named(r); !died && (careFollows || named != nil && !slices.Contains(s.Records, named)) {
			s.Doubtful = append(s.Doubtful, r)
		}
		if careFollows {
			continue
		}
		s.leavings = append(s.leavings, r)
		if !died {
			s.Discharge = r
		}
	}
}

// doubtStraddled marks the care that a discharge separates from the rest of its stay, since that may be two stays.
// If an earlier stay's discharge does so and this one is open, the care goes under To sort, whichever stay it names.
// The earlier stays must be in stayOf already.
func (c *Chart) doubtStraddled(s *Stay, discharges record.History) {
	if len(c.Stays) == 1 && len(discharges) < 2 {
		return
	}
	care := slices.DeleteFunc(s.Records.Of(Kinds...), func(r *record.Record) bool { return !showsPresence(r) && !r.Admits() })
	own := s.Records.Of(record.KindDischarge)
	var measured record.History // which would be in an open stay's flowsheet
	if s.Discharge == nil {
		measured = slices.DeleteFunc(s.Records.Of(measuredKinds...), isVitals)
	}
	for _, d := range discharges {
		follows := func(r *record.Record) bool { return c.after(r, d) || c.typedUp[d] && r.CareTime() > d.CareTime() }
		ofEarlierStay := c.stayOf[d] != nil
		inside := slices.ContainsFunc(care, follows) && (s.Discharge == nil || slices.ContainsFunc(own, follows))
		if ofEarlierStay && c.saidToFollow(s, d) || !ofEarlierStay && !inside {
			continue
		}
		for _, r := range slices.Concat(care, measured) {
			if follows(r) || c.names.filed[r] != nil || c.isSettled(r) {
				continue
			}
			s.Doubtful = append(s.Doubtful, r)
			if s.Discharge == nil && ofEarlierStay {
				s.unfiled = append(s.unfiled, r)
				s.mayBePaperwork = s.mayBePaperwork || len(s.arrivals) > 0 && r == s.arrivals[0]
			}
		}
	}
}

// saidToFollow reports whether staff have knowingly put a stay after a discharge that is dated later, as a forgotten one is.
func (c *Chart) saidToFollow(s *Stay, discharge *record.Record) bool {
	if len(s.arrivals) == 0 || c.after(s.arrivals[0], discharge) {
		return false
	}
	arrival := s.arrivals[0]
	return c.names.filed[arrival] != nil || c.knew(discharge, arrival) || c.names.isNew(arrival) && c.knew(arrival, discharge)
}
