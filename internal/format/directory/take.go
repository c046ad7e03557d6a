package directory

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"lifeboat/internal/format/census"
	"lifeboat/internal/model/event"
)

// This file chooses what goes into a snapshot.

// take makes the sections of a snapshot of the charts that are in use now, or have lately been written on.
func (p Press) take(from Source) ([]*Snapshot, error) {
	covers := p.plan.Covers()
	shortlist, named, err := p.shortlist(from)
	if err != nil {
		return nil, err
	}
	pages := p.plan.extent.Pages()
	quietBefore := pages[max(0, len(pages)-VolumePages-1)].First()
	listed := map[event.Entity]bool{}
	for _, line := range from.Shortlist.InUse {
		listed[line.Entity] = true
	}
	var inUse, left []candidate
	for _, entity := range shortlist.Charts() {
		chart, ok, err := candidateOf(entity, listed[entity], covers, from)
		switch {
		case err != nil:
			return nil, err
		case !ok:
		case !listed[entity]:
			left = append(left, chart)
		case chart.last.Before(quietBefore):
			chart.entries = Chart{}
			fallthrough
		default:
			inUse = append(inUse, chart)
		}
	}
	taken := []*Snapshot{{Covers: covers, Ends: from.Ends, Edition: from.Care.Edition()}}
	whole := withFewQuiet(inUse, quietBefore)
	add := func(charts []candidate, forCare bool) error {
		for _, chart := range charts {
			ok := true
			if chart.entries.Len() < chart.size {
				if chart, ok, err = candidateOf(chart.entity, forCare, covers, from); err != nil {
					return err
				}
			}
			if ok {
				taken = addToSections(taken, chart)
			}
		}
		return nil
	}
	if err := errors.Join(add(whole, true), add(withFewOutlines(slices.Concat(inUse[len(whole):], left)), false)); err != nil {
		return nil, err
	}
	partners, err := partnersOf(taken, covers, from)
	if err != nil {
		return nil, err
	}
	if err := add(withFewOutlines(partners), false); err != nil {
		return nil, err
	}
	if from.Complete && named {
		taken[0].Shortlist = withNeededTallies(shortlist, taken)
	}
	return taken, nil
}

// partnersOf gives the charts that some sections lack, and that share an entry with one of another type there. A patient's
// alerts rest on each unit of blood that they were given, however long ago.
func partnersOf(sections []*Snapshot, covers event.Spans, from Source) (partners []candidate, _ error) {
	named := map[event.Entity]bool{}
	for _, s := range sections {
		for entity, chart := range s.Charts {
			entries := chart.Entries()
			for i := range entries {
				for _, other := range entries[i].Entities {
					if !census.SameType(from.Care, entity, other) && from.Care.HasSpellings(other) {
						named[other] = true
					}
				}
			}
		}
	}
	for _, s := range sections {
		for entity := range s.Charts {
			delete(named, entity)
		}
	}
	for _, entity := range slices.SortedFunc(maps.Keys(named), census.CompareEntities) {
		chart, ok, err := candidateOf(entity, false, covers, from)
		if err != nil {
			return nil, err
		}
		if ok {
			partners = append(partners, chart)
		}
	}
	return partners, nil
}

// withNeededTallies drops the tally of each chart that some sections have for care.
func withNeededTallies(list *census.Shortlist, sections []*Snapshot) *census.Shortlist {
	for i, line := range list.InUse {
		if slices.ContainsFunc(sections, func(s *Snapshot) bool { return s.Carried[line.Entity].Depth == census.ForCare }) {
			list.InUse[i].Tally = census.Tally{}
		}
	}
	return list
}

// shortlist adds to the charts in use those of the pages that the snapshot does not cover, and of today's. It reports
// whether it could name all of the former. If not, the list must not be passed on.
func (p Press) shortlist(from Source) (list *census.Shortlist, named bool, _ error) {
	list = new(from.Shortlist)
	list.InUse = slices.Clone(list.InUse)
	beyond, errBeyond := chartsAmong(p.plan.extent.Minus(p.plan.Covers()), from)
	lately, errLately := chartsAmong(from.Lately, from)
	if lately == nil {
		list.Since = 0
	}
	for i, line := range list.InUse {
		if beyond[line.Entity] {
			list.InUse[i].Tally = census.Tally{}
		}
		delete(beyond, line.Entity)
		delete(lately, line.Entity)
	}
	for _, entity := range slices.SortedFunc(maps.Keys(beyond), census.CompareEntities) {
		list.InUse = append(list.InUse, census.Line{Entity: entity})
		delete(lately, entity)
	}
	list.Lately = slices.SortedFunc(maps.Keys(lately), census.CompareEntities)
	return list, beyond != nil, errors.Join(errBeyond, errLately)
}

