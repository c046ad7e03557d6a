package codec

import "lifeboat/internal/model/event"

// A chain is an entity and its latest count.
type chain struct {
	entity [1]event.Entity // which entries that name no other share
	count  uint32
}

// A pool is some entities of one type. The encoder pools those that one group of authors mostly writes to.
type pool struct {
	chains lexicon[string, *chain]
	entityType
}

type poolKey struct {
	name  string
	group int
}

type entityType struct {
	name string
	keys class
}

// An entityCoder codes each entity as a pool, predicted by the kind and the author's group, then one of its entities.
type entityCoder struct {
	pools                          lexicon[poolKey, *pool]
	types                          lexicon[string, entityType]
	typeNames                      class
	inGroup                        context
	nextCount                      odds
	sizes, firstCounts, countJumps tree

	left       int // entries, which sizes the arenas
	chainArena []chain
	countArena []uint32
}

func (x *indexCoder) entities(e *event.Entry, a *author, k *entryKind) {
	if !x.flag(&k.sameSize, len(e.Entities) == k.size) {
		k.size = x.count(&x.sizes, len(e.Entities), event.MaxEntities)
	}
	x.spend(2 * max(0, k.size-1))
	if x.decoding {
		x.makeScratch(e, k.size)
	}
	for i := 0; i < k.size && x.require(!x.stamped || len(e.Counts) == k.size); i++ {
		var entity event.Entity
		if !x.decoding {
			entity = e.Entities[i]
		}
		c, isNew := x.chain(entity, x.pool(entity, a.group, k.slots.with(uint64(i))))
		if x.stamped {
			x.chainCount(c, e.Counts[i], isNew)
		}
		if x.decoding {
			c.fillIn(e, i)
		}
	}
}

func (x *indexCoder) makeScratch(e *event.Entry, n int) {
	if n != 1 {
		e.Entities = make([]event.Entity, n)
	}
	if x.stamped {
		e.Counts = carve(&x.countArena, n, x.left)
	}
}

func (c *chain) fillIn(e *event.Entry, i int) {
	if e.Entities == nil {
		e.Entities = c.entity[:]
	} else {
		e.Entities[i] = c.entity[0]
	}
	if e.Counts != nil {
		e.Counts[i] = c.count
	}
}

func (x *indexCoder) pool(entity event.Entity, group int, slot context) *pool {
	key := poolKey{entity.Type, x.plan.homes[entity]}
	s, isNew := x.pools.code(x.model, key, slot.with(uint64(group)), x.inGroup.with(uint64(group)))
	if isNew {
		t, newType := x.types.code(x.model, entity.Type)
		if newType {
			x.types.values[t] = entityType{x.aside(entity.Type, x.typeNames), x.newClass()}
		}
		x.pools.values[s] = &pool{entityType: x.types.values[t]}
		x.spend(8)
	}
	return x.pools.values[s]
}

func (x *indexCoder) chain(entity event.Entity, p *pool) (*chain, bool) {
	s, isNew := p.chains.code(x.model, entity.Key)
	if isNew {
		p.chains.values[s] = &carve(&x.chainArena, 1, min(x.left, 256))[0]
		p.chains.values[s].entity[0] = event.Entity{Type: p.name, Key: x.aside(entity.Key, p.keys)}
		x.spend(2)
	}
	return p.chains.values[s], isNew
}

func (x *indexCoder) chainCount(c *chain, count uint32, isNew bool) {
	switch {
	case isNew:
		c.count = uint32(x.count(&x.firstCounts, int(count), event.MaxSeq))
	case x.flag(&x.nextCount, count == c.count+1):
		c.count++
	default:
		c.count = uint32(x.count(&x.countJumps, int(count), event.MaxSeq))
	}
	x.require(c.count <= event.MaxSeq)
}
