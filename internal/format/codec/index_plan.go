package codec

import "lifeboat/internal/model/event"

// An indexPlan is what an encoder finds out before it starts. Any plan can be decoded, so this file can change
// without changing the format.
type indexPlan struct {
	skews  map[event.ID]int64 // how far each author's clock is ahead of the server's
	groups map[event.PhoneID]int
	homes  map[event.Entity]int // the group that mostly writes to each
}

const (
	minSkewed  = 16   // entries
	minGrouped = 1024 // entries
	maxGroups  = 256
	turns      = 9 // odd, so that entities have the last
)

func planIndex(entries []event.Entry) (p indexPlan) {
	if len(entries) >= minSkewed && entries[0].Position != (event.Position{}) {
		p.skews = findSkews(entries)
	}
	if len(entries) >= minGrouped {
		p.findGroups(entries)
	}
	return p
}

// findSkews returns nil if allowing for skew would not bring the entries' times closer together.
func findSkews(entries []event.Entry) map[event.ID]int64 {
	skews := map[event.ID]int64{}
	for i := range entries {
		// The entry that reached the server soonest says most.
		e := &entries[i]
		lead := e.Time - e.Stamped*1000 - 999
		if old, ok := skews[e.ID.OfBoot()]; !ok || lead > old {
			skews[e.ID.OfBoot()] = lead
		}
	}
	if roughness(entries, skews)+16*len(skews) >= roughness(entries, nil) {
		return nil
	}
	return skews
}

// roughness is about how many bits the steps between the entries' times take.
func roughness(entries []event.Entry, skews map[event.ID]int64) (n int) {
	var last int64
	for i := range entries {
		t := entries[i].Time - skews[entries[i].ID.OfBoot()]
		n = n + distanceBits(t-last) + int(one(t < last))
		last = t
	}
	return n
}

// findGroups sorts phones and entities into groups that keep to themselves, as wards do, if there are any.
func (p *indexPlan) findGroups(entries []event.Entry) {
	var phones map[event.PhoneID]int
	var entities map[event.Entity]int
	edges := make([][2]int, 0, len(entries))
	for i := range entries {
		for _, entity := range entries[i].Entities {
			edges = append(edges, [2]int{numberOf(&phones, entries[i].ID.Phone), numberOf(&entities, entity)})
		}
	}
	labels := propagate(edges, len(phones), len(entities))
	var numbers map[int]int
	for _, label := range labels[0] {
		numberOf(&numbers, label)
	}
	// Many groups mean that the entries are too few to show the real ones.
	if len(numbers) > min(maxGroups, len(phones)/4) {
		return
	}
	for phone, i := range phones {
		phones[phone] = numbers[labels[0][i]]
	}
	for entity, i := range entities {
		entities[entity] = numbers[labels[1][i]]
	}
	p.groups = phones
	p.homes = entities
}

// propagate labels both sides of a graph. Each node on the left starts with a label of its own, and the sides take
// turns to adopt the label that most of their edges lead to.
func propagate(edges [][2]int, left, right int) [2][]int {
	labels := [2][]int{make([]int, left), make([]int, right)}
	for i := range left {
		labels[0][i] = i
	}
	var votes table[uint32]
	for turn := range turns {
		side := 1 - turn%2
		most := make([]uint32, len(labels[side]))
		votes.reset(len(edges) * 3 / 2)
		for _, edge := range edges {
			node := edge[side]
			label := labels[1-side][edge[1-side]]
			n := votes.at(pair(uint32(node), uint32(label)))
			*n++
			if *n > most[node] {
				most[node] = *n
				labels[side][node] = label
			}
		}
	}
	return labels
}
