package cases

import (
	"context"
	"fmt"
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/core/charts"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// A moment is all that a follower takes from the server in one turn.
type moment struct {
	View
	standings   charts.Standings
	site        clinic.Site
	zoneRules   string
	reportItems string
	decoding    bool

	// While the site lacks pages, read gives the charts in use their essential records from the directory.
	read   event.ChartReader
	lent   []event.Entity
	lender string

	heldBack map[event.PhoneID][]string // describes the events that are kept out of charts until their place is known
}

// look waits until what it has seen is durable, so no saved summary is ever ahead of the saved history.
func look(ctx context.Context, backend Backend) (*moment, error) {
	m := &moment{heldBack: map[event.PhoneID][]string{}}
	err := backend.Do(ctx, func(s *server.Server) {
		m.View = ViewOf(s)
		m.decoding = s.Decoding()
		m.standings = s.Standings()
		m.reportItems = s.Roster().Setting(roster.SettingReportItems)
	})
	if err != nil {
		return nil, err
	}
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

// fetching reports whether the history is still coming in from the phones.
func (m *moment) fetching() bool {
	return m.Standing().State == server.Rebuilding && m.Standing().Missing > 0
}

// siteFor gives one fold of a projection its reader, and only the facts that it may depend on.
func (m *moment) siteFor(p projection) (clinic.Site, event.ChartReader) {
	site := m.site
	if !p.bedside {
		site = clinic.Site{Author: site.Author, Ward: site.Ward, Copied: site.Copied, Unheard: site.Unheard, Zone: site.Zone}
	}
	return WithKin(site, m.read, m.Kin)
}
