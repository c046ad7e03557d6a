package app

import (
	"testing"
	"time"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/model/event"
)

// withAndWithoutHelp runs a test in which other phones give what an app has missed, and one in which they never do.
func withAndWithoutHelp(t *testing.T, name string, test func(t *testing.T, helped bool)) {
	t.Run(name+", with help", func(t *testing.T) { test(t, true) })
	t.Run(name+", with none", func(t *testing.T) { test(t, false) })
}

// wantDoseShown checks that the morphine has been given, and that nothing is in doubt.
func (a offline) wantDoseShown() {
	a.t.Helper()
	if order := a.chartOf("P-1").Orders[0]; order.LastDose == 0 || order.DueState != drugs.DueYes {
		a.t.Errorf("the order is %+v", order)
	}
	a.wantOnBoard(1, 0)
}

// Bea's app is closed while another ward's phone saves a dose and is switched off. Nobody writes after that.
func TestAnAppGetsOrDoubtsASavedDoseThatItMissed(t *testing.T) {
	restartServer := func(w *darkWard) {
		w.stop()
		w.start()
		w.amal.use(time.Minute, onScreen)
	}
	restartPhones := func(w *darkWard) {
		w.stop()
		w.reopen(&w.amal)
		w.hub = w.restartHub(w.hub)
	}
	for name, story := range map[string]struct {
		hubWasOff bool
		then      func(*darkWard)
	}{
		"the server restarts": {then: restartServer},
		"the server is replaced": {then: func(w *darkWard) {
			w.replace()
			w.amal.use(2*time.Minute, onScreen)
		}},
		"every phone restarts":  {then: restartPhones},
		"the hub missed it too": {hubWasOff: true, then: restartPhones},
	} {
		withAndWithoutHelp(t, name, func(t *testing.T, helped bool) {
			inWard(t, func(_ *testing.T, w *darkWard) {
				w.hubs.stingy.Store(!helped)
				chen, dina := w.enrol("chen", "theatre"), w.enrol("dina", "theatre")
				w.amal.write("P-2", "register", `"body":{"name":"Noor","ward":"A"}`)
				w.amal.write("P-2", "drug_order", morphineOrder)
				w.work(time.Minute)
				if w.bea.Close(); story.hubWasOff {
					w.hub.Close()
				}
				chen.write("P-1", "drug_dose", morphineDose)
				useAll(2*time.Minute, w.amal, chen, dina)
				chen.Close()
				story.then(w)
				dina.Close()
				w.stop()
				w.reopen(&w.bea)
				w.work(time.Minute)
				if helped {
					w.bea.wantDoseShown()
				} else {
					w.bea.wantDue(drugs.DueUnknown)
					w.bea.wantOnBoard(0, 1)
				}
				if w.amal.chartOf("P-2").Orders[0].UnknownWhy == drugs.WhyOffline {
					w.t.Error("the app that was open takes itself to be behind")
				}
			})
		})
	}
}

func TestANewTermPutsNothingInDoubtOnAnAppThatMissedNothing(t *testing.T) {
	inWard(t, func(_ *testing.T, w *darkWard) {
		w.bea.Close()
		w.replace()
		w.amal.use(2*time.Minute, onScreen)
		w.stop()
		w.reopen(&w.bea)
		w.work(time.Minute)
		w.bea.wantDue(drugs.DueYes)
	})
}

// The server dies too soon for any phone to say that every open app should have the dose.
func TestADoseThatWasSavedJustBeforeItsPhoneAndTheServerWentIsNotPlainlyDue(t *testing.T) {
	for _, lasted := range []time.Duration{0, 5 * time.Second, 10 * time.Second, 20 * time.Second} {
		withVisitor(t, lasted.String(), func(w *visitedWard) {
			w.hubs.stingy.Store(true)
			beas := w.fitWiFi(&w.bea)
			w.workAll(time.Minute)
			beas.setReach(false)
			w.chen.write("P-1", "drug_dose", morphineDose)
			w.workAll(time.Second)
			w.chen.Close()
			w.amal.write("P-1", "drug_dose", cefazolinDose) // which is posted, and must not hide the other
			w.work(time.Second + lasted)
			w.stop()
			beas.setReach(true)
			w.wantDoubt(true)
		})
	}
}

// loseTheKeepers has the server die just after a dose and some notes. Amal's app has synced those, and was off when their
// keepers were chosen. Bea's lacks them, and no keeper is in touch.
func (w *visitedWard) loseTheKeepers(notes int) {
	keepers := []offline{w.chen, w.enrol("dina", "theatre"), w.enrol("eli", "theatre"), w.enrol("fay", "theatre")}
	w.workAll(time.Minute)
	w.bea.Close()
	w.amal.Close()
	w.hub.Close()
	w.chen.write("P-1", "drug_dose", morphineDose)
	w.writeAll(notes, func(int) event.Write {
		return event.Write{Entities: []event.Entity{patient("Q-1")}, Kind: "note", Body: []byte(`{}`)}
	})
	useAll(3*time.Second, keepers...)
	w.reopen(&w.amal)
	w.amal.use(5*time.Second, onScreen)
	w.stop()
	for _, a := range keepers {
		a.Close()
	}
	w.restartHub(w.hub)
	w.reopen(&w.bea)
	if w.work(time.Minute); w.amal.chartOf("P-1").Orders[0].LastDose == 0 {
		w.t.Fatal("amal's app lacks the dose")
	}
}

func TestAnyPhoneThatHoldsALastDoseSpeaksOfIt(t *testing.T) {
	for name, notes := range map[string]int{"at a quiet site": 0, "at a busy site": 300} {
		withVisitor(t, name+", with no help", func(w *visitedWard) {
			w.hubs.stingy.Store(true)
			w.loseTheKeepers(notes)
			w.wantDoubt(true)
		})
		withVisitor(t, name+", with help", func(w *visitedWard) {
			w.loseTheKeepers(notes)
			if w.wantDoubt(false); w.bea.chartOf("P-1").Orders[0].LastDose == 0 {
				w.t.Error("bea's app lacks the dose")
			}
		})
	}
}

// Only the hub is awake while the records are saved.
func TestAnAppThatWasClosedForPagesOfRecordsGetsThemFromItsHub(t *testing.T) {
	inWard(t, func(_ *testing.T, w *darkWard) {
		w.bea.Close()
		w.amal.write("P-1", "drug_dose", morphineDose)
		w.amal.use(time.Second, inPocket)
		w.amal.Close()
		w.writeAll(2500, func(int) event.Write {
			return event.Write{Entities: []event.Entity{patient("Q-1")}, Kind: "note", Body: []byte(`{}`)}
		})
		time.Sleep(time.Minute)
		w.stop()
		w.reopen(&w.bea)
		w.bea.use(15*time.Second, onScreen)
		w.bea.wantDoseShown()
	})
}
