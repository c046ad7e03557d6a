package chartcache

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/abridge"
	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// How long after its last use a chart that is not in use is kept, and then its card. The patient's name goes with the
// chart, so that a lost phone tells nothing of those who left two days ago but their wristbands.
// A record counts as a use when it is filed, which can be a day after it was written. A unit of blood's chart is not
// dropped but made bare, since its bag may turn up at any time.
const (
	keepChart = 24 * time.Hour
	keepCard  = 30 * 24 * time.Hour
)

// A full chart has this many of its newest observations, or fewer by steps where there is no room.
const (
	mostRecent  = 1024
	leastRecent = 16
	recentStep  = 4
)

const (
	bytesInCard = 48 // about what a card adds to the stored contents
	deflatesBy  = 4  // about how much smaller entries are in the store
)

// A Need is how much a chart matters when the cache is tidied.
type Need int

// The needs, from least to most.
const (
	Spare  Need = iota
	Wanted      // it is kept in full while there is room
	Needed      // what care needs of it is kept even if there is none
)

// space is the cache's bytes in its store.
type space struct {
	room, charts, contents int
	reserved               int  // for others' records in the same store
	trays                  int  // before deflating
	swept                  bool // of strays
	recent                 int
}

func (c *Cache) resize(card *Card, size int) {
	c.space.charts += size - card.Size
	card.Size = size
}

func (c *Cache) emptyTray(entity event.Entity) {
	c.space.trays -= len(c.trays[entity])
	delete(c.trays, entity)
	if card := c.cards[entity]; card != nil {
		card.served = 0
	}
}

// Bytes is about what the cache takes in its store.
func (c *Cache) Bytes() int {
	return c.space.reserved + c.space.charts + c.space.trays/deflatesBy + max(c.space.contents, len(c.cards)*bytesInCard)
}

// Reserve counts so many bytes of other records in the same store against the cache's room.
func (c *Cache) Reserve(bytes int) { c.space.reserved = bytes }

// Crowded reports whether the cache is too near its limit to take on a chart that the ward does not need.
func (c *Cache) Crowded() bool { return c.Bytes() > c.space.room/10*9 }

// Recent is how many of its newest observations a full chart keeps.
func (c *Cache) Recent() int { return c.space.recent }

// Unsaved is about how many bytes the next save would write.
func (c *Cache) Unsaved() int {
	bytes := c.space.contents
	for entity, tray := range c.trays {
		bytes += c.cards[entity].Size + len(tray)/deflatesBy
	}
	return bytes
}

// Tidy puts the trays in the store, and cuts the cache down to its room. It does a moment's work for each step that is
// taken, and entries may be filed between steps.
func (c *Cache) Tidy(now int64, need func(event.Entity) Need) iter.Seq[struct{}] {
	return func(yield func(struct{}) bool) {
		each := func(do func(*Card)) bool {
			for _, card := range slices.Collect(maps.Values(c.cards)) {
				do(card)
				if !yield(struct{}{}) {
					return false
				}
			}
			return true
		}
		if !each(func(card *Card) { c.tidy(card, now, need(card.Entity) > Spare) }) {
			return
		}
		for _, units := range []bool{false, true} {
			idle := func(card *Card) bool { return isUnit(card.Entity) == units && !c.listed(card) }
			c.shed(c.space.room/10*8, func(card *Card) bool { // so that these alone never leave the cache crowded
				return card.Depth != Unfollowed && need(card.Entity) == Spare && idle(card)
			}, c.unfollow)
			c.shed(c.space.room, func(card *Card) bool { return card.Depth == Unfollowed && idle(card) }, c.forget)
		}
		if c.Bytes() > c.space.room && !each(c.compactIfGrown) {
			return
		}
		for c.Bytes() > c.space.room && c.space.recent > leastRecent {
			c.space.recent /= recentStep
			if !each(c.compact) {
				return
			}
		}
		for _, most := range []Need{Spare, Wanted} {
			c.shed(c.space.room, func(card *Card) bool { return card.Depth != Unfollowed && need(card.Entity) <= most }, c.unfollow)
		}
		c.relax(need)
	}
}

// relax lets charts grow again once those that are in use leave plenty of room. The others fill whatever is left.
func (c *Cache) relax(need func(event.Entity) Need) {
	inUse := 0
	for _, card := range c.cards {
		if need(card.Entity) > Spare || c.listed(card) {
			inUse += card.Size
		}
	}
	if inUse < c.space.room/3 {
		c.space.recent = min(mostRecent, c.space.recent*recentStep)
	}
}

// listed reports whether a chart is in use: by the server's list, or by what colleagues have posted since.
func (c *Cache) listed(card *Card) bool {
	_, listed := c.list.Find(card.Entity)
	return listed || c.read.Posted[card.Entity] && card.Ward != ""
}

