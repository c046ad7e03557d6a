package ledger

import (
	"sync"

	"lifeboat/internal/event"
)

// A chartNumber stands for an entity until the ledger is next opened.
type chartNumber uint32

// numbers gives each entity a chartNumber. Jobs use it too, since looking up a page's thousands of entities
// would hold up the ledger's thread.
type numbers struct {
	mutex    sync.Mutex
	byEntity map[event.Entity]chartNumber
	entities []event.Entity
}

// give returns an entity's number, which may be new.
func (n *numbers) give(entity event.Entity) chartNumber {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	number, ok := n.byEntity[entity]
	if !ok {
		number = chartNumber(len(n.entities))
		n.byEntity[entity], n.entities = number, append(n.entities, entity)
	}
	return number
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
