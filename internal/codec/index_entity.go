package codec

import "lifeboat/internal/event"

// An entityState is an entity and its latest count.
type entityState struct {
	entity [1]event.Entity
	count  uint32
}

// A pool is the entities of one type that were first written to by one group of authors.
type pool struct {
	entities lexicon[string, *entityState]
	key      poolKey
	start    context
	counts   tree
}

type poolKey struct {
	typ   string
	group symbol
}

type entityCoder struct {
	groups       map[event.PhoneID]int // only when encoding
	homes        map[event.Entity]poolKey
	groupNumbers tree
	pools        lexicon[poolKey, *pool]
	types        lexicon[string, string]
	typeName     context
	poolRoot     context
	nextCount    odds
	countJumps   tree
	states       []entityState
	counts       []uint32
}

func (x *indexCoder) entities(e *event.Entry, a *author, k *kindState, left int) {
	if !x.flag(&k.sameSize, len(e.Entities) == k.size) {
		k.size = x.count(&x.sizes, len(e.Entities), event.MaxEntities)
	}
	x.spend(2 * max(0, k.size-1))
	if x.decoding {
		if e.Entities = nil; k.size != 1 {
			e.Entities = make([]event.Entity, k.size)
		}
		if x.stamped {
			e.Counts = carve(&x.counts, k.size, left)
		}
	}
	if !x.require(!x.stamped || len(e.Counts) == k.size) {
		return
	}
	for i := range k.size {
		var entity event.Entity
		if !x.decoding {
			entity = e.Entities[i]
		}
		p := x.pool(entity, a, k.slots.with(uint64(i)))
		s, isNew := p.entities.code(x.model, entity.Key, a.own.with(uint64(p.start)))
		if isNew {
			p.entities.values[s] = &carve(&x.states, 1, min(left, 256))[0]
			p.entities.values[s].entity[0] = event.Entity{Type: p.key.typ, Key: x.aside(entity.Key, context(0).withText(p.key.typ))}
			x.spend(4)
		}
		state := p.entities.values[s]
		if x.stamped {
			x.entityCount(state, e.Counts[i], p, isNew)
		}
		switch {
		case !x.decoding:
			continue
		case k.size == 1:
			e.Entities = state.entity[:]
		default:
			e.Entities[i] = state.entity[0]
		}
		if x.stamped {
			e.Counts[i] = state.count
		}
	}
}

// carve cuts n values from an arena, which it replaces with one of chunk values when it runs out.
func carve[T any](arena *[]T, n, chunk int) []T {
	if len(*arena) < n || *arena == nil {
		*arena = make([]T, n+chunk)
	}
	cut := (*arena)[:n:n]
	*arena = (*arena)[n:]
	return cut
}

func (x *indexCoder) pool(entity event.Entity, a *author, slot context) *pool {
	key, known := x.homes[entity]
	if !known && !x.decoding {
		if x.homes == nil {
			x.homes = map[event.Entity]poolKey{}
		}
		key = poolKey{entity.Type, a.group}
		x.homes[entity] = key
	}
	s, isNew := x.pools.code(x.model, key, slot.with(uint64(a.group)), x.poolRoot.with(uint64(a.group)))
	if isNew {
		t, newType := x.types.code(x.model, key.typ)
		if newType {
			x.types.values[t] = x.aside(key.typ, x.typeName)
		}
		x.pools.values[s] = &pool{key: poolKey{typ: x.types.values[t]}, start: x.newContext()}
		x.spend(64)
	}
	return x.pools.values[s]
}

func (x *indexCoder) entityCount(s *entityState, count uint32, p *pool, isNew bool) {
	switch {
	case isNew:
		s.count = uint32(x.count(&p.counts, int(count), event.MaxSeq))
	case x.flag(&x.nextCount, count == s.count+1):
		s.count++
	default:
		s.count = uint32(x.count(&x.countJumps, int(count), event.MaxSeq))
	}
	x.require(s.count <= event.MaxSeq)
}
