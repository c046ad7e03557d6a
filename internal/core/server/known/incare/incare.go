// Package incare finds the pictures that matter most: those of patients in care, and those that somebody has opened.
// A rebuild fetches them first, and the first kind keep their long shares longest when room runs out.
//
// A picture is a patient's if it is on their chart, or if a record on that chart names it.
//
// Its invariants:
//  1. What it finds only orders work. If it is stale or empty, every picture is still fetched and kept safe.
//  2. It reads charts only when its answer would change something, one job at a time, and keeps no body.
package incare

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/model/event"
)

const (
	// An opened chart's pictures go first for this long, and so many charts' at once, so that readers cannot reorder a whole rebuild.
	openedFor  = 2 * time.Minute
	mostOpened = 32
	// A chart whose pages have yet to come shows no pictures, so one that is still asked for is read again this often.
	openedAgain = 2 * time.Second
)

// A Finder is what has been found so far.
type Finder struct {
	ledger *ledger.Ledger

	inCare  event.Spans
	covers  event.Spans   // the positions that were known when those were found
	foundAt time.Duration // zero until the first search
	opened  []*opened
	reading bool
}

type opened struct {
	chart    event.Entity
	pictures event.Spans
	askedAt  time.Duration
	readAt   time.Duration
}

// New returns a Finder that has found nothing.
func New(l *ledger.Ledger) *Finder { return &Finder{ledger: l} }

// InCare is the pictures of patients in care. It includes any that have been taken since the last search.
func (f *Finder) InCare() event.Spans {
	if f.foundAt == 0 {
		return nil
	}
	return f.inCare.Union(f.ledger.Known().Minus(f.covers))
}

// Opened is the pictures on the charts that somebody has opened lately.
func (f *Finder) Opened() (pictures event.Spans) {
	for _, o := range f.opened {
		pictures = pictures.Union(o.pictures)
	}
	return pictures
}

// Open notes that somebody is waiting for all of a chart.
func (f *Finder) Open(now time.Duration, chart event.Entity) {
	if i := slices.IndexFunc(f.opened, func(o *opened) bool { return o.chart == chart }); i >= 0 {
		f.opened[i].askedAt = now
		return
	}
	if len(f.opened) == mostOpened {
		f.opened = f.opened[1:]
	}
	f.opened = append(f.opened, &opened{chart: chart, askedAt: now, readAt: now - openedAgain})
}

// Found is the result of a job. The caller passes it to Finish.
type Found struct {
	of       *opened // nil if it is of the charts in use
	pictures event.Spans
	covers   event.Spans
}

// ReadOpened returns a job that finds the pictures on an opened chart, or nil.
func (f *Finder) ReadOpened(now time.Duration) func() Found {
	f.opened = slices.DeleteFunc(f.opened, func(o *opened) bool { return now-o.askedAt > openedFor })
	i := slices.IndexFunc(f.opened, func(o *opened) bool { return o.askedAt >= o.readAt+openedAgain })
	if i < 0 || f.reading {
		return nil
	}
	o := f.opened[i]
	o.readAt, f.reading = now, true
	read, chart := f.ledger.View().AsDecoded().ForFewCharts().Stamps(), o.chart
	return func() Found {
		pictures, _ := picturesOn(read, chart)
		return Found{of: o, pictures: event.SpansOf(pictures...)}
	}
}

// Due reports whether the charts in use were last searched at least so long ago, and could be now.
func (f *Finder) Due(now, every time.Duration) bool {
	return !f.reading && (f.foundAt == 0 || now-f.foundAt >= every)
}

// Search returns a job that finds the pictures of the charts in use.
func (f *Finder) Search(charts []event.Entity) func() Found {
	f.reading = true
	read, covers := f.ledger.View().AsDecoded().Stamps(), f.ledger.Known()
	return func() Found {
		var all []event.Span
		for _, chart := range charts {
			pictures, named := picturesOn(read, chart)
			all = append(all, pictures...)
			for _, other := range named {
				pictures, _ = picturesOn(read, other)
				all = append(all, pictures...)
			}
		}
		return Found{pictures: event.SpansOf(all...), covers: covers}
	}
}

// picturesOn gives the pictures on one chart, and those that its records name. What cannot be read is left out.
func picturesOn(read event.ChartReader, chart event.Entity) (pictures []event.Span, named []event.Entity) {
	_, _ = read(chart, func(entries []event.Entry) []event.Entry {
		for i := range entries {
			if e := &entries[i]; e.IsPicture() {
				pictures = append(pictures, e.Position.Span())
			} else if picture, ok := e.NamedPicture(); ok {
				named = append(named, picture)
			}
		}
		return entries[:0]
	})
	return pictures, named
}

// Finish takes a job's result, and reports whether it changes which pictures matter most.
func (f *Finder) Finish(now time.Duration, found Found) (changed bool) {
	f.reading = false
	if o := found.of; o != nil {
		changed, o.pictures = !slices.Equal(o.pictures, found.pictures), found.pictures
		return changed
	}
	changed = !slices.Equal(f.inCare, found.pictures)
	f.inCare, f.covers, f.foundAt = found.pictures, found.covers, now
	return changed
}
