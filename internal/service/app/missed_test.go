package app

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic/drugs"
)

// Bea's app is closed while another ward's phone saves a dose and is switched off. Nobody writes after that.
func TestAnAppDoubtsASavedDoseThatItMissed(t *testing.T) {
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
		t.Run(name, func(t *testing.T) {
			inWard(t, func(_ *testing.T, w *darkWard) {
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
				w.bea.wantDue(drugs.DueUnknown)
				w.bea.wantOnBoard(0, 1)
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

func TestAnyPhoneThatHoldsALastDoseSpeaksOfIt(t *testing.T) {
	const colleagues = 5 // more than keep it
	for stays := range colleagues {
		withVisitor(t, fmt.Sprint(stays), func(w *visitedWard) {
			var others []offline
			for i := range colleagues {
				others = append(others, w.enrol(fmt.Sprint("colleague ", i), "theatre"))
			}
			w.workAll(time.Minute)
			w.bea.Close()
			w.amal.Close()
			w.hub.Close()
			w.chen.write("P-1", "drug_dose", morphineDose)
			useAll(8*time.Second, others...)
			w.chen.Close()
			w.stop()
			for _, a := range slices.Delete(others, stays, stays+1) {
				a.Close()
			}
			w.restartHub(w.hub)
			w.reopen(&w.amal)
			w.reopen(&w.bea)
			w.work(time.Minute)
			w.wantDoubt(true)
		})
	}
}
