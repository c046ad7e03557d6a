package app

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/english"
	"lifeboat/internal/storage/store/memstore"
)

var seeds = flag.Int("seeds", 16, "how many sites to close phones at")

// A hospital gives made-up care at a testSite.
type hospital struct {
	*testSite
	random   *rand.Rand
	patients []string // all that there have been
	units    []string
	written  map[string][]event.ID // by patient
	orders   map[string][]event.ID
}

func newHospital(t *testing.T, seed uint64) *hospital {
	random := rand.New(rand.NewPCG(seed, 23))
	site := newTestSite(t, pick(random, 64, 256, 1024))
	return &hospital{testSite: site, random: random, written: map[string][]event.ID{}, orders: map[string][]event.ID{}}
}

func pick[T any](random *rand.Rand, of ...T) T { return of[random.IntN(len(of))] }

func (h *hospital) record(key, kind, body string, args ...any) event.ID {
	id := h.write(patient(key), kind, fmt.Sprintf(body, args...))
	h.written[key] = append(h.written[key], id)
	return id
}

// care makes so many records, mostly of the latest patients.
func (h *hospital) care(records int) {
	r := h.random
	for range records {
		if len(h.patients) == 0 || r.IntN(40) == 0 {
			h.patients = append(h.patients, fmt.Sprint("P-", len(h.patients)))
			h.record(h.patients[len(h.patients)-1], "register", `{"name":"Name %d","ward":%q,"blood_group":"A+"}`, r.Int(), pick(r, "A", "B", "C"))
			continue
		}
		h.treat(pick(r, h.patients[max(0, len(h.patients)-pick(r, 3, 10, 10, 1000)):]...))
	}
}

func (h *hospital) treat(key string) {
	r := h.random
	switch n := r.IntN(100); {
	case n < 30:
		h.record(key, "note", `{"text":"%x%x%x"}`, r.Uint64(), r.Uint64(), r.Uint64())
	case n < 55:
		h.record(key, "vitals", `{%q:%d}`, pick(r, "pulse", "pulse", "pulse", "pulse", "spo2"), 70+r.IntN(30))
	case n < 70 && len(h.orders[key]) > 0:
		h.record(key, "drug_dose", `{"order":"%s","due":%d}`, pick(r, h.orders[key]...), len(h.written[key]))
	case n < 74:
		order := h.record(key, "drug_order", `{"drug":%q,"every_h":%d}`, pick(r, "morphine", "ketamine", "cefazolin"), r.IntN(3))
		h.orders[key] = append(h.orders[key], order)
	case n < 76 && len(h.orders[key]) > 0:
		h.record(key, "drug_order", `{"stop":"%s"}`, pick(r, h.orders[key]...))
	case n < 80:
		h.record(key, "triage", `{"category":%q}`, pick(r, "red", "yellow", "green"))
	case n < 82:
		h.record(key, "allergy", `{"substance":"substance %d"}`, r.IntN(100))
	case n < 86:
		h.record(key, "move", `{"ward":%q,"bed":%d}`, pick(r, "A", "B", "C"), r.IntN(20))
	case n < 90:
		h.record(key, "discharge", `{"outcome":"home"}`)
	case n < 92:
		h.record(key, "correction", `{"target":"%s"}`, pick(r, h.written[key][max(0, len(h.written[key])-20):]...))
	case n < 93 && r.IntN(4) == 0 && key != h.patients[0]:
		into := pick(r, h.patients[:slices.Index(h.patients, key)]...)
		h.written[key] = append(h.written[key], h.write(patient(key), "merge", fmt.Sprintf(`{"into":%q}`, into), patient(into)))
	case n < 97 || len(h.units) == 0:
		h.units = append(h.units, fmt.Sprintf("G1234986%05d-E0336V00", len(h.units)))
		h.write(unit(h.units[len(h.units)-1]), "blood_receive", fmt.Sprintf(`{"group":%q,"product":"red_cells"}`, pick(r, "O-", "O-", "O-", "B+")))
	default:
		h.write(patient(key), "transfusion", `{}`, unit(pick(r, h.units[max(0, len(h.units)-8):]...)))
	}
}

func asJSON(v any) string { return string(must(json.Marshal(v))) }

// row is what a board shows of a patient.
func row(s clinic.Summary) clinic.Summary {
	s.Records = 0
	s.Alerts = openAlerts(slices.Clone(s.Alerts))
	return s
}

func rows(board []clinic.Summary) (all string) {
	for _, s := range board {
		all += asJSON(row(s))
	}
	return all
}

// sheetEntry is what the handover sheet shows of one.
func sheetEntry(p clinic.Patient) string {
	open := slices.DeleteFunc(append([]drugs.Order{}, p.Orders...), func(o drugs.Order) bool { return !o.Open() })
	return asJSON([]any{row(p.Summary), append([]drugs.Order{}, open...), p.Signs, p.Vitals, p.Surgeries})
}

