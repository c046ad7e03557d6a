package truth

import (
	"math/rand/v2"
	"slices"
	"time"
)

// storiesOnSite is how many seeds in a row share one site, and so its conditions.
const storiesOnSite = 100

// Conditions are what goes wrong with a site's machines.
type Conditions struct {
	Outages []Outage
	// WrongClock is out by Skew from the start, so the other clocks outvote it.
	WrongClock Writer
	Skew       time.Duration
	keys       byte // seeds the keys and ids of the server and the phones
}

// An Outage cuts some phones off from the start of one turn to the start of another.
type Outage struct {
	From, Until Turn
	// Phones come back in this order, which is therefore the order in which their writes are stamped.
	Phones []Writer
	// ServerDown stops outside systems too. With Replaced, a blank server is then rebuilt from the phones.
	ServerDown, Replaced bool
	// Jump is how far the first phone's clock goes wrong meanwhile, with no server to say so.
	Jump time.Duration
	// Asleep has the phones sleep between turns with their monotonic clocks stopped, so that none can vouch for its time.
	Asleep bool
	Reach  Reach
}

// A Reach says which phones can pass records to each other in an outage.
type Reach int

// The reaches.
const (
	Alone    Reach = iota // no phone reaches a hub
	Together              // every phone does
	Split                 // two groups each have a hub, and meet half way through
)

func (c Conditions) hasHubs() bool {
	return slices.ContainsFunc(c.Outages, func(o Outage) bool { return o.Reach != Alone })
}

// ConditionsOf draws those of a story's site. A third of sites have no outage.
func ConditionsOf(seed uint64) (c Conditions) {
	r := rand.New(rand.NewPCG(seed/storiesOnSite, 2))
	if r.IntN(3) == 0 {
		c.WrongClock = pick(r, phones...)
		c.Skew = time.Duration(pick(r, -26, -3, 3, 26)) * time.Hour
	}
	var from Turn
	for range r.IntN(3) {
		o := Outage{From: from + 2 + Turn(r.IntN(16)), ServerDown: r.IntN(3) > 0}
		o.Until = o.From + pick[Turn](r, 1, 3, 6, 12, 16)
		o.Replaced = o.ServerDown && r.IntN(2) == 0
		for _, i := range r.Perm(len(phones)) {
			o.Phones = append(o.Phones, phones[i])
		}
		if !o.ServerDown {
			o.Phones = o.Phones[:1]
		}
		if c.WrongClock == "" && r.IntN(4) == 0 {
			o.Jump = time.Duration(pick(r, -26, -3, 3, 26)) * time.Hour
		}
		c.Outages = append(c.Outages, o)
		from = o.Until
	}
	c.keys = byte(r.Uint32())
	for i := range c.Outages {
		c.Outages[i].Asleep = r.IntN(3) == 0
	}
	for i, o := range c.Outages {
		if o.ServerDown {
			c.Outages[i].Reach = pick(r, Alone, Alone, Together, Split)
		}
	}
	return c
}
