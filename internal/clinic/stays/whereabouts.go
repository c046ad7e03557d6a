package stays

import (
	"cmp"
	"slices"

	"lifeboat/internal/clinic/kinds"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/phrase"
)

// Whereabouts is where a patient is, or may be.
type Whereabouts struct {
	Place Place `json:"place"`
	// Home is the ward and bed that stay the patient's while Place is one that no phone belongs to.
	Home *Place `json:"home,omitempty"`
	// Claimed are the wards that may have the patient, while records disagree or are under To sort. Each one's board lists them.
	Claimed []string `json:"claimed,omitempty"`
	// ClaimedBeds are the beds that those records give.
	ClaimedBeds []Place `json:"claimed_beds,omitempty"`
}

func (w *Whereabouts) claim(place Place) {
	if place.Ward != "" && !slices.Contains(w.Claimed, place.Ward) && len(w.Claimed) < record.LeastReach {
		w.Claimed = append(w.Claimed, place.Ward)
	}
	if place.Ward != "" && place.Bed != "" && len(w.ClaimedBeds) < record.LeastReach {
		w.ClaimedBeds = append(w.ClaimedBeds, place)
	}
}

// Whereabouts follows the patient's registrations and moves, and raises the records that disagree on where they are.
// If the wristband may be on several people, their registrations can name different wards without disagreeing.
func (c *Chart) Whereabouts(in *record.Inbox, sharedBand bool) Whereabouts {
	j := c.journey(in.Site)
	w := Whereabouts{Place: j.now}
	if j.home != j.now && j.home.Ward != "" {
		w.Home = &j.home
	}
	if disputed := c.disputedPlaces(sharedBand); len(disputed) > 0 {
		in.Raise(record.AlertPlace, phrase.Say("alert.place"), disputed, PlaceInWords)
		for _, r := range disputed.Of(record.KindMove, record.KindRegister) {
			w.claim(PlaceOf(r))
		}
		// If a discharge is disputed, the patient may have left, and come back to the ward that has triaged them since.
		if triage := c.Triages().Last(); triage != nil && slices.ContainsFunc(disputed.Of(record.KindDischarge), func(r *record.Record) bool { return c.after(triage, r) }) {
			w.claim(Place{Ward: in.Site.WardOf(triage)})
		}
	}
	if sharedBand {
		c.claimForEachWearer(&w)
	}
	c.raiseOverruled(in)
	if last := c.Last(); last.Discharge != nil { // a patient who may be back is where that care was given
		for _, r := range last.unfiled {
			w.claim(Place{Ward: cmp.Or(PlaceOf(r).Ward, in.Site.WardOf(r))})
		}
	}
	return w
}

// journey goes through every stay, since one whose arrival names no ward goes on in the ward of the stay before.
// Within a stay, the registrations give the first place and the moves follow.
func (c *Chart) journey(site record.Site) journey {
	j := journey{staffed: site.Staffed}
	if first := c.firstRecord(); first != nil {
		j.to(Place{Ward: site.WardOf(first)}, first)
	}
	for i, s := range c.Stays {
		j.now.Bed = ""
		j.home.Bed = ""
		first := cmp.Or(s.firstEssential(), s.Arrival)
		if i > 0 && (c.names.filed[s.Arrival] != nil || !c.IsAbout(first, c.Stays[i-1].Arrival.Band())) {
			ward := site.WardOf(first)
			if filing := c.names.filings[s.Arrival.ID]; ward == "" && filing != nil { // an outside system is in no ward
				ward = site.WardOf(filing)
			}
			j.to(Place{Ward: ward}, first)
		}
		for _, r := range slices.Concat(s.Landmarks.Of(record.KindRegister), s.Landmarks.Of(record.KindMove)) {
			if c.isCurrent(r) {
				j.to(PlaceOf(r), r)
			}
		}
		j.lastOfStay = append(j.lastOfStay, j.now)
	}
	return j
}

// Places gives where the patient last was in each stay.
func (c *Chart) Places(site record.Site) []Place { return c.journey(site).lastOfStay }

// firstRecord gives the record whose author's ward has the patient until another is named. It is one that every reader
// keeps, which after a split may not be the chart's very first.
func (c *Chart) firstRecord() *record.Record {
	for _, r := range c.history {
		if r.First || slices.Contains([]string{record.KindRegister, record.KindMove, record.KindDischarge, record.KindMerge, record.KindSplit}, r.Kind) {
			return r
		}
	}
	return nil
}

// isCurrent is false of care from between two stays that is yet to be sorted. It says nothing of a patient who has arrived since.
func (c *Chart) isCurrent(r *record.Record) bool {
	last := c.Last()
	return !c.unfiled[r] || last.mayBePaperwork || last.Discharge != nil
}

