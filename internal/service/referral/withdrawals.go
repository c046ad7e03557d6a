package referral

import (
	"cmp"
	"maps"
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// Why a record was withdrawn, in the field "why" of the withdrawal.
const (
	whyStruck = "struck"
	whyMoved  = "moved" // it is another patient's
)

// addWithdrawals names each record that a correction, a later version, a split or the undoing of a merge has taken off the chart, since an
// earlier file may have brought it. Nothing of what it said travels.
func (g *gatherer) addWithdrawals(others []*clinic.Patient) {
	timeline := record.History(g.patient.Timeline)
	here, named := newIndex(g.id, timeline), map[string]bool{}
	withdraw := func(ends string, by event.ID, why string) {
		if !named[ends] {
			named[ends] = true
			origin := ends + record.Withdrawn + "/" + g.id.origin(by)
			g.History = append(g.History, Line{Origin: origin, Kind: record.KindCorrection, Body: bodyOf(fields{"why": why}), Ends: ends})
		}
	}
	takenOff := func(r *record.Record, by event.ID, why string) {
		f := factsIn(g.id.original(r), r)[0]
		repeat := r.Origin() != "" && here.stands(f)
		if last := here.facts[f].Last(); r == last && (r.Kind == record.KindTask || r.Kind == record.KindTriage || r.Kind == record.KindVitals) {
			repeat = false // what stands is an earlier stay's
		}
		if !repeat && !r.IsWithdrawal() && !record.OfFile(r.Origin()) && (r.Movable() || r.Stops() || r.Declines()) {
			withdraw(g.id.abroad(r.Identity()), by, why)
		}
	}
	corrections := map[event.ID]*record.Record{}
	for _, r := range timeline.Of(record.KindCorrection) {
		corrections[r.Ref("target")] = r
	}
	for _, versions := range timeline.DoseVersions() {
		for i, next := range versions[1:] {
			corrections[versions[i].ID] = next
		}
	}
	moved := record.ByLastSplit(timeline, func(split *record.Record, _ string) event.ID { return split.ID })
	for _, r := range timeline {
		delete(moved, r.ID)
		if r.Kind == record.KindSplit || r.Struck && (r.Kind == record.KindCorrection || r.Kind == record.KindMerge) {
			g.Amendments = append(g.Amendments, g.id.origin(r.ID))
		}
		if by := corrections[r.ID]; r.Struck && by != nil {
			takenOff(r, by.ID, whyStruck)
		}
	}
	for _, other := range others {
		parting := lastUndoneTie(timeline, other.Keys)
		addVersions(moved, other.Timeline)
		for _, r := range other.Timeline {
			if split, wasHere := moved[r.ID]; wasHere {
				takenOff(r, split, whyMoved)
				delete(moved, r.ID)
			} else if parting != nil && !here.originals[g.id.original(r)] {
				takenOff(r, parting.ID, whyMoved)
			}
		}
	}
	for _, id := range slices.SortedFunc(maps.Keys(moved), event.ID.Compare) { // those that this machine does not hold
		withdraw(g.id.origin(id), moved[id], whyMoved)
	}
}

// addVersions adds the other versions of each FHIR dose that was moved to a chart, since an earlier file may have had any of them.
func addVersions(moved map[event.ID]event.ID, chart record.History) {
	for _, versions := range chart.DoseVersions() {
		if named := slices.IndexFunc(versions, func(r *record.Record) bool { return moved[r.ID] != event.ID{} }); named >= 0 {
			for _, r := range versions {
				moved[r.ID] = cmp.Or(moved[r.ID], moved[versions[named].ID])
			}
		}
	}
}

// lastUndoneTie gives a chart's last merge or split with one of some wristbands that has been undone, or nil.
func lastUndoneTie(timeline record.History, keys []string) *record.Record {
	for _, r := range slices.Backward(timeline) {
		if r.Struck && (r.Kind == record.KindMerge || r.Kind == record.KindSplit) {
			if from, into := r.Merged(); slices.Contains(keys, from) || r.Kind == record.KindMerge && slices.Contains(keys, into) {
				return r
			}
		}
	}
	return nil
}

// withdrawnAs gives the originals that a file withdraws for a reason.
func (c Contents) withdrawnAs(why string) map[string]bool {
	originals := map[string]bool{}
	for _, l := range c.History {
		if l.withdraws() && cmp.Or(l.draft().Field("why"), whyStruck) == why { // 0.7.0 gave none
			originals[record.Original(l.Ends)] = true
		}
	}
	return originals
}
