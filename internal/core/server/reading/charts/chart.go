// Package charts reads one entity's history, and decides how far that chart can be relied on when the site cannot.
//
// In a rebuild most charts are complete long before the site is. The directory says which pages each chart is in, and
// each entry carries a count of its entity's earlier entries. From those a chart can often show that none of the
// site's gaps is its own, and so get a better standing than the site's. The package also cuts a chart down to what a
// phone needs and lacks (answer.go, longchart.go).
//
// Its invariants:
//  1. A chart's state is never better than the roll call allows, because an unheard phone may have written on any chart.
//  2. A chart that could own a missing entry says so, whether an index names that entry or not, and however its
//     key was spelt.
//  3. While the site is rebuilding, an entry whose place in the order is not known is held back. Otherwise a reader
//     could see two records in one order now, and in the other later.
//  4. An answer's tally claims only what the phone has or was sent, so the phone asks again for the rest.
//
// Everything is noted on the server's thread, and read afterwards on any goroutine.
package charts

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/core/server/reading/report"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/model/event"
)

// A Chart is one entity's history, with its own standing.
type Chart struct {
	Entries     []event.Entry   // in history order; Body is nil where an entry is known to be missing
	Standing    report.Standing // Missing counts this chart's holes, and Absent. Pictures are among those, and do not affect its State.
	Fingerprint event.Hash
	MayLack     bool        // missing entries that nothing names could be this entity's, or could change the order of its own
	Unnamed     event.Spans // the positions that nothing names and that could be this entity's
	Absent      int         // how many of those are known to be, by the directory's counts
	Unplaced    bool        // the order of some of its entries is not known
	Unsent      bool        // a write that is known to have no stamp could be this entity's
	Early       *Early      // set only for a reader who has asked for an early chart
	Spared      bool        // likewise: the snapshot stands in for its old pages, so it awaits only recent ones
	// HeldBack is set if a rebuild keeps some entries out of the chart. It finds them for a reader who reads the chain again.
	HeldBack ledger.Doubter `json:"-"`

	hidden  event.Spans   // the entries that a rebuild keeps out
	seconds []event.Entry // later stamps of its events, which apply nothing
}

// Lacking reports whether the chart lacks an entry, or may.
func (c Chart) Lacking() bool { return c.MayLack || c.Standing.Missing > 0 }

// Early says what a chart rests on that has what care needs before it has everything. It has every essential entry
// that the phones heard so far know of, and every entry that was stamped from Since on but for some large attachments.
type Early struct {
	Since        time.Time `json:"all_since,omitzero"` // zero if it lacks nothing that they know of
	FromSnapshot int       `json:"from_snapshot"`      // how many of its entries have not come in their pages yet
	// LargeMissing is how many photos and other large attachments it names from Since on, and lacks.
	LargeMissing int `json:"large_missing"`
	// WrittenOff is set if it may also lack entries of any kind and time, which the operator has written off.
	WrittenOff bool `json:"may_lack_written_off"`
}

// A Source is what charts are read from and judged by. It is good only until the server's next input.
type Source struct {
	History *history.History
	Site    report.Standing
	Guide   directory.Guide // as much of the directory as has come
	Care    census.Care     // may be nil
	Choices *Choices        // likewise
	Unsent  history.KnownUnsent
	// HeardEnough is set once the roll call has had its chance, and the outboxes that it brought have come.
	HeardEnough bool
}

// Reader returns a function, safe on any goroutine, that reads a chart as it is now. With a thinner it keeps only some
// of the entries, and the standing is still that of them all.
func (s Source) Reader(entity event.Entity, thin event.Thinner) func() (Chart, error) {
	return s.judged(entity, s.History.Ledger.Chart(entity, s.History.Stamped(), thin))
}

func (s Source) judged(entity event.Entity, read func() (ledger.Chart, error)) func() (Chart, error) {
	j := s.judge(entity, s.spans())
	return func() (Chart, error) {
		held, err := read()
		return j.chartOf(held), err
	}
}

