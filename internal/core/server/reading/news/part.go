package news

import (
	"slices"
	"sync"

	"lifeboat/internal/format/census"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// A body longer than longestBody is left out, and so is every entry after a part has partBytes.
const (
	longestBody = 32 << 10
	partBytes   = 4 << 20
)

// A write that waited more than longestWait seconds for its stamp most likely went through a hub, which posts all care.
const longestWait = 20

// A part is one ward's entries in one stretch of a page: all of them, or only its care. Nothing changes it once it is made.
type part struct {
	coded func() []wire.Batch
	// unposted is the care that a phone with a server is not sent as posts. It is nil if the part has everything.
	unposted func() []wire.Batch
	care     []byte // canonical entries; empty if the part has everything
	charts   outliner
	writes   stretch.Ranges // as in wire.Outline
}

func newPart(entries []event.Entry, from Source, k key) *part {
	var p part
	charts := outliner{}
	var all []event.Entry
	authors := map[event.PhoneID]bool{}
	bytes := 0
	for i := range entries {
		e := &entries[i]
		if e.Body == nil || len(e.Body) > longestBody || bytes > partBytes {
			continue
		}
		var ours, care bool
		for _, entity := range e.Entities {
			if line, listed := from.List.Find(entity); !listed || !line.NeededBy(k.ward) {
				continue
			}
			ours = true
			o := charts.of(entity)
			o.numbers = o.numbers.Extend(census.Number(e, entity).Span())
			if !k.everything && !from.Care.Lapses(entity, e.Kind) {
				care = true
				o.sum += wire.CareMark(&e.Event, entity)
				o.records++
			}
		}
		switch {
		case care:
			p.care = e.Append(p.care)
			bytes = len(p.care)
			authors[e.ID.Phone] = true
		case ours && k.everything:
			all = append(all, *e)
			bytes += len(e.Body)
		}
	}
	if k.everything {
		batches := batchOf(all)
		return &part{coded: func() []wire.Batch { return batches }}
	}
	p.charts, p.writes = charts, writesBy(authors, entries)
	p.coded = sync.OnceValue(func() []wire.Batch { return batchOf(p.careEntries()) })
	care := from.Care
	posted := func(e event.Entry) bool {
		unposted := func(entity event.Entity) bool { return charts[entity] != nil && !care.Posted(entity) }
		return e.ID.Phone != 0 && (e.Stamped-e.Time/1000 > longestWait || !slices.ContainsFunc(e.Entities, unposted))
	}
	p.unposted = sync.OnceValue(func() []wire.Batch { return batchOf(slices.DeleteFunc(p.careEntries(), posted)) })
	return &p
}

// writesBy names all the entries of some authors, which is a range for each.
func writesBy(authors map[event.PhoneID]bool, entries []event.Entry) (writes stretch.Ranges) {
	for i := range entries {
		if id := entries[i].ID; authors[id.Phone] && stretch.Only(wire.ShortID(id)).Valid() {
			writes.Add(wire.ShortID(id))
		}
	}
	return writes
}

func (p *part) careEntries() []event.Entry {
	entries, _ := event.ReadEntries(nil, p.care) // they never leave memory
	return entries
}

func (p *part) careOf(charts []event.Entity) []wire.Batch {
	wanted := func(entity event.Entity) bool { return slices.Contains(charts, entity) }
	return batchOf(slices.DeleteFunc(p.careEntries(), func(e event.Entry) bool { return !slices.ContainsFunc(e.Entities, wanted) }))
}

func batchOf(entries []event.Entry) []wire.Batch {
	if len(entries) == 0 {
		return nil
	}
	return []wire.Batch{wire.NewBatch(entries)}
}
