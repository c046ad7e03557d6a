package phone

import (
	"lifeboat/internal/core/live"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/pack"
)

// These say which phones had opened charts of other wards.
const (
	visitorsKey      = "pvisitors"       // the last servers' lists
	visitorsWordsKey = "pvisitors-words" // their own words in an outage
)

// loadVisitors follows openMesh. Other phones have what cannot be read here.
func (p *Phone) loadVisitors() {
	var words []wire.Heard
	_ = pack.Load(p.store, visitorsKey, &p.visitors)
	_ = pack.Load(p.store, visitorsWordsKey, &words)
	p.mesh.View().Recall(words)
}

func (m meshed) KeepWords(words []wire.Heard) { m.p.store.Put(visitorsWordsKey, pack.Record(words)) }

func (p *Phone) onVisitors(m *wire.Visitors) {
	p.visitors = live.NewestLists(p.visitors, *m)
	p.store.Put(visitorsKey, pack.Record(p.visitors))
}

func (m meshed) ListedVisitors() []wire.Visitors { return m.p.visitors }

func (m meshed) EarlierBoots() (earlier []uint32) {
	const most = 3 // every word carries them
	for _, boot := range m.p.state.Boots {
		if boot != m.p.outbox.next.Boot {
			earlier = append(earlier, uint32(boot))
		}
	}
	return earlier[max(len(earlier)-most, 0):]
}
