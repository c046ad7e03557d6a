package charts

import (
	"fmt"
	"slices"
	"sync"

	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// heaviestForCare is the most that is read of one chart for a CareView. A heavier one waits for the end of the rebuild.
const heaviestForCare = 64 << 20

// A CareView is the history as care needs it in a rebuild: the snapshot, and the pages that it does not cover. A chart that
// the snapshot carries is read without its old pages, even those that have come. So it costs the same at any length of
// history, and does not change as they arrive. The view is safe on any goroutine.
type CareView struct {
	// After has only the pages that the snapshot does not cover.
	After *ledger.View

	source    Source // without its history, which moves on
	site      siteSpans
	whole     *ledger.View
	snapshot  *directory.Snapshot
	shortlist *census.Shortlist
	oldPages  bool

	readAfter, readWhole func(event.Entity) (ledger.Chart, error)
	verdicts             sync.Map // the last directory.Carried that was found for each entity
}

// ForCare is cheap to take. The source must have Care.
func (s Source) ForCare() *CareView { return s.careView(s.History.Ledger.View()) }

// careView is given a new view of the ledger.
func (s Source) careView(whole *ledger.View) *CareView {
	v := &CareView{source: s, site: s.spans(), whole: whole.AsDecoded(), snapshot: s.Guide.Snapshot()}
	if !s.Lends() {
		v.snapshot = &directory.Snapshot{}
	}
	v.shortlist = s.Shortlist()
	v.source.History = nil
	v.After = v.whole.Without(v.snapshot.Covers)
	v.readAfter, v.readWhole = v.After.Readings(v.site.extent), v.whole.Readings(v.site.extent)
	return v
}

// KeepOldPages has a new view read all that has come of a chart, for somebody who has it open. It does without the old
// pages only if the chart would be less deep with them, as it is while some of their entries have no place.
func (v *CareView) KeepOldPages() { v.oldPages = true }

// Lends reports whether there is a snapshot that can stand in for its pages.
func (s Source) Lends() bool {
	snapshot := s.Guide.Snapshot()
	return len(snapshot.Covers) > 0 && snapshot.Suits(s.Care)
}

// Shortlist is the snapshot's, or nil. One that rests on positions which have since been made void is of no use.
func (s Source) Shortlist() *census.Shortlist {
	snapshot := s.Guide.Snapshot()
	if !s.Lends() || len(snapshot.Covers.Minus(s.History.Extent)) > 0 || len(snapshot.Covers.Intersect(s.History.Void)) > 0 {
		return nil
	}
	return snapshot.Shortlist
}

// Shortlist is the source's.
func (v *CareView) Shortlist() *census.Shortlist { return v.shortlist }

// Complete reports whether every chart in use is on the shortlist, or in a page of After.
func (v *CareView) Complete() bool { return v.shortlist != nil && v.Named() }

// Named reports whether every position is in the snapshot, or in an index that has come.
func (v *CareView) Named() bool { return len(v.unnamed()) == 0 }

// Accounted is Named, but a volume will do too: it shows which charts its pages have nothing of.
func (v *CareView) Accounted() bool { return len(v.unnamed().Minus(v.source.Guide.Covered())) == 0 }

// Origin changes if a chart may have changed otherwise than in the pages of After, or by the coming of its old pages.
func (v *CareView) Origin() string {
	return fmt.Sprint(v.snapshot.Covers, len(v.snapshot.Charts), v.shortlist != nil, v.unnamed(), v.site.writtenOffSum)
}

// Covers is the snapshot's positions.
func (v *CareView) Covers() event.Spans { return v.snapshot.Covers }

// unnamed is the positions outside the snapshot that no index names, and that are not written off. Any chart may have one.
func (v *CareView) unnamed() event.Spans {
	return v.site.extent.Minus(v.snapshot.Covers).Minus(v.site.known).Minus(v.site.writtenOff)
}

// Chart gives a chart with the snapshot's entries among its own, and says how much of it that is. It has no fingerprint.
func (v *CareView) Chart(entity event.Entity) (Chart, directory.Carried, error) {
	chart, verdict, err := v.chart(entity)
	v.verdicts.Store(entity, verdict)
	return chart, verdict, err
}

func (v *CareView) chart(entity event.Entity) (Chart, directory.Carried, error) {
	if v.oldPages {
		if chart, verdict, err := v.read(entity, v.whole, v.readWhole); err != nil || verdict.Depth == census.ForCare {
			return chart, verdict, err
		}
	}
	if v.snapshot.Carried[entity].Depth >= census.Outline {
		chart, verdict, err := v.read(entity, v.After, v.readAfter)
		untouched := len(chart.Entries) == v.snapshot.Charts[entity].Len()
		if err != nil || verdict.Depth == census.ForCare || verdict.Depth == census.Outline && untouched {
			return chart, verdict, err
		}
	}
	return v.read(entity, v.whole, v.readWhole)
}

func (v *CareView) read(entity event.Entity, from *ledger.View, read func(event.Entity) (ledger.Chart, error)) (_ Chart, verdict directory.Carried, _ error) {
	site := v.site
	site.known = from.Known()
	if from.FiledWeight(entity) > heaviestForCare {
		return Chart{Standing: v.source.Site, MayLack: true}, verdict, nil
	}
	held, err := read(entity)
	if err != nil {
		return Chart{}, verdict, err
	}
	chart := v.source.judge(entity, site).chartOf(held)
	if chart.Unplaced && chart.HeldBack == nil {
		return chart, verdict, nil
	}
	unnamed := chart.Unnamed.Minus(site.writtenOff).Union(chart.hidden)
	var lent directory.Carried
	if merged, _, ok := v.snapshot.Lend(entity, chart.Entries, site.known.Minus(chart.hidden), site.extent); ok {
		lent = v.snapshot.Carried[entity]
		chart.Entries, chart.Spared = merged, true
		verdict.Omitted = max(0, lent.Omitted+v.snapshot.Charts[entity].Len()-v.covered(merged))
	}
	verdict.Depth = census.ForCare
	// What is missing among the snapshot's positions leaves the chart as deep as the snapshot has it.
	if len(unnamed.Minus(v.snapshot.Covers)) > 0 {
		verdict.Depth = census.Lacking
	} else if len(unnamed) > 0 {
		verdict.Depth = lent.Depth
	}
	for i := range chart.Entries {
		if e := &chart.Entries[i]; e.Body == nil {
			verdict.Depth = min(verdict.Depth, v.depthWithout(e, lent.Depth))
		}
	}
	return chart, verdict, nil
}

func (v *CareView) covered(entries []event.Entry) (n int) {
	for i := range entries {
		if v.snapshot.Covers.Has(entries[i].Position) {
			n++
		}
	}
	return n
}

// depthWithout is the most that a chart can have while it lacks the body of one entry.
func (v *CareView) depthWithout(e *event.Entry, lent census.Depth) census.Depth {
	care := v.source.Care
	switch {
	case v.site.writtenOff.Has(e.Position):
		return census.ForCare // it will not come, and the fold sees the hole
	case census.Essential(care, e):
		return census.Lacking
	case care.Attachment(e.Kind) || v.site.pictures.Has(e.Position):
		return census.ForCare
	case v.snapshot.Covers.Has(e.Position):
		return max(lent, census.Essentials)
	}
	return census.Essentials
}

// Read is an event.ChartReader.
func (v *CareView) Read(entity event.Entity, thin event.Thinner) ([]event.Entry, error) {
	chart, _, err := v.Chart(entity)
	return thinned(chart.Entries, thin), err
}

// Stamps is Read by position, with second stamps.
func (v *CareView) Stamps(entity event.Entity, thin event.Thinner) ([]event.Entry, error) {
	chart, _, err := v.Chart(entity)
	stamps := slices.Concat(chart.Entries, chart.seconds)
	slices.SortFunc(stamps, byPosition)
	return thinned(stamps, thin), err
}

func thinned(entries []event.Entry, thin event.Thinner) []event.Entry {
	if thin == nil || len(entries) == 0 {
		return entries
	}
	return thin(entries)
}

// Has says how much of a chart Read gives. It reads the chart only if nobody has.
func (v *CareView) Has(entity event.Entity) directory.Carried {
	if verdict, read := v.verdicts.Load(entity); read {
		return verdict.(directory.Carried)
	}
	_, verdict, _ := v.Chart(entity) // a chart that cannot be read is lacking
	return verdict
}

// Depth is that of Has.
func (v *CareView) Depth(entity event.Entity) census.Depth { return v.Has(entity).Depth }

// mostLately is how many pages are searched for the charts that today's report may count.
const mostLately = 96

// Lately is the positions that may have been stamped on the day of a time, and when that began. Both are in Unix seconds.
// If those are too many, or are not all known, it gives none and zero. The source must have Care.
func (s Source) Lately(now int64) (_ event.Spans, since int64) {
	since = s.Care.DayBegan(s.History.Roster.Setting(roster.SettingZone), now)
	recent := s.History.Extent.Minus(s.stampedBefore(since))
	if recent.Len() > 0 && recent.Len() > mostLately*recent[len(recent)-1].Page().Len() || len(recent.Minus(s.History.Ledger.Known())) > 0 {
		return nil, 0
	}
	return recent, since
}
