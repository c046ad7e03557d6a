package api

import (
	"net/http"
	"slices"

	"lifeboat/internal/api/reply"
	"lifeboat/internal/clinic"
	"lifeboat/internal/server"
)

// list waits for the site to settle before it folds anything, so a read that will be refused costs nothing.
func list[T any](a *api, r *http.Request, f *folds[T]) (states []T, m mark, err error) {
	if _, err := a.awaitSite(r); err != nil {
		return nil, m, err
	}
	err = a.awaitSettled(r, func() (st server.Standing, _ bool, err error) {
		states, st, err = f.all(r.Context(), a)
		m = markOf(st)
		return st, false, err
	})
	return states, m, err
}

func (a *api) board(w http.ResponseWriter, r *http.Request) error {
	patients, m, err := list(a, r, a.patients)
	if err != nil {
		return err
	}
	return reply.JSON(w, http.StatusOK, struct {
		mark
		Patients []clinic.Summary `json:"patients"`
	}{m, clinic.Board(patients, r.URL.Query().Get("ward"))})
}

func (a *api) blood(w http.ResponseWriter, r *http.Request) error {
	units, m, err := list(a, r, a.units)
	if err != nil {
		return err
	}
	donation := r.URL.Query().Get("donation")
	units = slices.DeleteFunc(units, func(u *clinic.Unit) bool {
		return u.SameAs != "" || donation != "" && !clinic.SameDonation(u.Key, donation)
	})
	return reply.JSON(w, http.StatusOK, struct {
		mark
		Units []*clinic.Unit `json:"units"`
	}{m, append([]*clinic.Unit{}, units...)})
}

// foldDonation leaves out the timelines, which would keep every body in memory.
func foldDonation(site clinic.Site, key string) (map[string]*clinic.Unit, error) {
	units, err := site.Donation(key)
	for _, unit := range units {
		unit.Timeline = nil
	}
	return units, err
}
