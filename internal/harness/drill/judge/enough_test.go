package judge

import (
	"math/rand/v2"
	"testing"

	"lifeboat/internal/format/share"
	"lifeboat/internal/harness/drill/pool"
	"lifeboat/internal/model/event"
)

// promiseOf has ten phones with a page in shares. Any three give all of it, and any two its essentials.
func promiseOf(needed, forEssentials int) Promise {
	page := event.Span{Term: event.NewTerm(1, 0).WithPageSize(16), From: 1, To: 16}
	p := Promise{Needed: needed, NeededForEssentials: forEssentials}
	for n := range 10 {
		shares := []share.Item{
			{Block: share.Block{Span: page, Layer: share.Essentials}, Count: share.Half},
			{Block: share.Block{Span: page, Layer: share.Rest}, Count: share.Enough / 3},
		}
		p.Phones = append(p.Phones, Counted{Phone: n, Holding: pool.Holding{Enrolment: event.PhoneID(n + 1), Shares: shares}, Owed: event.Spans{page}})
	}
	return p
}

func TestAPromiseOfTooFewPhonesIsCaught(t *testing.T) {
	oneShort := promiseOf(3, 2)
	oneShort.Phones[4].Shares[1].Count--
	for name, c := range map[string]struct {
		promise Promise
		holds   bool
	}{
		"a true promise":                {promiseOf(3, 2), true},
		"too few for everything":        {promiseOf(2, 2), false},
		"too few for the essentials":    {promiseOf(3, 1), false},
		"one phone is one symbol short": {oneShort, false},
	} {
		if broken, tried := c.promise.Try(rand.New(rand.NewPCG(1, 1))); tried != Draws || (len(broken) == 0) != c.holds {
			t.Errorf("%s: %d draws found %q", name, tried, broken)
		}
	}
}
