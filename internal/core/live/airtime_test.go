package live

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"lifeboat/internal/format/post"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// Some minutes into a busy outage, every phone's list is full, and each reader is sent all of its ward's at each renewal.
func TestAWordTakesAirOnlyForWhatIsNewInIt(t *testing.T) {
	for _, phones := range []int{30, 180} {
		b, dice := newBench(t), rand.New(rand.NewPCG(1, 0))
		sent := 0
		b.cfg.Send = func(l Link, m wire.Message) {
			if l == reader.Link {
				sent += len(wire.Encode(m))
			}
		}
		must := func(err error) {
			if t.Helper(); err != nil {
				t.Fatal(err)
			}
		}
		ward, words := make([]event.PhoneID, phones), make([]post.Word, phones)
		route := func(i int) Route { return Route{Link: Link(10 + i), Phone: ward[i]} }
		for i := range ward {
			ward[i] = event.PhoneID(dice.Uint64())
			words[i] = post.Word{Phone: ward[i], Boot: dice.Uint64()}
			must(b.Receive(route(i), &wire.Watch{Number: 1, Start: true, Serverless: true}))
		}
		for round, writes := range []int{post.MaxListed, 3, 3} {
			for i := range words {
				w := &words[i]
				for range writes {
					w.Number++
					newest := post.Listed{Topic: chartTopic(fmt.Sprint(dice.IntN(300))), Boot: w.Boot, Counter: w.Number}
					w.Listed = slices.Insert(w.Listed[:min(len(w.Listed), post.MaxListed-1)], 0, newest)
				}
				must(b.deliver(route(i), wire.PostsNews{Echo: b.clock.Milliseconds(), Heard: []wire.Heard{saying(memberKey, *w)}}))
			}
			must(b.Receive(reader, &wire.Watch{Number: uint32(2 + round), Serverless: true, Ask: true, Phones: ward}))
			sent = 0
			b.pass(renewEvery)
		}
		const signature = 64
		if each := sent / phones; each < signature || each > 2*signature {
			t.Errorf("with %d phones, each word takes %d bytes", phones, each)
		}
	}
}
