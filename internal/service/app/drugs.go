package app

import "lifeboat/internal/clinic/drugs"

func (a *App) drugTable() (*drugs.Table, error) {
	site := a.site()
	return drugs.ParseTable(site.Drugs, site.DrugClasses)
}
