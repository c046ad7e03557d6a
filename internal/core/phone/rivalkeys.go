package phone

import (
	"slices"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/unlock"
	"lifeboat/internal/storage/store"
)

// If two changes of kit are made apart, the kit that is chosen has none of the other's keys. What holders were sent under
// that rival then opens only with phones' shares of its keys, so a phone never gives up a share.

const rivalKeysKey = "pkeys-rival"

// A rivalKey is a rescue key that a later deal did not have.
type rivalKey struct {
	_   struct{} `cbor:",toarray"`
	Key unlock.RescueKey
	Kit int // how many changes led to its kit
}

func rivalKeysIn(st store.Store) (rivals []rivalKey) {
	_ = pack.Load(st, rivalKeysKey, &rivals) // nearly every phone has none
	return rivals
}

// RescueKeysOf is every rescue key of which a phone has a share.
func RescueKeysOf(st store.Store) (keys []unlock.RescueKey) {
	if dealt := KeysOf(st); dealt != nil {
		keys = dealt.Rescue
	}
	for _, rival := range rivalKeysIn(st) {
		keys = append(keys, rival.Key)
	}
	return keys
}

// RescueKeys is RescueKeysOf for a running phone.
func (p *Phone) RescueKeys() []unlock.RescueKey { return RescueKeysOf(p.store) }

// setAsideRivalKeys keeps the shares that a new deal is about to replace.
func (p *Phone) setAsideRivalKeys(dealt []unlock.RescueKey) {
	before := rivalKeysIn(p.store)
	rivals := slices.Clone(before)
	if old := p.Keys(); old != nil {
		for i, key := range old.Rescue {
			rivals = append(rivals, rivalKey{Key: key, Kit: unlock.KitOfRescueKey(i)})
		}
	}
	rivals = slices.DeleteFunc(rivals, func(rival rivalKey) bool { return slices.Contains(dealt, rival.Key) })
	if rivals = rivals[:min(len(rivals), wire.MostRivalKeys)]; !slices.Equal(rivals, before) {
		p.store.Put(rivalKeysKey, pack.Record(rivals))
	}
}

// offerRivalKeys gives the server the shares of each kit in whose place this phone follows another. A share of a later kit
// than that may be of the site's real one, and the server a thief's.
func (p *Phone) offerRivalKeys() {
	var offer wire.RivalKeys
	for _, rival := range rivalKeysIn(p.store) {
		if rival.Kit <= p.roster.Kit().Changes() && !p.refuses(*p.link.server) {
			offer.Keys = append(offer.Keys, rival.Key)
		}
	}
	if len(offer.Keys) > 0 {
		p.send(&offer)
	}
}
