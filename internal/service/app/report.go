package app

import (
	"cmp"

	"lifeboat/internal/clinic/daily"
	"lifeboat/internal/format/roster"
)

// reportItems gives the site's items of the daily report, from which the forms take their ticks.
func (a *App) reportItems(any) ([]daily.Item, error) {
	return daily.ParseItems(cmp.Or(a.setting(roster.SettingReportItems), daily.DefaultItems))
}
