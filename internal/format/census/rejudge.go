package census

import (
	"maps"
	"slices"

	"lifeboat/internal/model/event"
)

// mostRemembered is more charts than a large site has in a mission.
const mostRemembered = 1 << 20

// A hearing is the judging that one round does. It judges no entity twice, unless it meets too many to remember.
type hearing struct {
	*Taker
	history History
	stirred map[nameHash]bool // every entity that has been judged, and whether its own chart has changed
	// readers has, for each chart, the entities in use whose verdicts rested on it when the round began.
	readers map[event.Entity][]event.Entity
}

func (t *Taker) newHearing(history History) *hearing {
	h := &hearing{Taker: t, history: history, stirred: map[nameHash]bool{}, readers: map[event.Entity][]event.Entity{}}
	for entity, v := range t.uses {
		for _, chart := range v.read {
			h.readers[chart] = append(h.readers[chart], entity)
		}
	}
	return h
}

// stir decides again on an entity whose chart has changed, and on those whose use rested on it.
func (h *hearing) stir(entity event.Entity) error {
	if len(h.stirred) >= mostRemembered {
		clear(h.stirred)
	}
	err := h.noteChanged(entity, entity)
	if err == nil && h.care.HasSpellings(entity) {
		err = h.noteChanged(h.crowdKey(entity))
	}
	return err
}

// noteChanged decides on some entities, and on those whose use rested on a chart or a crowd. It does so once for each of those.
func (h *hearing) noteChanged(chart event.Entity, first ...event.Entity) error {
	hash := hashOf(chart)
	if h.stirred[hash] {
		return nil
	}
	dependents, err := h.dependentsOf(hash)
	due := slices.Concat(first, h.readers[chart], dependents)
	if err != nil || len(due) == 0 {
		return err
	}
	err = h.judgeAll(due)
	h.stirred[hash] = true
	return err
}

// judgeAll decides on some entities, and on those that they turn out to be one with.
func (h *hearing) judgeAll(due []event.Entity) error {
	for ; len(due) > 0; due = due[1:] {
		entity := due[0]
		hash := hashOf(entity)
		if _, judged := h.stirred[hash]; judged {
			continue
		}
		h.stirred[hash] = false
		v, err := h.decide(entity, h.history)
		if err != nil {
			return err
		}
		due = append(due, h.shareVerdict(entity, v)...)
		if err := h.record(entity, v); err != nil {
			return err
		}
		for _, other := range v.read {
			if other.Type == entity.Type && other != entity {
				due = append(due, other)
			}
		}
	}
	return nil
}

func (t *Taker) record(entity event.Entity, v verdict) error {
	if len(v.Charts) > 0 {
		t.uses[entity] = t.condensed(entity, v)
		return nil
	}
	delete(t.uses, entity)
	family := map[event.Entity]bool{} // a change to one of those has it judged in any case
	for _, member := range v.Family {
		family[member] = true
	}
	v.read = slices.DeleteFunc(slices.Clone(v.read), func(chart event.Entity) bool { return family[chart] })
	return t.noteDependent(entity, t.condensed(entity, v).read)
}

// InUse is the entities that the last round found to be in use, and any that the next is to consider. With the dependents,
// they are all that a new Taker needs to carry on from there.
func (t *Taker) InUse() []event.Entity {
	all := slices.AppendSeq(slices.Clone(t.unjudged), maps.Keys(t.uses))
	slices.SortFunc(all, CompareEntities)
	return slices.Compact(all)
}

// Consider has the next round judge some entities, though their charts have not changed.
func (t *Taker) Consider(entities []event.Entity) { t.unjudged = append(t.unjudged, entities...) }
