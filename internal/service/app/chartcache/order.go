package chartcache

import (
	"cmp"
	"slices"

	"lifeboat/internal/model/event"
)

// asServed gives the entries that the server's last chart had the order that they had there. The others keep their order
// among those: see withUnserved.
// The event that links two boots is usually in some other chart, so a server can know an order that one chart does not show.
func (c *Cache) asServed(entity event.Entity, history []event.Entry) []event.Entry {
	positions := c.Card(entity).Order
	if len(positions) == 0 {
		return history
	}
	rank := map[event.Position]int{}
	for i, at := range positions {
		rank[at] = i + 1
	}
	served := slices.DeleteFunc(slices.Clone(history), func(e event.Entry) bool { return rank[e.Position] == 0 })
	slices.SortFunc(served, func(a, b event.Entry) int { return cmp.Compare(rank[a.Position], rank[b.Position]) })
	noteMoves(served, positions)
	return withUnserved(served, history, rank)
}

// withUnserved adds the entries that a server's order does not name, such as the notes and vital signs that a summary leaves out.
// Each stays after all that the history had before it, unless it must go sooner to stay before a later write of its own boot.
func withUnserved(served, history []event.Entry, rank map[event.Position]int) []event.Entry {
	slots := make([]int, len(history)) // the rank of the served entry that each comes just after
	highest := 0
	for i := range history {
		highest = max(highest, rank[history[i].Position])
		slots[i] = highest
	}
	after := map[int][]event.Entry{}
	nextOfBoot := map[event.ID]int{}
	for i, e := range slices.Backward(history) {
		next, has := nextOfBoot[e.ID.OfBoot()]
		switch own := rank[e.Position]; {
		case own != 0:
			nextOfBoot[e.ID.OfBoot()] = min(own, cmp.Or(next, own))
		case has:
			slots[i] = min(slots[i], next-1)
			fallthrough
		default:
			after[slots[i]] = append(after[slots[i]], e)
		}
	}
	all := history[:0]
	for slot := 0; slot <= highest; slot++ {
		for len(served) > 0 && rank[served[0].Position] == slot {
			all, served = append(all, served[0]), served[1:]
		}
		slices.Reverse(after[slot])
		all = append(all, after[slot]...)
	}
	return all
}

// noteMoves tells each late entry which position it goes ahead of, so that it can be woven with other chains. Those that
// go ahead of the same one keep the given order, which the entries are in. Only clocks are left to rank them among other chains'.
func noteMoves(served []event.Entry, order []event.Position) {
	ahead := map[event.Position]event.Position{}
	least := order[len(order)-1]
	for _, at := range slices.Backward(order) {
		if least.Before(at) {
			ahead[at] = least
		} else {
			least = at
		}
	}
	var rank uint64
	for i := range served {
		if at, late := ahead[served[i].Position]; late {
			rank = max(rank, uint64(max(served[i].Time, 0)))
			served[i].Moved = &event.Place{Position: at, Rank: rank}
			rank++
		} else if _, noted := served[i].Overtaken(); noted { // later entries have shown the note to be wrong
			served[i].Moved = nil
		}
	}
}

// Waited reports whether a phone's entry took long enough to be stamped for one of the phone's next boot to overtake it.
func Waited(e *event.Entry) bool {
	const leastWait = 3000 // in milliseconds
	return e.ID.Phone != 0 && e.Stamped*1000-e.Time >= leastWait
}

// Overtaken gives the last entry of a chart that may have been stamped after one that it is listed before, if any was.
// One that the server has placed counts too if there are several chains, since the others must be placed alike.
func (c *Cache) Overtaken(chains []event.Entity) (last event.Position) {
	var waited []*event.Entry
	for _, chain := range chains {
		stamps := c.stamps(chain)
		for i := range stamps {
			if Waited(&stamps[i]) {
				waited = append(waited, &stamps[i])
			}
		}
		if served := c.Card(chain).Order; len(served) > 0 && len(chains) > 1 {
			last = slices.MaxFunc(append([]event.Position{last}, served...), event.Position.Compare)
		}
	}
	if len(waited) == 0 {
		return last
	}
	firsts := c.firstOfEachBoot(chains)
	for _, e := range slices.Backward(waited) { // the newest that was overtaken spares a look at all the others
		overtook := func(first *event.Entry) bool {
			return first.ID.Boot != e.ID.Boot && first.Position.Before(e.Position) &&
				(e.Time < first.Time || e.Time < (first.Stamped+1)*1000 && first.Stamped < e.Stamped)
		}
		_, noted := e.Overtaken()
		if last.Before(e.Position) && (noted || slices.ContainsFunc(firsts[e.ID.Phone], overtook) || c.mayBePulled(e, chains)) {
			last = e.Position
		}
	}
	return last
}

// mayBePulled reports whether an edge on some other chart could put an entry before another phone's, which was stamped while it
// waited. The fold itself orders those that say that they had no server.
func (c *Cache) mayBePulled(e *event.Entry, chains []event.Entity) bool {
	meanwhile := func(other event.Entry) bool {
		return other.ID.Phone != e.ID.Phone && other.Position.Before(e.Position) && e.Time < other.Stamped*1000 && !other.Fields.WrittenWhile(event.NoServer)
	}
	return !e.Fields.WrittenWhile(event.NoServer) &&
		slices.ContainsFunc(chains, func(chain event.Entity) bool { return slices.ContainsFunc(c.stamps(chain), meanwhile) })
}

// firstOfEachBoot gives, by phone, each boot's first stamped entry in each of some chains.
func (c *Cache) firstOfEachBoot(chains []event.Entity) map[event.PhoneID][]*event.Entry {
	firsts := map[event.PhoneID][]*event.Entry{}
	for _, chain := range chains {
		met := map[event.ID]bool{}
		stamps := c.stamps(chain)
		for i := range stamps {
			if e := &stamps[i]; e.ID.Phone != 0 && e.Position.Seq != 0 && !met[e.ID.OfBoot()] {
				met[e.ID.OfBoot()] = true
				firsts[e.ID.Phone] = append(firsts[e.ID.Phone], e)
			}
		}
	}
	return firsts
}
