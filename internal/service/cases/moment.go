package cases

import (
	"context"
	"fmt"
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/core/server/reading/charts"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// A moment is all that a follower takes from the server in one turn.
type moment struct {
	View
	number      uint64 // among its follower's looks
	standings   charts.Standings
	inReview    InReview
	site        clinic.Site
	zoneRules   string
	reportItems string
	decoding    bool

	beginBoardFold func() (done func()) // the server's

	// While the site lacks pages, read gives the charts in use their essential records from the directory.
	read   event.ChartReader
	lent   []event.Entity
	lender string

	// history is the pages whose changes count. It is all of them, unless the moment is early.
	history *ledger.View
	care    *charts.CareView // nil unless it is early
	origin  string           // that view's
	// current is the server's CurrentCharts, if it was asked for.
	current func() ([]event.Entity, int64, error)

	heldBack map[event.PhoneID][]string // describes the events that are kept out of charts until their place is known
}

// look waits until what it has seen is durable, so no saved summary is ever ahead of the saved history.
func look(ctx context.Context, backend Backend, withCurrent bool) (m *moment, _ error) {
	err := backend.Do(ctx, func(s *server.Server) {
		m = momentOf(s)
		if withCurrent {
			m.current = s.CurrentCharts()
		}
	})
	if err != nil {
		return nil, err
	}
	m.history = m.Snapshot.View
	exceptions := m.Order()
	m.site, m.zoneRules, m.read = m.Site(nil), rulesOf(m.Now.Location()), m.Charts
	if m.Standing().Unsettled() && m.Standing().Missing > 0 {
		m.lent, m.lender = m.Lent()
		m.read = m.WithLent(m.Charts)
	}
	if m.Standing().State == server.Rebuilding {
		for boot, until := range exceptions.Unplaced {
			m.heldBack[boot.Phone] = append(m.heldBack[boot.Phone], fmt.Sprint(boot, until, exceptions.Revision))
			slices.Sort(m.heldBack[boot.Phone])
		}
	}
	return m, nil
}

func momentOf(s *server.Server) *moment {
	return &moment{
		View: ViewOf(s), decoding: s.Decoding(), standings: s.Standings(), reportItems: s.Roster().Setting(roster.SettingReportItems),
		heldBack: map[event.PhoneID][]string{}, beginBoardFold: s.BeginBoardFold, inReview: InReviewAt(s),
	}
}

// fetching reports whether the history is still coming in from the phones.
func (m *moment) fetching() bool {
	return m.Standing().State == server.Rebuilding && m.Standing().Missing > 0
}

// sourcesFor gives one fold of an entity its reader, and only the facts that it may depend on.
func (m *moment) sourcesFor(entity event.Entity) sources {
	site, read, omitted := m.site, m.read, func(event.Entity) int { return 0 }
	if m.care != nil {
		site.MayLack = func(chain event.Entity) bool { return m.care.Depth(chain) == census.Lacking }
		read, omitted = m.care.Read, func(chain event.Entity) int { return m.care.Has(chain).Omitted }
	}
	site, read = WithKin(site, read, m.Kin)
	return sources{
		plain:   clinic.Site{Author: site.Author, Ward: site.Ward, Copied: site.Copied, Unheard: site.Unheard, Holdings: site.Holdings, Zone: site.Zone, Kin: site.Kin},
		bedside: func() clinic.Site { return site }, read: read, omitted: omitted,
	}
}