// TagOf is what the directory lists an entity under. Without care, a key has no other spelling.
func TagOf(care census.Care, entity event.Entity) directory.Tag {
	if care == nil {
		return directory.TagOf(entity)
	}
	return directory.TagOf(care.Kinship(entity))
}

// A judge is the site as it was when a chart was asked for.
type judge struct {
	site        report.Standing
	heardEnough bool
	guide       directory.Guide
	entity      event.Entity
	tag         directory.Tag
	spelt       bool // the chart may have entries under other keys
	siteSpans
}

type siteSpans struct {
	extent, known, writtenOff event.Spans
	writtenOffSum             event.Hash
	pictures                  event.Spans // those that are missing
	formerGaps                bool        // a former site was imported only in part
	awaited                   ledger.Awaited
	skipped                   []history.Skipped
}

func (s Source) spans() siteSpans {
	h := s.History
	site := siteSpans{extent: h.Stamped(), known: h.Ledger.Known(), writtenOff: h.Roster.WrittenOff(), formerGaps: len(h.FormerGaps()) > 0}
	site.writtenOffSum = h.WrittenOffSum()
	site.pictures = h.Ledger.Pictures().Lacked
	site.awaited, site.skipped = s.Unsent.Named, s.Unsent.Skipped
	return site
}

func (s Source) judge(entity event.Entity, site siteSpans) judge {
	return judge{
		site: s.Site, heardEnough: s.HeardEnough, guide: s.Guide, siteSpans: site,
		entity: entity, tag: TagOf(s.Care, entity), spelt: s.Care != nil && s.Care.HasSpellings(entity),
	}
}

func (j judge) chartOf(held ledger.Chart) Chart {
	chart := Chart{
		Entries: held.Entries, Standing: j.site, Fingerprint: held.Fingerprint, seconds: held.Seconds,
		Unplaced: len(held.Unplaced) > 0, Unsent: j.mayOwnUnsent(held),
	}
	unnamed := j.extent.Minus(j.known)
	if j.spelt {
		// The counts on its entries speak for this key alone. Only the directory speaks for every spelling.
		held.Doubtful = unnamed
	}
	chart.Unnamed, chart.Absent = j.guide.Narrow(j.entity, j.tag, held.Doubtful, unnamed)
	chart.MayLack = len(chart.Unnamed) > 0 || chart.Unplaced || j.formerGaps && held.Imported || chart.Unsent
	holes := held.Holes
	doubtful := chart.Unnamed
	if j.site.State == report.Rebuilding && chart.Unplaced {
		chart.Entries = slices.DeleteFunc(held.Entries, func(e event.Entry) bool { return held.Unplaced.Has(e.Position) })
		chart.HeldBack, chart.hidden = held.UnplacedAmong, held.Unplaced
		holes = holes.Minus(held.Unplaced)
		doubtful = j.extent // so it vouches for no position
	}
	chart.Standing.Missing = holes.Len() + chart.Absent
	chart.Standing.State = j.stateOf(holes.Minus(j.pictures).Union(doubtful))
	return chart
}

// mayOwnUnsent is true of every chart while a phone's skipped write is looked for, since any phone can write on any chart.
// Once that is written off, a chart that is begun later is clear.
func (j judge) mayOwnUnsent(held ledger.Chart) bool {
	return len(j.awaited) > 0 && held.NamesAwaited ||
		slices.ContainsFunc(j.skipped, func(s history.Skipped) bool { return !s.WrittenOff || held.Begun/1000 <= s.Before/1000 })
}

// stateOf does not hold back a chart that has all its own entries, though others' are still coming.
func (j judge) stateOf(lacking event.Spans) report.State {
	switch {
	case j.site.State == report.Rebuilding && (!j.heardEnough || len(lacking) > 0):
		return report.Rebuilding
	case len(lacking.Minus(j.writtenOff)) > 0:
		return report.Gaps
	}
	return j.site.Best
}

// HolesOf is the positions of the entries that have no body.
func HolesOf(entries []event.Entry) event.Spans {
	var holes []event.Span
	for i := range entries {
		if e := &entries[i]; e.Body == nil {
			holes = append(holes, e.Position.Span())
		}
	}
	return event.SpansOf(holes...)
}
