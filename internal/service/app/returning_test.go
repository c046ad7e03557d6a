package app

import (
	"crypto/rand"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// A returnWard has a patient, P-1, who was given morphine and sent home a few minutes before the server died.
type returnWard struct {
	*testSite
	desk offline
	// These two are of the ward that the patient comes back to. One has dropped their chart, and the other never met it.
	dropped, stranger offline
	apps              []offline
	firstTerm         event.Term
	lastPages         uint32 // the first position of the pages that a rebuild gets before the directory
}

const returnPageSize = 64

func newReturnWard(t *testing.T) *returnWard {
	const worthBorrowing = 130
	w := &returnWard{testSite: newTestSite(t, returnPageSize)}
	w.startHub("hub", "office")
	w.desk, w.dropped = w.enrol("desk", "B"), w.enrol("dropped", "A")
	w.apps = []offline{w.desk, w.dropped, w.enrol("other", "C")}
	w.write(patient("P-1"), "register", `{"ward":"C"}`)
	w.write(patient("P-1"), "drug_dose", `{"drug":"morphine","dose":"5 mg","route":"IV","given":true}`)
	w.write(patient("P-1"), "discharge", `{"outcome":"home"}`)
	w.write(patient("P-stayed"), "register", `{"ward":"A"}`)
	w.write(patient("P-stayed"), "drug_order", `{"drug":"morphine","dose":"5 mg","route":"IV","every_h":4}`)
	w.writeAll(worthBorrowing, func(n int) event.Write {
		return event.Write{Entities: []event.Entity{patient(fmt.Sprint("Q-", n))}, Kind: "register", Body: []byte(`{"ward":"D"}`)}
	})
	w.writeAll(2000, func(int) event.Write {
		return event.Write{Entities: []event.Entity{{Type: "stores", Key: rand.Text() + rand.Text()}}, Kind: "note", Body: fmt.Appendf(nil, `{"text":%q}`, rand.Text())}
	})
	w.work(time.Minute)
	w.budget = 60_000
	w.stranger = w.enrol("stranger", "A")
	w.apps = append(w.apps, w.stranger)
	w.dropped.tidyAfter(26 * time.Hour)
	w.work(time.Minute)
	w.do(func(s *server.Server) {
		stamped := s.Snapshot().Extent()[0]
		w.firstTerm, w.lastPages = stamped.Term, stamped.To-2*returnPageSize
	})
	w.stop()
	w.work(10 * time.Second)
	return w
}

func (w *returnWard) work(d time.Duration) { useAll(d, w.apps...) }

// admit registers a patient, and orders morphine.
func (w *returnWard) admit(keys ...string) {
	for _, key := range keys {
		w.desk.write(key, "register", `"body":{"ward":"A"}`)
		w.desk.write(key, "drug_order", morphineOrder)
	}
	w.work(20 * time.Second)
}

func (w *returnWard) forDirectoryOrOldPages(m wire.Message) bool {
	switch m := m.(type) {
	case *wire.AskDirectory, *wire.AskSymbols:
		return true
	case *wire.Ask:
		return m.Spans[0].To < w.lastPages
	}
	return false
}

// forOldestPages picks the requests for the pages that include P-1's earlier stay. A server makes those last.
func (w *returnWard) forOldestPages(m wire.Message) bool {
	switch m := m.(type) {
	case *wire.AskSymbols:
		return true
	case *wire.Ask:
		return m.Spans[0].To <= w.lastPages*3/4 && m.Spans[0].Term == w.firstTerm
	}
	return false
}

// doseOnBoard says how a patient's one order stands: "due", "later" or "in doubt".
func (a offline) doseOnBoard(key string) string {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, row := range a.rows() {
		switch {
		case row.Key != key:
		case len(row.DueUnknown) > 0:
			return "in doubt"
		case len(row.Due) > 0 && row.Due[0].At > a.siteNow():
			return "later"
		case len(row.Due) > 0:
			return "due"
		}
	}
	return "absent"
}

// inHeldRebuild admits P-1 again and P-new, in the outage or in a rebuild that is kept from some of its answers, and looks at
// the boards. It then lets the rebuild finish.
func inHeldRebuild(t *testing.T, held func(*returnWard, wire.Message) bool, want map[string]string) {
	for _, back := range []string{"in the outage", "in the rebuild"} {
		t.Run(back, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newReturnWard(t)
				if back == "in the outage" {
					w.admit("P-1", "P-new")
				}
				w.replace()
				w.delay(func(m wire.Message) bool { return held(w, m) })
				if w.work(6 * time.Second); back == "in the rebuild" {
					w.admit("P-1", "P-new")
				}
				w.expectDoses("meanwhile", want)

				w.delay(nil)
				w.work(time.Minute)
				w.expectDoses("afterwards", map[string]string{"P-1": "later", "P-new": "due"})
			})
		})
	}
}

