package census

import (
	"slices"

	"lifeboat/internal/model/event"
)

// Charts that are read together can be thousands, as the bags under one donation number may. If each had a verdict that named
// all the others, and each of their patients did too, a list would take the square of their number in time and memory. So a
// large family is judged once, and a verdict names a crowd of one kinship by a single key.

// Crowd is the number of charts, in a family or of one kinship, beyond which they are handled as one.
const Crowd = 64

// crowdKey stands for all the charts of an entity's kinship. No chart has it, since no type is empty.
func (t *Taker) crowdKey(entity event.Entity) event.Entity {
	kinship := t.care.Kinship(entity)
	return event.Entity{Key: kinship.Type + "/" + kinship.Key}
}

// crowdsAmong takes out of some charts those that pass a test and are a crowd, and gives them by their keys.
func (t *Taker) crowdsAmong(charts []event.Entity, test func(event.Entity) bool) (rest []event.Entity, crowds map[event.Entity][]event.Entity) {
	if len(charts) <= Crowd {
		return charts, nil
	}
	crowds = map[event.Entity][]event.Entity{}
	for _, chart := range charts {
		if test(chart) && t.care.HasSpellings(chart) {
			key := t.crowdKey(chart)
			crowds[key] = append(crowds[key], chart)
		} else {
			rest = append(rest, chart)
		}
	}
	for key, kin := range crowds {
		if len(kin) <= Crowd {
			rest = append(rest, kin...)
			delete(crowds, key)
		}
	}
	slices.SortFunc(rest, CompareEntities)
	return rest, crowds
}

// condensed is an entity's verdict with a key in place of each crowd. Its own family stays among its Charts.
func (t *Taker) condensed(entity event.Entity, v verdict) verdict {
	var read, needed map[event.Entity][]event.Entity
	v.read, read = t.crowdsAmong(v.read, func(event.Entity) bool { return true })
	for key := range read {
		v.read = append(v.read, key)
	}
	v.Charts, needed = t.crowdsAmong(v.Charts, func(chart event.Entity) bool { return chart.Type != entity.Type })
	for key, kin := range needed {
		v.Charts = append(v.Charts, key)
		if len(kin) > len(t.crowds[key]) { // a kinship only gains
			t.crowds[key] = kin
		}
	}
	return v
}

// spreadOverCrowds gives what is known of each crowd's key to its charts instead, by joining it with what each has.
func spreadOverCrowds[V any](t *Taker, of map[event.Entity]V, join func(chart event.Entity, crowds V)) {
	for key, kin := range t.crowds {
		value, needed := of[key]
		if !needed {
			delete(t.crowds, key)
			continue
		}
		delete(of, key)
		for _, chart := range kin {
			join(chart, value)
		}
	}
}

// shareVerdict has one entity's verdict stand for the rest of its family. Each keeps only its own part of that, and any entry on
// it has the family judged again. It gives the members of the families that this one replaces, some of which may have left.
func (h *hearing) shareVerdict(entity event.Entity, v verdict) (former []event.Entity) {
	former = slices.Clone(h.uses[entity].Family)
	for _, member := range v.Family {
		if member == entity {
			continue
		}
		if hash := hashOf(member); !h.stirred[hash] {
			h.stirred[hash] = false // it has been judged
		}
		former = append(former, h.uses[member].Family...)
		if delete(h.uses, member); len(v.Charts) > 0 {
			part := Use{Charts: []event.Entity{member}, Wards: v.Wards, Unsettled: v.Unsettled, Dormant: v.Dormant, Gathering: v.Gathering}
			h.uses[member] = verdict{Use: part, shared: true}
		}
	}
	return former
}
