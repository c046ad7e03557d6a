package app

import (
	"slices"

	"lifeboat/internal/clinic/surge"
)

// This file gives the lists that forms pick from.

// Places is what a form offers for a ward, and for a bed in one.
type Places struct {
	Wards []string `json:"wards"`
	// HasTheatre says that one of those is a theatre. Otherwise the form offers that too.
	HasTheatre bool     `json:"has_theatre"`
	FreeBeds   []string `json:"free_beds"`
}

// places offers no bed of a ward whose charts it cannot get.
func (c *check) places(ward string) (Places, error) {
	p := Places{Wards: c.allWards(), FreeBeds: []string{}}
	p.HasTheatre = slices.ContainsFunc(p.Wards, surge.IsTheatre)
	if line, listed := c.beds().Find(ward); listed && !c.lacksBeds(ward) {
		p.FreeBeds = surge.Wards{line}.Free(c.patientsOf(ward))[0].Free
	}
	return p, nil
}

// drugNames gives the listed drugs that somebody may be typing.
func (a *App) drugNames(typed string) ([]string, error) {
	const most = 6
	table, err := a.drugTable()
	if err != nil {
		return nil, err
	}
	return table.Suggest(typed, most), nil
}

// drugClasses gives the classes that an allergy can be to.
func (a *App) drugClasses(struct{}) ([]string, error) {
	table, err := a.drugTable()
	if err != nil {
		return nil, err
	}
	return table.Classes(), nil
}
