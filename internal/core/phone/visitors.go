package phone

import (
	"lifeboat/internal/core/live"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/pack"
)

// visitorsKey has the last servers' lists of the phones that had opened charts of other wards.
const visitorsKey = "pvisitors"

func (p *Phone) onVisitors(m *wire.Visitors) {
	p.visitors = live.NewestLists(p.visitors, *m)
	p.store.Put(visitorsKey, pack.Record(p.visitors))
}

func (m meshed) ListedVisitors() []wire.Visitors { return m.p.visitors }
