package mesh

import (
	"cmp"
	"slices"
	"time"

	"lifeboat/internal/core/relay/spread"
	"lifeboat/internal/core/relay/stretchstore"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// This file lends the mesh's links to package spread.

// A hub gives out no spread copies in an outage's first minute. So its members take this long, for each, to say what they hold.
const spreadingWaitPerPhone = 100 * time.Millisecond

// Spreading reports whether the phone is a hub, and has members that are waiting for their spread copies.
func (m *Mesh) Spreading() bool { return m.spreader.Backlogged() }

// StoreOwn puts some of the phone's own saved writes among those that it carries.
func (m *Mesh) StoreOwn(now clock.Now, ids stretch.Ranges) {
	m.advance(now)
	m.spreader.StoreOwn(ids)
}

func (m *Mesh) openSpreader() {
	m.spreader = spread.New(spread.Config{
		Site: m.cfg.Site, Secret: m.cfg.Secret, Roster: m.cfg.Roster, Carried: m.cfg.Carried,
		Phone: cmp.Or[spread.Phone](m.cfg.Spreading, outboxOnly{m.cfg.Phone}), Period: cmp.Or(m.cfg.SyncPeriod, 5*time.Minute),
		Send: func(number spread.Link, message wire.Message) {
			l := m.find(Link(number))
			m.shareRoster(l)
			m.send(l, message)
		},
	})
}

// outboxOnly spreads a phone's outbox, and neither locks anything nor takes large bodies or saved records.
type outboxOnly struct{ Phone }

func (o outboxOnly) Own() (all, large stretch.Ranges) { return o.Outbox() }

func (outboxOnly) OwnSaved() stretch.Ranges { return nil }

func (outboxOnly) SyncedAt() int64 { return 0 }

func (outboxOnly) SavedLately() event.Spans { return nil }

func (outboxOnly) Unsynced(event.Spans) event.Spans { return nil }

func (outboxOnly) Lacks(event.Spans) event.Spans { return nil }

func (outboxOnly) BulkyRoom() int64 { return 0 }

func (outboxOnly) Lock() (*stretchstore.Lock, error) { return nil, nil }

func (l *link) spreadPeer() spread.Peer {
	return spread.Peer{Link: spread.Link(l.number), Phone: l.peer}
}

func (m *Mesh) stepSpreader(siteTime int64) {
	short := m.congested() || m.hub.air.justQueued(m.running) || m.view.Narrowed()
	s := spread.Situation{
		Serverless: m.serverless(), SiteTime: siteTime, Slow: m.self.Slow, Standby: m.self.Powered && len(m.self.Addresses) > 0,
		Rush:     (m.inRush() || m.sinceServed() < m.spread(m.perPhone(spreadingWaitPerPhone))) && !m.inRound,
		AirShort: short, Yield: !short && !m.view.HasAirToSpare(),
		Copying: slices.ContainsFunc(m.author.parcels, (*parcel).underWay),
	}
	byRank := func(a, b *link) int { return a.route.hub.Compare(b.route.hub) }
	for _, l := range slices.SortedStableFunc(slices.Values(m.routes()), byRank) {
		if l.twin == nil && l.route.answered {
			s.Hubs = append(s.Hubs, l.spreadPeer())
		}
	}
	m.spreader.Step(s)
}

// passToSpreader takes a message of either side.
func (m *Mesh) passToSpreader(l *link, message wire.Message) error {
	if holding, ok := message.(*wire.Holding); ok && !l.dialled {
		return m.spreader.FromMember(l.spreadPeer(), holding)
	}
	if given, ok := message.(*wire.Spread); ok && l.dialled {
		return m.spreader.FromHub(l.spreadPeer().Link, given)
	}
	return errOutOfTurn
}
