package ledger

import (
	"sync"

	"lifeboat/internal/model/event"
)

// named is the entities that Named has given so far.
type named struct {
	mutex    sync.Mutex
	entities []event.Entity
	listed   map[event.Entity]bool
	entries  map[event.Span]int // how many were known of each page when it was read
}

// Named is every entity that has a chart in this view or an earlier one. The list only grows, and must not be changed.
// From the first call on, every name stays in memory, so Kin and Entities are better wherever they will do.
func (v *View) Named() []event.Entity {
	n := &v.files.named
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.listed == nil {
		n.listed, n.entries = map[event.Entity]bool{}, map[event.Span]int{}
	}
	for _, s := range v.decodedPages {
		read := n.entries[s.page]
		if read >= s.known.Len() {
			continue
		}
		unread := *s
		if s.stampedOn != nil {
			unread.entries = s.entries[read:]
		}
		entities, err := v.files.entitiesOf(&unread)
		if err == nil { // otherwise the ledger is about to be opened again
			n.entries[s.page] = s.known.Len()
		}
		for _, entity := range entities {
			if !n.listed[entity] {
				n.listed[entity], n.entities = true, append(n.entities, entity)
			}
		}
	}
	return n.entities
}

// Named is that of a view that is taken now.
func (l *Ledger) Named() []event.Entity {
	return (&View{files: l.files, decodedPages: l.sorted}).Named()
}