// tidy brings one card's stored chart up to date, or drops it if it has long been idle.
func (c *Cache) tidy(card *Card, now int64, needed bool) {
	const slack = 4 << 10
	idle := time.Duration(now-card.Used) * time.Millisecond
	listed := c.listed(card)
	switch {
	case !needed && !listed && idle >= keepChart && isUnit(card.Entity) && card.Met:
		c.makeBare(card)
	case !needed && !listed && idle >= keepCard:
		c.unfollow(card)
		c.forget(card)
	case !needed && !listed && idle >= keepChart:
		c.unfollow(card)
		c.unname(card)
	case !needed && card.Depth == Full && record.TypeOf(card.Entity) == record.PatientType && listed:
		card.Depth = Brief
		c.compact(card)
	case card.Unpacked || card.Size > card.Compacted*3/2+slack || card.Size == 0 && len(c.trays[card.Entity])-card.served > 4*slack:
		c.compact(card)
	default:
		c.Flush(card.Entity)
	}
}

// compact writes a chart afresh, with each entry once and without those that care does not need.
func (c *Cache) compact(card *Card) {
	history := c.History(card.Entity)
	if _, readable := c.decoded.charts[card.Entity]; !readable {
		return
	}
	recent := c.space.recent
	if card.Depth == Brief {
		recent = 0
	}
	kept := clinic.Care{}.Keep(card.Entity, history, recent)
	if recent > 0 {
		abridge.KeepAuthors(history, kept)
	}
	unneeded := map[event.ID]bool{}
	for i, keep := range kept {
		if !keep {
			unneeded[history[i].ID] = true
		}
	}
	var canonical []byte
	var dropped []event.Entry
	for _, e := range c.stamps(card.Entity) {
		if unneeded[e.ID] {
			dropped = append(dropped, e)
		} else {
			canonical = e.Append(canonical)
		}
	}
	if isSummary(card.Entity, recent) {
		c.noteDropped(card.Entity, dropped)
	}
	card.Owed = card.Owed || card.Depth == Brief && len(unneeded) > 0
	c.put(card, [][]byte{pack.Deflate(canonical)})
	c.forgetRead(card.Entity)
}

// compactIfGrown takes back the slack that tidy allows a chart, for when there is no room for it.
func (c *Cache) compactIfGrown(card *Card) {
	if card.Size > card.Compacted {
		c.compact(card)
	}
}

// makeBare leaves of a unit's chart only what the unit was, and what became of it.
func (c *Cache) makeBare(card *Card) {
	if card.Depth != Full {
		return
	}
	var canonical []byte
	for _, e := range c.stamps(card.Entity) {
		e.Body = blood.Bare(&e)
		canonical = e.Append(canonical)
	}
	if _, readable := c.decoded.charts[card.Entity]; readable {
		card.Depth = Brief
		card.Owed = true
		c.put(card, [][]byte{pack.Deflate(canonical)})
		c.forgetRead(card.Entity)
	}
}

// shed drops something of the cards that can spare it, the least recently used first, until the cache is down to a size.
func (c *Cache) shed(size int, spare func(*Card) bool, drop func(*Card)) {
	if c.Bytes() <= size {
		return
	}
	cards := slices.DeleteFunc(slices.Collect(maps.Values(c.cards)), func(card *Card) bool { return !spare(card) })
	slices.SortFunc(cards, func(a, b *Card) int { return cmp.Compare(a.Used, b.Used) })
	for ; len(cards) > 0 && c.Bytes() > size; cards = cards[1:] {
		drop(cards[0])
	}
}

func (c *Cache) unfollow(card *Card) {
	if card.Depth == Unfollowed {
		return
	}
	card.Depth = Unfollowed
	card.doubt()
	card.Order = nil
	card.Unpacked = false
	c.resize(card, 0)
	c.charts.changes[chartKey(card.Entity)] = nil
	delete(c.failures, card.Entity)
	c.forgetRead(card.Entity)
	c.emptyTray(card.Entity)
	delete(c.again.entities, card.Entity)
	delete(c.read.Cleared, card.Entity)
	delete(c.read.Sought, card.Entity)
	delete(c.read.Omitted, card.Entity)
	delete(c.read.Posted, card.Entity)
}

func (c *Cache) forget(card *Card) {
	if card.Met && record.Folded(card.Entity) {
		*c.read.carded(card.Entity) = nil
	}
	c.unname(card)
	delete(c.cards, card.Entity)
	delete(c.claims, card.Entity)
	c.space.contents = max(0, c.space.contents-bytesInCard)
}

// dropStrays deletes, once, the stored charts that no card has. They are left when the contents are lost or cannot be
// read, and may then be all that there is of the ward until a server has given a list.
func (c *Cache) dropStrays() {
	if c.space.swept || c.asOf == 0 {
		return
	}
	c.space.swept = true
	carded := map[string]bool{}
	for entity := range c.cards {
		carded[chartKey(entity)] = true
	}
	for key := range c.store.List() {
		if strings.HasPrefix(key, chartPrefix) && !carded[key] {
			c.store.Delete(key)
		}
	}
}
