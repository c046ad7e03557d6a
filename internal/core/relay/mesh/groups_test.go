package mesh

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

func TestNoHubIsTheChoiceOfMuchMoreThanACell(t *testing.T) {
	for phones, wantHubs := range map[int]int{240: usualHubs, 500: 3 * usualHubs, 1100: 6 * usualHubs} {
		b := newBench()
		random := rand.NewChaCha8([32]byte{3})
		var all []wire.Hub
		for i := range phones {
			key := must(trust.NewSecret(random)).Key()
			b.record(roster.Change{Enrol: &roster.Enrolment{Key: key, Name: fmt.Sprint("phone ", i), Ward: fmt.Sprint("ward ", i%30), Early: true}})
			all = append(all, wire.Hub{Phone: roster.IDOf(key), Addresses: []string{fmt.Sprint("hub ", i)}})
		}
		b.Listed(&wire.Hubs{Best: all[:wire.MaxNamed]})
		members := map[event.PhoneID]int{}
		for _, phone := range all {
			b.self.Phone = phone.Phone
			b.readRoster()
			for _, hub := range b.bestHubs(usualHubs) {
				members[hub.Phone]++
			}
		}
		b.self.Phone = all[0].Phone
		b.readRoster()
		best := b.bestHubs(1)[0]
		for _, listed := range all[:wire.MaxNamed] {
			b.self.Phone = listed.Phone
			if b.readRoster(); b.bestHubs(1)[0] != best {
				t.Fatalf("among %d phones, the listed ones do not all meet at one hub", phones)
			}
		}
		for hub, count := range members {
			if count > wire.LargestSingleCell || len(members) != wantHubs {
				t.Errorf("%d phones choose %d hubs, and %d of them choose %v", phones, len(members), count, hub)
			}
		}
	}
}