func (w *returnWard) expectDoses(when string, want map[string]string) {
	w.t.Helper()
	for name, a := range map[string]offline{"dropped": w.dropped, "stranger": w.stranger} {
		for key, state := range want {
			if got := a.doseOnBoard(key); got != state {
				w.t.Errorf("%s, the phone %q has the dose of %s as %q, and not %q", when, name, key, got, state)
			}
		}
	}
}

func TestAReturningPatientsDoseIsNotPlainlyDueInARebuild(t *testing.T) {
	inHeldRebuild(t, (*returnWard).forDirectoryOrOldPages, map[string]string{"P-1": "in doubt", "P-stayed": "due"})
}

// This has a rebuild of its own. Requests that are held back fill the server's window, and a directory would wait behind them.
func TestOnlyAReturningPatientsDoseWaitsForTheOldPages(t *testing.T) {
	inHeldRebuild(t, (*returnWard).forOldestPages, map[string]string{"P-1": "in doubt", "P-new": "due", "P-stayed": "due"})
}

func TestAReturningPatientsDoseIsNotPlainlyDueInAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newReturnWard(t)
		w.admit("P-1")
		w.expectDoses("with no server", map[string]string{"P-1": "in doubt", "P-stayed": "due"})
		if got := w.stranger.warningsOn("P-1", morphineDose); len(got) == 0 {
			t.Error("the form of a phone that never met the earlier stay does not warn")
		}
		w.admit("P-new")
		if got := w.dropped.doseOnBoard("P-new"); got != "due" {
			t.Errorf("a phone that has read every position has a new patient's dose as %q", got)
		}
	})
}

// A phone that joins is sent only the last day, so most have never read a mission's first days.
func TestANewPatientsDoseIsDueInAnOutageOnAPhoneThatHasReadAllThatIsRecent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &returnWard{testSite: newTestSite(t, returnPageSize)}
		var keepers []offline
		for n := range 8 {
			keepers = append(keepers, w.enrol(fmt.Sprint("keeper-", n), fmt.Sprint("ward-", n%2)))
		}
		for _, wait := range []time.Duration{60 * time.Hour, 14 * time.Hour, time.Minute} {
			w.writeAll(10*returnPageSize, func(int) event.Write {
				return event.Write{Entities: []event.Entity{{Type: "stores", Key: rand.Text()}}, Kind: "note", Body: []byte(`{}`)}
			})
			useAll(time.Minute, keepers...)
			for _, a := range keepers {
				a.Close()
			}
			w.stop()
			time.Sleep(wait)
			w.start()
			for n, a := range keepers {
				keepers[n] = w.open(Config{Store: a.records, Cache: a.cache})
			}
			useAll(10*time.Second, keepers...)
		}
		w.startHub("hub", "office")
		w.desk, w.stranger = w.enrol("desk", "B"), w.enrol("stranger", "A")
		w.apps = []offline{w.desk, w.stranger, keepers[0]}
		w.work(2 * time.Minute)
		w.stop()
		w.work(10 * time.Second)
		w.admit("P-new")
		if !w.stranger.mayHavePast(patient("P-new"), w.stranger.host.Status()) {
			t.Fatal("the phone has read the whole history")
		}
		if got := w.stranger.doseOnBoard("P-new"); got != "due" {
			t.Errorf("it has the dose as %q", got)
		}
	})
}
