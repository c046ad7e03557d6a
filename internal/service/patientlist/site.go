package patientlist

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"lifeboat/internal/clinic/daily"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/service/cases"
)

// A Site is what reading a list needs to know of the place that it is for.
type Site struct {
	// Now is in the site's zone or, if it has none yet, in the server's.
	Now    time.Time
	NoZone bool
	// PregnancyItem is the tick by which the daily report counts a pregnancy, if it counts them.
	PregnancyItem string
	Closed        bool
	// Wards are those that have a phone, and Drugs and Classes are the site's tables of those.
	Wards          []string
	Drugs, Classes string
}

func siteOf(s *server.Server) Site {
	view := cases.ViewOf(s)
	site := Site{Now: view.Now, NoZone: view.Zone() == "", Closed: s.Roster().Closed()}
	site.Wards, site.Drugs, site.Classes = view.Wards(), s.Roster().Setting(roster.SettingDrugs), s.Roster().Setting(roster.SettingDrugClasses)
	items, _ := daily.ParseItems(cmp.Or(s.Roster().Setting(roster.SettingReportItems), daily.DefaultItems)) // they were checked when they were set
	for _, item := range items {
		if item.Source == daily.Pregnant {
			site.PregnancyItem = item.Code + " " + item.Label
			break
		}
	}
	return site
}

// readArrival gives the time for a registration. The server's own zone could put it on the wrong day, so at a site with
// no zone a date is left as a date, which charts read in whichever zone the site is given. A time of day must wait for that.
func (s Site) readArrival(cell string, order DateOrder) (string, error) {
	moment, err := readArrival(cell, order, s.Now)
	if _, noOffset := time.Parse(time.RFC3339, cell); err != nil || !s.NoZone || noOffset == nil {
		return moment, err
	}
	date, clock, _ := strings.Cut(moment, "T")
	if !strings.HasPrefix(clock, "00:00:00") {
		return "", fmt.Errorf("%q has a time of day, and the site has no time zone yet; set one in the console, or with `lifeboat setting zone`", cell)
	}
	return date, nil
}
