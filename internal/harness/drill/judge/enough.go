package judge

import (
	"fmt"
	"math/rand/v2"

	"lifeboat/internal/harness/drill/pool"
	"lifeboat/internal/model/event"
)

// Draws is how many sets of phones a promise is tried on.
const Draws = 100

// A Promise is a server's word that any so many of some phones bring back all that the freshest of them has synced.
type Promise struct {
	Needed, NeededForEssentials int
	Phones                      []Counted
}

// A Counted is one of the phones of a promise, as it was when the promise was made.
type Counted struct {
	Phone int
	pool.Holding
	Owed event.Spans // what is promised of any set that it is in
}

// Try draws sets of phones, and describes each that falls short. It also gives the number of draws that it made.
func (p Promise) Try(random *rand.Rand) (broken []string, tried int) {
	if p.Needed == 0 || p.Needed > len(p.Phones) {
		return nil, 0
	}
	for range Draws {
		order := random.Perm(len(p.Phones))
		broken = append(broken, p.try(order[:p.Needed], "everything", func(y pool.Yield) event.Spans { return y.Bodies })...)
		if few := p.NeededForEssentials; few > 0 && few < p.Needed {
			broken = append(broken, p.try(order[:few], "the essentials", func(y pool.Yield) event.Spans { return y.Essential })...)
		}
	}
	return broken, Draws
}

func (p Promise) try(drawn []int, what string, part func(pool.Yield) event.Spans) []string {
	var held []pool.Holding
	var numbers []int
	var owed event.Spans
	for _, i := range drawn {
		held = append(held, p.Phones[i].Holding)
		numbers = append(numbers, p.Phones[i].Phone)
		owed = owed.Union(p.Phones[i].Owed)
	}
	short := owed.Minus(part(pool.Recover(held, 0)))
	if len(short) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("any %d phones were said to bring back %s, but phones %v lack %d entries, from %s", len(drawn), what, numbers, short.Len(), short[0].First())}
}