// view is what the screens should show, by the server's history.
type view struct {
	board    string
	units    []string
	patients map[string]*clinic.Patient
}

func (h *hospital) view(ward string) view {
	truth := h.truth()
	v := view{patients: map[string]*clinic.Patient{}}
	var all []clinic.Summary
	for _, key := range h.patients {
		v.patients[key] = must(truth.Patient(key))
		all = append(all, must(truth.Summary(key)))
	}
	v.board = rows(clinic.Board(all, ward))
	for _, key := range h.units {
		if must(truth.Blood().Unit(key)).InStock() {
			v.units = append(v.units, key)
		}
	}
	return v
}

// differences lists the screens that differ from the server's and do not say so. If strict, saying so is no excuse.
func (a offline) differences(want view, strict bool, charts ...string) (found []string) {
	differs := func(screen, got, want string, warns bool) {
		if got != want && (strict || !warns) || strict && warns {
			same := 0
			for same+40 < min(len(got), len(want)) && got[same+40] == want[same+40] {
				same++
			}
			found = append(found, fmt.Sprintf("%s (warns: %v)\n got %.300s\nwant %.300s", screen, warns, got[same:], want[same:]))
		}
	}
	lacks := english.Of(ask[Status](a, "status", "null").Lacks)
	differs("the board: "+lacks, rows(foldedBoard(a.App)), want.board, lacks != "")
	var units []string
	for _, u := range ask[[]blood.Unit](a, "units", "null") {
		units = append(units, u.Key)
	}
	slices.Sort(units)
	differs("the blood list", fmt.Sprint(units), fmt.Sprint(want.units), lacks != "")
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, chart := range a.handover() {
		differs("the sheet: "+english.Of(chart.Lacks), sheetEntry(chart.Patient), sheetEntry(*want.patients[chart.Key]), !chart.Complete)
	}
	for _, key := range charts {
		chart := a.chart(Query{Key: key, Lines: 10})
		whole := want.patients[key]
		last := whole.Timeline[max(0, len(whole.Timeline)-10):]
		differs("a chart: "+english.Of(chart.Lacks), sheetEntry(chart.Patient)+ids(chart.Timeline), sheetEntry(*whole)+ids(last), !chart.Complete)
	}
	return found
}

func ids(records []*record.Record) (all string) {
	for _, r := range records {
		all += " " + r.ID.String()
	}
	return all
}

func TestAPhoneThatWasClosedShowsTheServersWardOrSaysWhatItLacks(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { closeAndOpen(t, seed) })
		})
	}
}

func closeAndOpen(t *testing.T, seed uint64) {
	h := newHospital(t, seed)
	r := h.random
	ward := pick(r, "A", "A", "B", "")
	a := h.enrol("nurse", ward)
	cfg := Config{Store: a.records, Cache: a.cache, Budget: pick[int64](r, 30_000, 200_000, 2_000_000, 0)}
	for round := range 3 {
		a.Close()
		h.away(pick(r, 0, 10, 300, 1500), pick(r, time.Second, time.Hour, 36*time.Hour, 40*24*time.Hour))
		if r.IntN(6) == 0 {
			cfg.Cache = memstore.New() // the browser has lost it
		}
		if r.IntN(6) == 0 {
			ward = pick(r, "A", "B", "")
			h.do(func(srv *server.Server) { must(0, srv.ChangeWard("nurse", ward)) })
		}
		a = h.open(cfg)
		a.catchesUp(h, ward, fmt.Sprintf("round %d, budget %d", round, cfg.Budget))
		for range r.IntN(20) { // and it keeps up
			h.care(r.IntN(30))
			a.use(time.Second, onScreen)
		}
		a.use(listHolds, onScreen)
		if found := a.differences(h.view(ward), true); len(found) > 0 {
			t.Fatalf("round %d, budget %d, after live care: %s", round, cfg.Budget, found[0])
		}
	}
}

// away lets time pass while care is given. In a long absence the server restarts.
func (h *hospital) away(records int, d time.Duration) {
	h.care(records / 2)
	if d > time.Minute {
		h.stop()
		time.Sleep(d)
		h.start()
		time.Sleep(3 * time.Second)
	}
	h.care(records / 2)
}

// catchesUp checks the screens at every step from the app's opening, and once more after 30 s.
func (a offline) catchesUp(h *hospital, ward, when string) {
	want := h.view(ward)
	var open []string
	if len(h.patients) > 0 {
		open = append(open, pick(h.random, h.patients...))
	}
	for start, step := time.Now(), 0; time.Since(start) < 30*time.Second; step++ {
		if found := a.differences(want, false, open...); len(found) > 0 {
			a.t.Fatalf("%s, after %v: %s", when, time.Since(start), found[0])
		}
		a.use(min(time.Millisecond<<min(step, 12), 3*time.Second), onScreen)
	}
	if found := a.differences(want, true, open...); len(found) > 0 {
		a.t.Fatalf("%s, after 30 s: %s", when, found[0])
	}
}
