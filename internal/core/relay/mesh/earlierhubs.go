package mesh

import (
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

// An earlierHub is a wire.Hub as releases up to 0.8.0 stored it.
type earlierHub struct {
	_             struct{} `cbor:",toarray"`
	Phone         event.PhoneID
	Addresses     []string
	Powered, Slow bool
}

type earlierHubs struct {
	_            struct{} `cbor:",toarray"`
	Listed, Used []earlierHub
	Slow         bool
}

// loadEarlierHubs matters to a browser that is upgraded in an outage, since it cannot search for hubs.
func loadEarlierHubs(st store.Store) storedHubs {
	var earlier earlierHubs
	if pack.Load(st, hubsKey, &earlier) != nil {
		return storedHubs{}
	}
	convert := func(list []earlierHub) (hubs []wire.Hub) {
		for _, h := range list {
			hubs = append(hubs, wire.Hub{Phone: h.Phone, Addresses: h.Addresses, Powered: h.Powered, Slow: h.Slow})
		}
		return hubs
	}
	return storedHubs{Listed: convert(earlier.Listed), Used: convert(earlier.Used), Slow: earlier.Slow}
}
