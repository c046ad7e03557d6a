package record

import (
	"cmp"
	"maps"
	"slices"

	"lifeboat/internal/model/event"
)

// Chains are the histories of entities that are folded together.
type Chains map[event.Entity]History

// ReadKin adds an entity's chain and those of its kin, and gives the ones that are new.
func (s Site) ReadKin(into Chains, entity event.Entity) (added []History, err error) {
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
		h, err := s.ReadChain(one)
		if err != nil {
			return nil, err
		}
		into[one] = h
		added = append(added, h)
	}
	return added, nil
}

// Entities are in an order that does not depend on which was asked for, so that every reader weaves the same history.
func (c Chains) Entities() []event.Entity {
	return slices.SortedFunc(maps.Keys(c), func(a, b event.Entity) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Type, b.Type))
	})
}

// Together weaves the chains into one history, with all of their corrections applied.
func (c Chains) Together() History {
	var all []History
	for _, entity := range c.Entities() {
		all = append(all, c[entity])
	}
	if len(all) == 1 {
		return all[0]
	}
	noteLinks(all)
	h := WeaveAll(all).inCausalOrder()
	h.Strike()
	return h
}

// WeaveAll goes by halves, since adding a thousand chains one by one would copy the history a thousand times.
func WeaveAll(all []History) History {
	if len(all) == 1 {
		return all[0]
	}
	return Weave(WeaveAll(all[:len(all)/2]), WeaveAll(all[len(all)/2:]))
}
