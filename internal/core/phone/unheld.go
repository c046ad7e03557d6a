package phone

import (
	"slices"

	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// A namedLarge is a large body that one of the phone's runs names and leaves out.
type namedLarge struct {
	at       event.Position
	entities []event.Entity
}

// A shelf is what a write's Seen needs to know of the phone's runs, whatever its charts. Thousands of pictures may be waiting
// for room, so it is worked out once for each version of the run store.
type shelf struct {
	version uint64
	unread  event.Spans // of the runs that could not be read, any of which might name a chart's large body
	// whole is what the phone holds whole, and the large bodies that it has only in an index. Those have no bearing on a
	// write on another chart, so they need not break up the stretches that it claims.
	whole         event.Spans
	mainWhole     event.Spans // see mainStretches
	mainEssential event.Spans
}

// largeIndex is the large bodies that the phone's runs name and leave out.
type largeIndex struct {
	byItem  map[string][]namedLarge // by its key
	all     event.Spans
	byChart map[event.Entity][]event.Span
}

func (p *Phone) shelf() *shelf {
	if s := p.recall.shelf; s != nil && s.version == p.runStore.Version() && len(s.unread) == 0 {
		return s
	}
	s := &shelf{version: p.runStore.Version()}
	s.unread = p.indexLarge()
	held := p.runStore.Holdings()
	s.whole = held.Whole.Union(p.recall.large.all)
	s.mainWhole, s.mainEssential = p.mainStretches(s.whole), p.mainStretches(held.Essential)
	p.recall.shelf = s
	return s
}

// indexLarge reads the runs that are new, and gives the positions of any that it could not.
func (p *Phone) indexLarge() event.Spans {
	x := &p.recall.large
	var apart []runstore.Item
	known := 0
	for _, it := range p.runStore.Items() {
		if it.Parts.Has(run.Apart) && !it.IsLarge() {
			apart = append(apart, it)
			if _, read := x.byItem[it.Key]; read {
				known++
			}
		}
	}
	if known == len(apart) && known == len(x.byItem) {
		return nil
	}
	was := x.byItem
	*x = largeIndex{byItem: map[string][]namedLarge{}, byChart: map[event.Entity][]event.Span{}}
	var all, unread []event.Span
	for _, it := range apart {
		large, read := was[it.Key]
		if !read {
			large, read = p.readNamedLarge(it)
		}
		if !read {
			unread = append(unread, it.Span)
			continue
		}
		x.byItem[it.Key] = large
		for _, body := range large {
			all = append(all, body.at.Span())
			for _, entity := range body.entities {
				x.byChart[entity] = append(x.byChart[entity], body.at.Span())
			}
		}
	}
	x.all = event.SpansOf(all...)
	return event.SpansOf(unread...)
}

// unheldLarge is the large bodies of some charts that the phone has in an index and does not hold. A write on those charts must
// not claim to have seen them.
func (p *Phone) unheldLarge(s *shelf, charts []event.Entity) event.Spans {
	theirs := slices.Clone(s.unread)
	for _, chart := range charts {
		theirs = append(theirs, p.recall.large.byChart[chart]...)
	}
	return event.SpansOf(theirs...).Minus(p.runStore.Holdings().Whole)
}

func (p *Phone) readNamedLarge(it runstore.Item) (large []namedLarge, ok bool) {
	r, err := p.read(it)
	if err != nil {
		return nil, false
	}
	places := r.Omitted()
	if !it.Parts.Has(run.Paged) {
		places = []uint16{0}
	}
	if len(places) == 0 {
		return nil, true
	}
	entries, err := new(r.Only(run.Index)).Open()
	if err != nil {
		return nil, false
	}
	for _, place := range places {
		large = append(large, namedLarge{entries[place].Position, slices.Clone(entries[place].Entities)})
	}
	return large, true
}
