package codec

import "lifeboat/internal/event"

// This file finds what the encoder tells the decoder of each author. It can change without changing the format.

const maxGroups = 256

// findSkews estimates how far each author's clock is ahead of the server's, or returns nil if allowing for that
// would not bring the entries' times closer together.
func findSkews(entries []event.Entry) map[event.ID]int64 {
	if len(entries) < 16 || entries[0].Position == (event.Position{}) {
		return nil
	}
	// The entry that reached the server soonest is the best witness.
	skews := map[event.ID]int64{}
	for i := range entries {
		e := &entries[i]
		key, lead := event.ID{Phone: e.ID.Phone, Boot: e.ID.Boot}, e.Time-e.Stamped*1000-999
		if old, ok := skews[key]; !ok || lead > old {
			skews[key] = lead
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
		e := &entries[i]
		t := e.Time - skews[event.ID{Phone: e.ID.Phone, Boot: e.ID.Boot}]
		n, last = n+bitLength(distance(t, last))+int(one(t < last)), t
	}
	return n
}

func findGroups(entries []event.Entry) map[event.PhoneID]int { return nil }

func bitLength(v uint64) (n int) {
	for ; v > 0; v >>= 1 {
		n++
	}
	return n
}
