package stays

import (
	"slices"
	"strings"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// timing says on which side of an arrival or a discharge a record lies.
type timing struct {
	record.Knowledge
	// typedUp has the discharges that are dated before their own arrival, since the whole stay was typed afterwards.
	typedUp map[*record.Record]bool
	// wasDisputed has the discharges that ended nothing until the patient was admitted again. Whoever wrote meanwhile was
	// shown an open stay, so naming it says nothing.
	wasDisputed map[*record.Record]bool
	// precedents has what each of the last discharges follows, if it was written with no server.
	precedents map[*record.Record]record.Precedents
}

func newTiming(h record.History, k record.Knowledge) timing {
	t := timing{k, map[*record.Record]bool{}, map[*record.Record]bool{}, map[*record.Record]record.Precedents{}}
	for i, r := range slices.Backward(h) {
		if r.Kind == record.KindDischarge && r.Entry.Fields != "" && len(t.precedents) < record.LeastReach {
			t.precedents[r] = h[:i+1].Precedents()
		}
	}
	return t
}

// precedes reports whether a record came before a discharge, by its edges or on its own phone, even if on another chart.
func (t timing) precedes(r, discharge *record.Record) bool {
	if discharge.Kind != record.KindDischarge || r.ByOutsider() {
		return false
	}
	return t.precedents[discharge].Has(r) || r.ID.Phone == discharge.ID.Phone && discharge.Knew(r)
}

// typedAfter reports whether a record was written after another: by what the two authors had seen, or else by their clocks.
func (t timing) typedAfter(r, other *record.Record) bool {
	datedLater := max(r.Written(), r.CareTime()) > max(other.Written(), other.CareTime())
	return t.WroteAfter(r, other) || datedLater && !t.WroteAfter(other, r) && !t.precedes(r, other)
}

// knew reports whether a record's author knew of another. An outside system is shown no chart, and is taken to know
// what was written before.
func (t timing) knew(r, other *record.Record) bool {
	return !t.wasDisputed[other] && !shownAsPlan(other, r) && (t.WroteAfter(r, other) || r.ByOutsider() && t.typedAfter(r, other))
}

// shownAsPlan reports whether a discharge had not yet ended its stay when another record was written. One from a clock that
// was set back seems to be dated ahead, until its stamp shows otherwise.
func shownAsPlan(discharge, r *record.Record) bool {
	return discharge.Kind == record.KindDischarge && discharge.At() > discharge.Time+record.OnTime.Milliseconds() &&
		discharge.Entry.Fields.WrittenWhile(event.ClockUnchecked) && !Died(discharge) && (r.Names(discharge) || !discharge.StampedBefore(r))
}

// after reports whether a record's care came after an arrival or a discharge.
func (t timing) after(r, landmark *record.Record) bool {
	typedLater := t.typedAfter(r, landmark)
	switch {
	case !r.DoneEarlier() && (typedLater || t.typedUp[landmark]):
		return typedLater
	case !landmark.DoneEarlier() && !typedLater:
		return false
	case landmark.Kind != record.KindDischarge:
		return r.CareTime() >= landmark.CareTime()
	case typedLater:
		return r.CareTime() > leftBy(landmark)
	}
	// Whoever dates a discharge rounds its time, and the last care is often typed as the patient leaves.
	return r.CareTime() >= leftBy(landmark)+record.CloseCare.Milliseconds()
}

// mayFollow reports whether a record may have come after a discharge that has no exact time, though after says that it did not.
// A discharge with no time may have been forgotten until the patient came back.
func (t timing) mayFollow(r, discharge *record.Record) bool {
	if datedByDay(discharge) {
		return r.CareTime() > discharge.At() && t.typedAfter(r, discharge)
	}
	return discharge.Untimed() && t.typedAfter(r, discharge)
}

// leftBy is the latest time at which a discharge can mean that the patient left.
func leftBy(discharge *record.Record) int64 {
	if datedByDay(discharge) {
		nextDay := record.InZone(discharge.At(), discharge.Zone).AddDate(0, 0, 1)
		return min(nextDay.UnixMilli()-1, discharge.Written())
	}
	return discharge.CareTime()
}

// ownClockMayHide reports whether care from an unchecked clock may have followed a discharge.
func (t timing) ownClockMayHide(r, discharge *record.Record) bool {
	switch {
	case !r.UncheckedTime() || !showsPresence(r), r.Position.Seq != 0 && r.Entry.Stamped*1000 <= discharge.CareTime():
		return false
	case discharge.Written()-discharge.CareTime() > record.OnTime.Milliseconds():
		return true // even if that paperwork knew of it, since a phone cannot tell that it was set back in its sleep
	}
	return t.MayBeLater(r, discharge) && !t.existedBefore(r, discharge)
}

// dischargesClockMayHide reports whether care may have followed a discharge that only an unchecked clock dates. A prompt
// stamp bears that clock out.
func (t timing) dischargesClockMayHide(r, discharge *record.Record) bool {
	return discharge.Kind == record.KindDischarge && discharge.OrderInDoubt() && showsPresence(r) &&
		t.MayBeLater(r, discharge) && !t.existedBefore(r, discharge)
}

// existedBefore reports whether a record is known, with no clock, to have been written before a discharge.
func (t timing) existedBefore(r, discharge *record.Record) bool {
	return t.precedes(r, discharge) || r.Position.Seq != 0 && discharge.Entry.Postdates(r.Entry)
}

// mayBeUnseenAfter is MayBeLater, for the bounds of a stay. A discharge does not name each dose and set of vital signs,
// so those count only if nothing shows that they came first.
func (t timing) mayBeUnseenAfter(r, other *record.Record) bool {
	if t.ownClockMayHide(r, other) || t.dischargesClockMayHide(r, other) {
		return true
	}
	weighed := r.Misdated() || other.Misdated() || slices.Contains(Kinds, r.Kind) && slices.Contains(Kinds, other.Kind)
	return weighed && t.MayBeLater(r, other) && (other.DoneEarlier() || !t.precedes(r, other))
}

// surelyAfter is after, unless a wrong clock could be all that says so.
func (t timing) surelyAfter(r, landmark *record.Record) bool {
	return t.after(r, landmark) && !t.mayBeUnseenAfter(landmark, r)
}

func datedByDay(r *record.Record) bool {
	if !r.DoneEarlier() {
		return false
	}
	at := r.Field("at")
	return len(at) == len(time.DateOnly) && strings.Count(at, "-") == 2
}

// isPlan reports whether a move or a discharge is dated ahead. Nobody has yet said that it happened, so it changes nothing.
func isPlan(r *record.Record) bool {
	return (r.Kind == record.KindMove || r.Kind == record.KindDischarge && !Died(r)) && r.DatedAhead()
}
