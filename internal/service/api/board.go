package api

import (
	"bufio"
	"encoding/json"
	"net/http"
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

// alertsOfAKind is the most that a patient's row lists. Weeks of alerts that nobody has acknowledged would otherwise
// make the board larger than the server's memory, and hide the new ones.
const alertsOfAKind = 10

func (a *api) board(w http.ResponseWriter, r *http.Request) error {
	ward := r.URL.Query().Get("ward")
	return a.list(w, r, a.patients, "patients", func(patient *row) bool {
		return ward == "" || slices.ContainsFunc(patient.wards, func(own string) bool { return stays.SameWard(own, ward) })
	})
}

func (a *api) blood(w http.ResponseWriter, r *http.Request) error {
	donation := r.URL.Query().Get("donation")
	return a.list(w, r, a.units, "units", func(unit *row) bool { return donation == "" || blood.SameDonation(unit.key, donation) })
}

// list waits for the site to settle before it folds anything, so a read that will be refused costs nothing.
// It sends the wanted rows one by one, so an answer takes no memory of its own.
func (a *api) list(w http.ResponseWriter, r *http.Request, f *folds, name string, wanted func(*row) bool) error {
	if _, err := a.awaitSite(r); err != nil {
		return err
	}
	var rows []*row
	var standing server.Standing
	err := a.awaitSettled(r, func() (_ server.Standing, _ bool, err error) {
		rows, standing, err = f.all(r.Context(), a)
		return standing, false, err
	})
	if err != nil {
		return err
	}
	head, err := json.Marshal(markOf(standing))
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/json")
	out := bufio.NewWriterSize(w, sendAt) // it fails only if the caller has gone, and then takes no more
	_, _ = out.WriteString(string(head[:len(head)-len("}")]) + `,"` + name + `":[`)
	separator := ""
	var text []byte
	for _, one := range rows {
		if wanted(one) {
			_, _ = out.WriteString(separator)
			text = one.json(text)
			_, _ = out.Write(text)
			separator = ","
		}
	}
	_, _ = out.WriteString("]}\n")
	_ = out.Flush()
	return nil
}

func foldFamily(site clinic.Site, read event.ChartReader, key string) (rows []*row, chains []event.Entity, _ error) {
	site, _ = site.Within(read, clinic.Need{SkipLeft: true})
	site.AlertsOfAKind = alertsOfAKind
	inCare, chains, err := site.Rows(key)
	if err != nil {
		return nil, nil, err
	}
	for _, sum := range inCare {
		patient, err := newRow(sum.Key, sum)
		if err != nil {
			return nil, nil, err
		}
		patient.urgency = sum.Urgency()
		patient.wards = sum.Wards()
		rows = append(rows, patient)
	}
	return rows, chains, nil
}

func foldDonation(site clinic.Site, read event.ChartReader, key string) (rows []*row, chains []event.Entity, _ error) {
	site, _ = site.Within(read, clinic.Need{})
	units, err := site.Blood().Donation(key)
	if err != nil {
		return nil, nil, err
	}
	for _, unit := range units {
		chains = unit.Chains
		if unit.SameAs != "" || len(unit.Timeline) == 0 {
			continue
		}
		unit.Timeline = nil
		bag, err := newRow(unit.Key, unit)
		if err != nil {
			return nil, nil, err
		}
		rows = append(rows, bag)
	}
	return rows, chains, nil
}
