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
}

// typedAfter reports whether a record was written after another: by what the two authors had seen, or else by their clocks.
func (t timing) typedAfter(r, other *record.Record) bool {
	return t.WroteAfter(r, other) || max(r.Written(), r.CareTime()) > max(other.Written(), other.CareTime()) && !t.WroteAfter(other, r)
}

// knew reports whether a record's author knew of another. An outside system is shown no chart, and is taken to know
// what was written before.
func (t timing) knew(r, other *record.Record) bool {
	return !t.wasDisputed[other] && (t.WroteAfter(r, other) || r.ByOutsider() && t.typedAfter(r, other))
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
	// Among phones that are in touch, whoever gave care after a discharge would have been shown that.
	inTouch := r.Entry.Fields.WrittenWhile(event.InTouch) && discharge.Entry.Fields.WrittenWhile(event.InTouch)
	return !inTouch && t.MayBeLater(r, discharge)
}

// mayBeUnseenAfter is MayBeLater, for the bounds of a stay. Doses and vital signs count only if their own clock is unchecked,
// or either was plainly wrong, since a discharge does not name each of them, and the list of patients does not read the rest.
func (t timing) mayBeUnseenAfter(r, other *record.Record) bool {
	if t.ownClockMayHide(r, other) {
		return true
	}
	return t.MayBeLater(r, other) && (r.Misdated() || other.Misdated() || slices.Contains(Kinds, r.Kind) && slices.Contains(Kinds, other.Kind))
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
