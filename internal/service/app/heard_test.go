package app

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/topics"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
)

// These follow the table of who has been heard through the loss of each relay that has it.

// goHome has amal put her phone away and leave.
func (w *darkWard) goHome(amals *radio) {
	w.amal.use(2*time.Second, inPocket)
	amals.setReach(false)
}

func TestWhoHasGoneHomeOutlivesEveryRelay(t *testing.T) {
	inWard(t, func(_ *testing.T, w *darkWard) {
		w.enrol("chen", "theatre") // so that a rebuild hears most of the roster
		w.goHome(w.fitWiFi(&w.amal))
		then := func(fault func()) {
			w.t.Helper()
			fault()
			w.bea.use(2*time.Minute, onScreen)
			if w.bea.wantDue(drugs.DueYes); w.bea.warningsOf(morphineDose) != "" {
				w.t.Fatalf("a dose draws %q", w.bea.warningsOf(morphineDose))
			}
		}
		for range 2 {
			then(w.stop)
			then(func() { w.hub = w.restartHub(w.hub) })
			then(func() { w.reopen(&w.bea) })
			then(w.replace)
			then(func() { w.startHub(time.Now().Format("store 1504"), "office") })
			then(w.hub.Close)
			then(w.stop)
			then(func() { w.hub = w.restartHub(w.hub) })
			then(w.start)
		}
	})
}

func TestAPhoneThatWasTakenOutAgainIsMissedWhicheverRelayHeardThat(t *testing.T) {
	for name, story := range map[string]struct{ before, after func(*darkWard) }{
		"the server, which is lost":       {func(*darkWard) {}, (*darkWard).stop},
		"the server, which is replaced":   {func(*darkWard) {}, (*darkWard).replace},
		"the server, which restarts":      {func(w *darkWard) { w.hub.Close() }, func(w *darkWard) { w.stop(); w.start() }},
		"a hub, which restarts":           {(*darkWard).stop, func(w *darkWard) { w.restartHub(w.hub) }},
		"a hub, before the server's back": {(*darkWard).stop, (*darkWard).start},
	} {
		t.Run(name, func(t *testing.T) {
			inWard(t, func(_ *testing.T, w *darkWard) {
				w.enrol("chen", "theatre")
				w.enrol("dina", "theatre") // so that a rebuild hears most of the roster
				amals := w.fitWiFi(&w.amal)
				w.amal.use(time.Minute, inPocket)
				story.before(w)
				w.bea.use(15*time.Second, onScreen)
				w.amal.use(time.Second, onScreen)
				amals.setReach(false)
				story.after(w)
				w.bea.use(time.Minute, onScreen)
				w.bea.wantDue(drugs.DueUnknown, "amal")
			})
		})
	}
}

func TestAPhoneThatLeftWithADoseIsExcusedOnlyWhereThatDoseIs(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		amals := w.fitWiFi(&w.amal)
		w.loseServer()
		w.bea.Close()
		w.amal.write("P-1", "drug_dose", morphineDose)
		w.goHome(amals)
		w.hub = w.restartHub(w.hub) // it keeps the row, and loses the post
		w.reopen(&w.bea)
		w.bea.use(time.Minute, onScreen)
		w.bea.wantDue(drugs.DueUnknown, "amal")
		w.start() // which has the dose from its holders
		if w.bea.use(time.Minute, onScreen); w.bea.wantDue(drugs.DueYes).Orders[0].LastDose == 0 {
			t.Error("the dose is not shown")
		}
	})
}

func TestARestoredPhoneTakesBackTheWordThatItWasPutAway(t *testing.T) {
	withAndWithoutServer(t, func(_ *testing.T, w *darkWard, _ *radio) {
		records, cache := w.amal.records.Clone(), w.amal.cache.Clone()
		for range 5 {
			w.amal.use(time.Second, onScreen)
			w.amal.use(time.Second, inPocket)
		}
		w.amal.records, w.amal.cache = records, cache
		amals := w.fitWiFi(&w.amal)
		amals.setReach(false)
		w.bea.use(time.Minute, onScreen)
		w.bea.wantDue(drugs.DueUnknown, "amal")
	})
}

// The hub is told of the dose at once. Here it is also a keeper, so the test has it name a later dose, which nobody in reach holds.
func TestADoseFromTheAPIIsMissedThoughAllWhoHoldItHaveGoneHome(t *testing.T) {
	for name, loss := range map[string]func(*testSite){"an outage": (*testSite).stop, "a rebuild": (*testSite).replace} {
		t.Run(name, func(t *testing.T) {
			inWard(t, func(t *testing.T, w *darkWard) {
				w.enrol("chen", "theatre")
				w.goHome(w.fitWiFi(&w.amal))
				id := w.write(patient("P-1"), "drug_dose", `{"drug":"cefazolin","dose":"1 g","route":"IV"}`)
				w.bea.use(time.Second, onScreen)
				var named []wire.Outside
				w.hub.Do(func(p *phone.Phone, now clock.Now) { named = slices.Clone(p.Heard(now).Progress().Outside) })
				if len(named) == 0 || named[0].Topic != topics.Doses(patient("P-1")) {
					t.Fatalf("the hub has been told of %v", named)
				}
				named[0].Position.Seq, named[0].ID.Counter = named[0].Position.Seq+10, id.Counter+10
				w.hub.Do(func(p *phone.Phone, now clock.Now) { p.Heard(now).NoteProgress(wire.Progress{Outside: named[:1]}) })
				loss(w.testSite)
				w.bea.use(time.Minute, onScreen)
				w.bea.wantDue(drugs.DueUnknown)
			})
		})
	}
}

// A short rebuild can begin and end between two syncs, so that the app never sees the site's standing change.
func TestAFormThatWasCheckedInARebuildLeavesNoDoubtOnTheBoard(t *testing.T) {
	inWard(t, func(_ *testing.T, w *darkWard) {
		w.bea.warningsOf(morphineDose)
		w.bea.mu.Lock()
		w.bea.answers[patient("P-1")].standing = rebuilding
		w.bea.mu.Unlock()
		w.bea.wantOnBoard(0, 1)
		w.work(listHolds)
		w.bea.wantOnBoard(1, 0)
	})
}