// disputedPlaces gives the records that each say where the patient is now, or how they left, if those disagree.
func (c *Chart) disputedPlaces(sharedBand bool) record.History {
	last := c.Last()
	if last.Discharge != nil {
		discharges := c.Current(last.Landmarks.Of(record.KindDischarge).InHistoryOrder())
		if c.Death != nil || !discharges.Differ(OutcomeOf) {
			return nil
		}
		return discharges
	}
	moves := slices.DeleteFunc(last.Landmarks.Of(record.KindMove), func(r *record.Record) bool { return !c.isCurrent(r) })
	current := c.Current(moves.InHistoryOrder())
	disagree := current.Differ(func(r *record.Record) string { return WardKey(r.Field("ward")) + " " + r.Field("bed") })

	if !sharedBand {
		current = record.Weave(current, c.standingRegistrations(moves))
	}
	inWards := slices.DeleteFunc(slices.Clone(current), func(r *record.Record) bool { return r.Field("ward") == "" })
	disagree = disagree || inWards.Differ(func(r *record.Record) string { return WardKey(r.Field("ward")) })
	inBeds := slices.DeleteFunc(slices.Clone(current), func(r *record.Record) bool { return r.Field("bed") == "" })
	disagree = disagree || inBeds.Differ((*record.Record).Band) && inBeds.Differ(func(r *record.Record) string { return record.KeyOf(r.Field("bed")) })

	for _, d := range record.Tail(c.disputes, record.LeastReach) {
		if c.InLast(d.discharge) && c.overruling(d) == nil {
			current = record.Weave(current, record.History{d.claim, d.discharge}.InHistoryOrder())
			disagree = true
		}
	}
	if !disagree {
		return nil
	}
	return current
}

// overruling gives the first move whose author knew of a dispute, and so says where the patient is. It is nil if there is none.
// A move from paper that is dated before the discharge says only where they were.
func (c *Chart) overruling(d dispute) *record.Record {
	for _, move := range record.Tail(c.Last().Landmarks.Of(record.KindMove), record.LeastReach) {
		if c.isCurrent(move) && c.WroteAfter(move, d.discharge) && c.WroteAfter(move, d.claim) && c.after(move, d.discharge) {
			return move
		}
	}
	return nil
}

// raiseOverruled raises a discharge that was overruled so long afterwards that the patient may have left and come back.
// All from before it would then be of another stay, even the vital signs, which not every reader keeps.
func (c *Chart) raiseOverruled(in *record.Inbox) {
	if len(c.disputes) == 0 || c.Last().Discharge != nil {
		return
	}
	d := c.disputes[len(c.disputes)-1]
	move := c.overruling(d)
	if move == nil || !c.InLast(d.discharge) {
		return
	}
	timeToReturn := d.discharge.UncheckedTime() || move.UncheckedTime() || move.CareTime()-d.discharge.CareTime() > record.CloseCare.Milliseconds() || move.CareTime() < d.discharge.CareTime()
	if timeToReturn {
		advice := phrase.Say("alert.overruled")
		in.Raise(record.AlertStay, advice, record.History{d.discharge}, PlaceInWords)
	}
}

// RaiseSpareDischarge raises a second discharge that no arrival accounts for, if it may have ended the return that staff have
// confirmed. They may only have meant that the patient came back after the first. Any care that surely follows it settles that.
func (c *Chart) RaiseSpareDischarge(in *record.Inbox, say record.Describer) {
	last := c.Last()
	if len(c.Stays) < 2 || last.Discharge != nil || c.names.filed[last.Arrival] == nil {
		return
	}
	before := c.Stays[len(c.Stays)-2]
	discharges := before.Landmarks.Of(record.KindDischarge)
	accountedFor := len(discharges) < 2 && (len(before.arrivals) > 0 || before == c.Stays[0])
	// Only an author who knew of both the first discharge and the return can have meant a later one as paperwork.
	sinceReturn := func(spare *record.Record) bool {
		return spare != discharges[0] && c.after(spare, last.Arrival) && (!c.knew(spare, last.Arrival) || !c.knew(spare, discharges[0]))
	}
	if accountedFor || !before.Unconfirmed && !slices.ContainsFunc(record.Tail(discharges, record.LeastReach), sinceReturn) {
		return
	}
	for _, spare := range record.Tail(discharges, record.LeastReach) {
		follows := func(r *record.Record) bool { return (r == last.Arrival || showsPresence(r)) && c.surelyAfter(r, spare) }
		if !slices.ContainsFunc(last.Records, follows) {
			in.Raise(record.AlertPlace, phrase.Say("alert.place"), record.History{last.Arrival, spare}, say)
			return
		}
	}
}

// MayHaveEnded reports whether the latest stay is open, though it has a discharge that stands.
func (c *Chart) MayHaveEnded() bool {
	return c.Last().Discharge == nil && len(c.Last().Doubtful.Of(record.KindDischarge)) > 0
}

// standingRegistrations gives the present stay's registrations whose wards nothing has replaced. Once the patient has moved, only a move can.
func (c *Chart) standingRegistrations(moves record.History) record.History {
	placing := slices.DeleteFunc(c.Last().Records.Of(record.KindRegister), func(r *record.Record) bool { return r.Field("ward") == "" })
	placing = record.Tail(placing, record.LeastReach)
	if len(moves) == 0 {
		return c.Current(placing)
	}
	return slices.DeleteFunc(slices.Clone(placing), func(r *record.Record) bool {
		return slices.ContainsFunc(record.Tail(moves, record.LeastReach), func(move *record.Record) bool {
			switch {
			case c.WroteAfter(move, r):
				return true
			case !c.IsAbout(move, r.Band()):
				return false
			case c.after(r, move):
				return !r.Admits() && !c.names.isNew(r) // it only restates the patient's details
			}
			// An outside system, or a phone of an earlier release, does not say which registration it had seen.
			return !slices.ContainsFunc(placing, func(seen *record.Record) bool { return c.WroteAfter(move, seen) })
		})
	})
}

// Kinds are the records that can say whether a patient is in care, and where. A missing dose or set of vital signs is
// not taken to hide a return.
var Kinds = kinds.With(kinds.Places)

var measuredKinds = kinds.With(kinds.Measured)
