package clinic

import (
	"cmp"
	"maps"
	"slices"

	"lifeboat/internal/model/event"
)

// chains are the histories of entities that are folded together.
type chains map[event.Entity]history

// readKin adds an entity's chain and those of its kin, and gives the ones that are new.
func (s Site) readKin(into chains, entity event.Entity) (added []history, err error) {
	if _, done := into[entity]; done {
		return nil, nil
	}
	kin := []event.Entity{entity}
	if s.Kin != nil {
		kin = append(kin, s.Kin(entity)...)
	}
	for _, one := range kin {
		if _, done := into[one]; done {
			continue
		}
		h, err := s.read(one)
		if err != nil {
			return nil, err
		}
		into[one] = h
		added = append(added, h)
	}
	return added, nil
}

// entities are in an order that does not depend on which was asked for, so that every reader weaves the same history.
func (c chains) entities() []event.Entity {
	return slices.SortedFunc(maps.Keys(c), func(a, b event.Entity) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Type, b.Type))
	})
}

// together weaves the chains into one history, with all of their corrections applied.
func (c chains) together() history {
	var all []history
	for _, entity := range c.entities() {
		all = append(all, c[entity])
	}
	if len(all) == 1 {
		return all[0]
	}
	h := weaveAll(all)
	h.strike()
	return h
}

// weaveAll goes by halves, since adding a thousand chains one by one would copy the history a thousand times.
func weaveAll(all []history) history {
	if len(all) == 1 {
		return all[0]
	}
	return weave(weaveAll(all[:len(all)/2]), weaveAll(all[len(all)/2:]))
}
