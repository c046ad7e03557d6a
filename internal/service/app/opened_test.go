package app

import (
	"testing"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

func TestAnOpenChartHearsOfAUnitThatWasGivenInAnEarlierStay(t *testing.T) {
	a, others := newOffline(t), clinictest.New()
	others.Write(1, "P", "register", `{"admit":true}`)
	others.Write(1, "P G1", "transfusion", `{}`)
	others.Write(1, "P", "discharge", `{}`)
	others.Write(1, "P", "register", `{"admit":true,"stay":"new"}`)
	others.Write(1, "Q G1", "transfusion", `{}`)
	others.Write(1, "G1", "blood_receive", `{}`)
	for alerts, entity := range []event.Entity{patient("P"), unit("G1")} {
		a.report(phone.Output{Charts: []phone.Chart{{Chart: wire.Chart{Entity: entity, Recent: 1}, Entries: must(others.Read(entity))}}})
		if got := ask[Chart](a, "chart", `{"key":"P"}`).Alerts; len(got) != alerts {
			t.Errorf("with the chart of %s, P has the alerts %v", entity.Key, got)
		}
	}
}
