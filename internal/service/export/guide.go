package export

import (
	"cmp"
	"maps"
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

const (
	// chartWeight is the most memory that one chart's orders, doses and corrections may take: some 200,000 of them.
	chartWeight = 128 << 20
	// mostRemembered bounds what is known of the charts, in things such as a dose's order. Each takes about 60 bytes.
	mostRemembered = 400_000
	// notesSize is what the least notes take, in the same measure.
	notesSize = 16
)

// notes is what the fold says of some charts that are folded together.
type notes struct {
	*clinic.Amendments
	orders    map[event.ID]string   // the status of each
	ends      map[event.ID]int64    // of the orders that have one, which a stop that is dated ahead may have given them
	countsFor map[event.ID]event.ID // as in clinic.Outcome
	// heads is the resources of the patients or the units, until they have been written.
	heads []object
	doubt doubt

	size   int
	usedIn int // the last stretch that needed them
}

// A guide knows the charts that a stretch of history is on. A record is struck or moved by a later one, so each chart
// is folded when the export first comes to it, and remembered while there is room. That way an export starts at once,
// and its memory does not grow with the history.
type guide struct {
	charts   folder
	fold     func(clinic.Site, event.Entity) (*notes, error)
	standIn  func(event.Entity) []object // the heads of a chart that is unfolded, in a format that has heads
	byEntity map[event.Entity]*notes
	subjects map[*event.Entry]subject // of this stretch's pictures
	size     int
	room     int
	stretch  int
}

// newGuide is given a fold, and the kinds of record that it looks at.
func newGuide(src Source, kinds []string, fold func(clinic.Site, event.Entity) (*notes, error)) *guide {
	charts := newFolder(src, clinic.Need{Weight: chartWeight, Kinds: kinds, EveryClock: true})
	return &guide{charts: charts, fold: fold, room: mostRemembered, byEntity: map[event.Entity]*notes{}}
}

// prepare readies the notes of the next stretch. Until it is called again, the other methods are safe on any goroutine.
// It gives the resources that have not been written yet, by the first entry that leads to them.
func (g *guide) prepare(entries []*event.Entry) (heads map[*event.Entry][]object, _ error) {
	g.forget()
	g.stretch++
	heads, g.subjects = map[*event.Entry][]object{}, map[*event.Entry]subject{}
	use := func(e *event.Entry, n *notes) {
		n.usedIn = g.stretch
		if n.heads != nil {
			heads[e] = append(heads[e], n.heads...)
			n.heads = nil
		}
	}
	for _, e := range entries {
		for _, entity := range e.Entities {
			n, err := g.learn(entity)
			if err != nil {
				return nil, err
			}
			use(e, n)
		}
		if !isPicture(e) {
			continue
		}
		s, err := g.findSubject(e)
		if err != nil {
			return nil, err
		}
		if s.chart != nil {
			use(e, s.chart)
			g.subjects[e] = s
		}
	}
	return heads, nil
}

func (g *guide) learn(entity event.Entity) (*notes, error) {
	if n := g.byEntity[entity]; n != nil {
		return n, nil
	}
	var n *notes
	why, err := g.charts.try(g.charts.read, func(site clinic.Site) (err error) {
		n, err = g.fold(site, entity)
		return err
	})
	if err != nil {
		return nil, err
	}
	if why == unfolded {
		n = &notes{Amendments: &clinic.Amendments{}}
		if g.standIn != nil {
			n.heads = g.standIn(entity)
		}
	}
	n.doubt = why
	n.size = notesSize + n.Size() + len(n.orders) + len(n.ends) + len(n.countsFor)
	g.size += n.size
	g.byEntity[entity] = n
	for _, other := range n.Chains {
		g.byEntity[other] = n
	}
	return n, nil
}

// forget makes room, starting with the charts that the export left longest ago.
func (g *guide) forget() {
	if g.size <= g.room {
		return
	}
	held := map[*notes]bool{}
	for _, n := range g.byEntity {
		held[n] = true
	}
	g.size = 0
	for _, n := range slices.SortedFunc(maps.Keys(held), func(a, b *notes) int { return b.usedIn - a.usedIn }) {
		held[n] = n.usedIn == g.stretch || g.size < g.room*3/4
		if held[n] {
			g.size += n.size
		}
	}
	maps.DeleteFunc(g.byEntity, func(_ event.Entity, n *notes) bool { return !held[n] })
}

// record gives an entry as its chart has it, and that chart's notes. A picture is its patient's, and is struck with its photo.
func (g *guide) record(e *event.Entry) (*record.Record, *notes) {
	n := g.byEntity[clinic.Home(e)]
	r := n.Record(e)
	if s, known := g.subjects[e]; known {
		r.RefileTo(s.key)
		r.Struck, n = r.Struck || s.photo != nil && s.photo.Struck, s.chart
	}
	return r, n
}

// doubtOf gives the first doubt of an entry's charts.
func (g *guide) doubtOf(e *event.Entry) (why doubt) {
	for _, entity := range e.Entities {
		why = cmp.Or(why, g.byEntity[entity].doubt)
	}
	if s, known := g.subjects[e]; known {
		why = cmp.Or(why, s.chart.doubt)
	}
	return why
}

// unitsOf gives the key of each bag that a record names.
func (g *guide) unitsOf(r *record.Record) (keys []string) {
	for _, entity := range r.Entities {
		if record.TypeOf(entity) == record.UnitType {
			keys = append(keys, g.byEntity[entity].KeyFor(record.UnitType, entity.Key))
		}
	}
	return slices.Compact(keys)
}
