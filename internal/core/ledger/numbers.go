package ledger

import (
	"sort"
	"sync"

	"lifeboat/internal/model/event"
)

// A chartNumber stands for an entity until the ledger is next opened.
type chartNumber uint32

// numbers gives each entity a chartNumber. Jobs use it too, since looking up a page's thousands of entities
// would hold up the ledger's thread.
type numbers struct {
	mutex    sync.Mutex
	byEntity map[event.Entity]chartNumber
	entities []event.Entity
	reaches  []reach
}

// A reach is the first and the last page that a chart has entries in, by their first positions. A patient stays for days
// and a mission lasts for weeks, so the reader of a chart can skip most pages.
type reach struct{ first, last event.Position }

// give returns the number of an entity that is in a page. The number may be new.
func (n *numbers) give(entity event.Entity, page event.Span) chartNumber {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	at := page.First()
	number, ok := n.byEntity[entity]
	if !ok {
		number = chartNumber(len(n.entities))
		n.byEntity[entity] = number
		n.entities = append(n.entities, entity)
		n.reaches = append(n.reaches, reach{at, at})
	}
	if r := &n.reaches[number]; at.Before(r.first) {
		r.first = at
	} else if r.last.Before(at) {
		r.last = at
	}
	return number
}

// within is those of some decoded pages, which are in order, that can have entries of a chart.
func (n *numbers) within(decodedPages []*decodedPage, chart chartNumber) []*decodedPage {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if int(chart) >= len(n.reaches) {
		return nil
	}
	r := n.reaches[chart]
	from := sort.Search(len(decodedPages), func(i int) bool { return !decodedPages[i].page.First().Before(r.first) })
	to := sort.Search(len(decodedPages), func(i int) bool { return r.last.Before(decodedPages[i].page.First()) })
	return decodedPages[from:to]
}

func (n *numbers) find(entity event.Entity) (chartNumber, bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	number, ok := n.byEntity[entity]
	return number, ok
}

// all is the entities in order of number.
func (n *numbers) all() []event.Entity {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.entities
}
