package app

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/cases"
	"lifeboat/internal/service/english"
)

var (
	silentStories    = flag.Int("silent-stories", 24, "how many stories TestNoGivenDoseIsPlainlyDue draws")
	firstSilentStory = flag.Int("first-silent-story", 0, "the seed of the first")
)

// Nurses and the API give doses among the faults of silentward_test.go, which come one to three at a time.
//   - At once, a form for a second dose warns.
//   - Forty seconds later, no board, chart or server has a given dose as plainly due, and no chart that lacks one says that
//     nothing is missing.
//   - No dose is called saved that its server has not got.
//   - Once all is well, the server has every dose, and no other is in doubt.
//
// Nobody gives a dose on a phone that they took out of a pocket where no relay heard that, since nothing can show it.
// But after an outage with no hub, any phone may have been used.
func TestNoGivenDoseIsPlainlyDue(t *testing.T) {
	seeds := []int{1551, 313583} // each found a rare bug
	pinned := len(seeds)
	for i := range *silentStories {
		seeds = append(seeds, *firstSilentStory+i)
	}
	for nth, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				w := newSilentWard(t, rand.New(rand.NewPCG(uint64(seed), 0)))
				paperwork := rand.New(rand.NewPCG(uint64(seed), 1))
				for range 20 {
					if nth >= pinned && seed%2 == 0 {
						w.doPaperwork(paperwork)
					}
					for range 1 + w.random.IntN(3) {
						w.step()
						w.pass(time.Duration(1+w.random.IntN(3)) * time.Second)
					}
					w.judgeForm()
					w.pass(40 * time.Second)
					w.judge(false)
				}
				w.heal()
				w.judge(true)
			})
		})
	}
}

// judgeForm has a nurse begin to give the last dose again.
func (w *silentWard) judgeForm() {
	n := w.anyNurse()
	if len(w.doses) == 0 || n.pocketed {
		return
	}
	key := patientKey(len(w.doses) - 1)
	if len(n.warningsOn(key, morphineDose)) == 0 {
		w.t.Fatalf("%s's form: a second dose for %s draws no warning%s", n.name, key, n.account(key))
	}
}

// A story is over long before any second dose is due.
func soon(at int64) bool { return at < now()+time.Hour.Milliseconds() }

func plainlyDue(orders []drugs.Order) bool {
	return slices.ContainsFunc(orders, func(o drugs.Order) bool { return o.DueState == drugs.DueYes && soon(o.DueAt) })
}

func (w *silentWard) judge(healed bool) {
	boards := map[*nurse][]Row{}
	for _, n := range w.nurses {
		boards[n] = ask[[]Row](n.offline, "board", "null")
	}
	for i := range silentPatients {
		key, given := patientKey(i), i < len(w.doses)
		wrong := func(due bool) bool { return given && due || healed && !given && !due }
		if !w.down && (given || healed) && wrong(plainlyDue(w.ordersOnServer(key))) {
			w.t.Fatalf("the server: the dose of %s was given: %v, and its order is %+v", key, given, w.ordersOnServer(key))
		}
		if healed && given && !w.serverHas(i) {
			w.t.Fatalf("the dose of %s is lost", key)
		}
		for _, n := range w.nurses {
			due := slices.ContainsFunc(boards[n], func(r Row) bool { return r.Key == key && len(r.Due) > 0 && soon(r.Due[0].At) })
			if wrong(due) {
				w.t.Fatalf("%s's board: the dose of %s was given: %v, and is plainly due: %v%s", n.name, key, given, due, n.account(key))
			}
		}
	}
	if len(w.doses) > 0 {
		w.judgeChart(w.anyNurse(), w.random.IntN(len(w.doses)))
		w.judgeChart(w.anyNurse(), len(w.doses)-1)
	}
}

func (w *silentWard) judgeChart(n *nurse, i int) {
	key, dose := patientKey(i), w.doses[i]
	chart := n.lockedChart(Query{Key: key, Lines: 10})
	n.mu.Lock()
	shown := n.open.shown[dose]
	n.mu.Unlock()
	switch {
	case plainlyDue(chart.Orders):
		w.t.Fatalf("%s's chart: the dose of %s was given, and is plainly due%s", n.name, key, n.account(key))
	case chart.Complete && !shown:
		w.t.Fatalf("%s's chart lacks the dose of %s, and is called complete%s", n.name, key, n.account(key))
	case chart.States[dose] == event.Safe && !w.down && !w.rebuilt && !w.serverHas(i):
		w.t.Fatalf("%s's chart calls the dose of %s saved, and the server has not got it", n.name, key)
	}
}

func (s *testSite) ordersOnServer(key string) []drugs.Order {
	var view cases.View
	s.do(func(srv *server.Server) { view = cases.ViewOf(srv) })
	site, _ := view.Site(nil).Within(view.Charts, clinic.Need{})
	return must(site.Patient(key)).Orders
}

func (w *silentWard) serverHas(i int) (has bool) {
	w.do(func(srv *server.Server) {
		has = slices.ContainsFunc(must(srv.Charts()(patient(patientKey(i)), nil)), func(e event.Entry) bool { return e.ID == w.doses[i] })
	})
	return has
}

// account describes a chart, for a failure.
func (n *nurse) account(key string) string {
	chart := n.lockedChart(Query{Key: key, Lines: 10})
	text := fmt.Sprintf("\nher clock is %+v, and her chart says: %s", n.App.clock(n.Host().Status()), english.Of(chart.Lacks))
	for _, o := range chart.Orders {
		text += fmt.Sprintf("\nan order (%s) is due: %s %s", o.Shape, o.DueState, o.UnknownWhy)
	}
	for _, r := range chart.Timeline {
		text += fmt.Sprintf("\n%s at %v, dated %d s ago; wrong clock: %v, circumstances: %x",
			r.Kind, r.Position, (now()-r.Time)/1000, r.WrongClock, r.Entry.Fields.Get(event.TagCircumstances))
	}
	return text
}
