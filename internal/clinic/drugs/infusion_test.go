package drugs_test

import (
	"testing"
	"time"
)

const heparin = `{"drug":"heparin","shape":"infusion","rate":"1000 units/h"}`

func TestAPauseAndANewRateThatKnewNothingOfEachOtherAreRaised(t *testing.T) {
	const pause, newRate = `{"order":%q,"given":false}`, `{"order":%q,"rate":"1200 units/h"}`
	for _, bodies := range [][2]string{{pause, newRate}, {newRate, pause}} {
		w := newWard(t)
		order := w.write("drug_order", heparin)
		w.write("drug_dose", `{"order":%q}`, order)
		w.Offline(2)
		w.write("drug_dose", bodies[0], order)
		w.wait(time.Hour)
		w.Write(2, "P", "drug_dose", bodies[1], order)
		w.expect("after "+bodies[1], w.alerts(), "dose")
		w.write("drug_dose", pause, order)
		w.expect("once somebody who has seen both records it", w.alerts(), "")
	}
}

func TestAnInfusionThatWasStartedWithoutKnowingOfItsStopIsRaised(t *testing.T) {
	for knew, want := range map[bool]string{false: "dose", true: ""} {
		w := newWard(t)
		order := w.write("drug_order", heparin)
		if !knew {
			w.Offline(2)
		}
		w.write("drug_dose", `{"order":%q}`, order)
		w.Write(2, "P", "drug_order", `{"stop":%q}`, order)
		w.expect("the alerts", w.alerts(), want)
	}
}

func TestAPatientWhoLeavesOnAnInfusionIsNotSaidToHaveHadNoneRunning(t *testing.T) {
	w := newWard(t)
	order := w.write("drug_order", heparin)
	w.write("drug_dose", `{"order":%q,"rate":"800 units/h"}`, order)
	w.write("discharge", `{"outcome":"transferred"}`)
	p := w.chart()
	w.expect("the order", []any{p.Orders[0].Lapsed, p.Orders[0].RunningRate}, []any{true, "800 units/h"})
	w.expect("the infusions on the board", len(p.Running), 0)
}
