package app

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/service/english"
	"lifeboat/internal/storage/store/memstore"
)

func bytesIn(st *memstore.Store) (bytes int) {
	for key, size := range st.List() {
		bytes += len(key) + size
	}
	return bytes
}

// withoutPages gives an app that has caught up, as it opens with no server and none of the engine's history.
func (h *hospital) withoutPages(ward string, budget int64) offline {
	a := h.enrol("nurse", ward)
	a.Close()
	records := a.records.Clone()
	h.care(3000)
	a = h.open(Config{Store: a.records, Cache: a.cache, Budget: budget})
	a.use(30*time.Second, onScreen)
	a.Close()
	a = openOffline(h.t, records, a.cache)
	a.settle()
	return a
}

func TestWithNoServerAndNoPagesTheWardIsRightAndOthersCanBeTakenOver(t *testing.T) {
	for seed := range uint64(4) {
		synctest.Test(t, func(t *testing.T) {
			h := newHospital(t, seed)
			a := h.withoutPages("A", 0)
			want := h.view("A")
			if got := rows(foldedBoard(a.App)); got != want.board {
				t.Errorf("seed %d: the board is\n%s\nwant\n%s", seed, got, want.board)
			}
			needs := func(p *clinic.Patient) string {
				open := slices.DeleteFunc(append([]drugs.Order{}, p.Orders...), func(o drugs.Order) bool { return !o.Open() })
				return asJSON([]any{p.Identity, p.Allergies, p.Triage, open})
			}
			for key, whole := range want.patients {
				chart := a.lockedChart(Query{Key: key})
				whole.Doubt(record.Doubt{Offline: true})
				if whole.InCare() && (needs(&chart.Patient) != needs(whole) || strings.Contains(english.Of(chart.Lacks), "may lack allergies")) {
					t.Errorf("seed %d: %s says %q, and has\n%s\nwant\n%s", seed, key, english.Of(chart.Lacks), needs(&chart.Patient), needs(whole))
				}
			}
		})
	}
}

func TestTheChartsKeepToTheirShareOfTheBudget(t *testing.T) {
	for _, budget := range []int64{780_000, 900_000} { // with no limit, these charts take 190 KB
		synctest.Test(t, func(t *testing.T) {
			h := newHospital(t, 1)
			a := h.withoutPages("A", budget)
			if got := bytesIn(a.cache); int64(got) > budget/cacheShare {
				t.Errorf("the charts take %d bytes of a budget of %d", got, budget)
			}
			if got := rows(foldedBoard(a.App)); got != h.view("A").board {
				t.Errorf("with a budget of %d, the board is %s", budget, got)
			}
		})
	}
}

func TestAPhoneThatKeepsUpIsSentNoChartsAndOnlySmallChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 1024)
		a := s.enrol("nurse", "A")
		const patients, seconds = 200, 60
		for n := range patients {
			s.write(patient(fmt.Sprint("P-", n)), "register", fmt.Sprintf(`{"ward":%q}`, []string{"A", "B"}[n%2]))
		}
		a.use(listHolds, onScreen)
		s.forgetSent()
		for n := range 20 * seconds {
			s.write(patient(fmt.Sprint("P-", n*7%patients)), "note", `{}`)
			if n%20 == 0 {
				a.use(time.Second, onScreen)
			}
			if lacks := english.Of(ask[Status](a, "status", "null").Lacks); lacks != "" {
				t.Fatal(lacks)
			}
		}
		charts := s.bytesSent(&wire.Charts{})
		if list := s.bytesSent(&wire.List{}) * int(syncEvery/time.Second) / seconds; charts > 0 || list == 0 || list > 400 {
			t.Errorf("it was sent %d bytes of charts, and %d of each list", charts, list)
		}
	})
}

func TestAWriteOnASummaryClaimsNothingThatWasLeftOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHospital(t, 2)
		a := h.withoutPages("A", 0)
		leftOut := 0
		for key, whole := range h.view("A").patients {
			shown := a.lockedChart(Query{Key: key, Lines: 1 << 20}).Timeline
			a.write(key, "drug_dose", `"body":{"drug":"morphine"}`)
			outbox := a.outbox()
			seen := outbox[len(outbox)-1].Event.Seen
			for _, r := range whole.Timeline {
				if slices.ContainsFunc(shown, func(s *record.Record) bool { return s.ID == r.ID }) || !slices.Contains(r.Entities, patient(key)) {
					continue
				}
				leftOut++
				if seen.All.Has(r.Position) || seen.Essential.Has(r.Position) {
					t.Fatalf("a dose for %s claims a %s that its chart did not have", key, r.Kind)
				}
			}
		}
		if leftOut == 0 {
			t.Error("no chart left anything out")
		}
	})
}

func TestTheWardsChartsAreKeptWhateverTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const budget = 60_000
		h := newHospital(t, 1)
		a := h.withoutPages("A", budget)
		if got := bytesIn(a.cache); got <= budget/cacheShare {
			t.Errorf("the charts take only %d bytes", got)
		}
		if got := rows(foldedBoard(a.App)); got != h.view("A").board {
			t.Errorf("the board is %s", got)
		}
	})
}