// mostNamed is more charts than the busiest day has, and than a snapshot has room for.
const mostNamed = 1 << 17

// chartsAmong is the entities of the pages that have any of some positions, or nil if they are too many to name.
func chartsAmong(set event.Spans, from Source) (map[event.Entity]bool, error) {
	charts := map[event.Entity]bool{}
	for _, page := range set.Pages() {
		entities, err := from.ChartsIn(page)
		if err != nil {
			return nil, err
		}
		for _, entity := range entities {
			if charts[entity] = true; len(charts) > mostNamed {
				return nil, nil
			}
		}
	}
	delete(charts, event.WrapperChart)
	return charts, nil
}

// candidateOf reads what a snapshot would have of a chart. If all that care needs will not do, it has only the essentials.
// It fails if the chart has no covered entry, which the volumes will show.
func candidateOf(entity event.Entity, inUse bool, covers event.Spans, from Source) (_ candidate, ok bool, _ error) {
	spellings, err := from.Kin(entity)
	if err != nil || len(spellings) > 1 { // a reader that has not met the other spellings would not know to read them
		return candidate{}, false, err
	}
	c, err := readCovered(entity, covers, from)
	if err != nil || c.disordered || c.count == 0 {
		return candidate{}, false, err
	}
	chart := candidate{entity: entity, last: c.last}
	var entries []event.Entry
	if !c.cut {
		entries, ok = marked(c.entries, from.Care.Carry(entity, c.entries, inUse), from.Care)
		chart.Depth = census.Outline
		if inUse || len(entries) == c.count {
			chart.Depth = census.ForCare
		}
	}
	if !ok {
		entries, ok = marked(c.entries, make([]bool, len(c.entries)), from.Care)
		chart.Depth = census.Essentials
	}
	chart.outline = countOutline(entries, from.Care)
	chart.size, chart.Omitted = len(entries), c.count-len(entries)
	chart.entries, err = newChart(entries)
	return chart, ok && err == nil, nil
}

// countOutline is about how many of some entries a chart's outline has.
func countOutline(entries []event.Entry, care census.Care) (n int) {
	for i := range entries {
		if census.Essential(care, &entries[i]) || !care.Routine(entries[i].Kind) {
			n++
		}
	}
	return n
}

// covered is a chart's entries among a snapshot's positions.
type covered struct {
	entries    []event.Entry
	count      int            // with any that were dropped
	cut        bool           // the chart is too long for memory, so only what a snapshot cannot do without was kept
	last       event.Position // of the chart's newest entry, covered or not
	disordered bool           // the chart is not in order of position
}

// A chart is read for a snapshot in about this much memory. Beyond it, the older half of what can lapse is dropped.
const mostWeight = 64 << 20

func readCovered(entity event.Entity, covers event.Spans, from Source) (c covered, err error) {
	weight := 0
	_, err = from.Read(entity, func(history []event.Entry) []event.Entry {
		for _, e := range history {
			c.disordered = c.disordered || e.Position.Before(c.last)
			if c.last = e.Position; covers.Has(e.Position) && !c.disordered {
				c.entries = append(c.entries, e)
				c.count++
				weight += e.Weight()
			}
		}
		if weight > mostWeight {
			weight = c.shorten(entity, from.Care)
		}
		return history[:0]
	})
	return c, err
}

// shorten drops the older entries that lapse or, if that frees too little, all but the essentials. It gives what the rest weigh.
func (c *covered) shorten(entity event.Entity, care census.Care) (weight int) {
	middle := c.entries[len(c.entries)/2].Position
	c.entries = slices.DeleteFunc(c.entries, func(e event.Entry) bool {
		return !census.Essential(care, &e) && (c.cut || e.Position.Before(middle) && care.Lapses(entity, e.Kind))
	})
	for i := range c.entries {
		c.entries[i].Body = bytes.Clone(c.entries[i].Body)
		weight += c.entries[i].Weight()
	}
	if weight > mostWeight*7/8 {
		c.disordered = c.cut // even the essentials are too many, so it is given up likewise
		c.cut = true
	}
	return weight
}

// marked gives the entries that are marked, are essential, or are not routine, as a move is not. It fails if one of the
// first two sorts has no body, or if they are too many for a snapshot.
func marked(history []event.Entry, marks []bool, care census.Care) (entries []event.Entry, ok bool) {
	bodies := 0
	for i, e := range history {
		needed := marks[i] || census.Essential(care, &e)
		if needed && e.Body == nil {
			return nil, false
		}
		if needed || e.Body != nil && !care.Routine(e.Kind) && !care.Attachment(e.Kind) {
			entries = append(entries, e)
			bodies += len(e.Body)
		}
	}
	return entries, fitsSection(len(entries), bodies)
}
