package app

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

func TestADoseThatWasNeverShownIsNotClaimedAsSeen(t *testing.T) {
	const underForm = `{"visible":true,"focus":{"type":"patient","key":"P"}}`
	for name, c := range map[string]struct {
		notes, orders int  // written just after the first dose
		pressedAtOnce bool // so that only the form's check has filed it
		alert         bool
	}{
		"the form tells of it":                   {},
		"the form tells of it from a long run":   {notes: 1200},
		"the form has had no time to tell of it": {notes: 1200, pressedAtOnce: true, alert: true},
		"later news crowds it off the form":      {orders: mostNews, alert: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newTestSite(t, 1024)
			a := s.enrol("nurse", "A")
			s.write(patient("P"), "register", `{"ward":"A"}`)
			order := s.write(patient("P"), "drug_order", `{"drug":"morphine","every_h":4}`)
			a.use(10*time.Second, onScreen)
			ask[Chart](a, "chart", `{"key":"P"}`)
			a.use(time.Second, underForm)

			dose := fmt.Sprintf(`{"drug":"morphine","order":"%s","due":1}`, order)
			s.do(func(srv *server.Server) { // all at once, so that they come in one run
				must(srv.Submit("dose", event.Write{Entities: []event.Entity{patient("P")}, Kind: "drug_dose", Body: []byte(dose)}))
				for i := range c.notes {
					must(srv.Submit(fmt.Sprint("note ", i), event.Write{Entities: []event.Entity{patient("Q")}, Kind: "note", Body: []byte(`{}`)}))
				}
				for i := range c.orders {
					must(srv.Submit(fmt.Sprint("order ", i), event.Write{Entities: []event.Entity{patient("P")}, Kind: "drug_order", Body: []byte(`{}`)}))
				}
			})
			if c.pressedAtOnce {
				a.receive()
				a.doseWarnings("P", "morphine")
			} else {
				a.use(10*time.Second, underForm)
			}
			ask[event.ID](a, "write", `{"type":"patient","key":"P","kind":"drug_dose","body":`+dose+`}`)
			a.use(5*time.Second, onScreen)

			alerts := must(s.truth().Summary("P")).Alerts
			if slices.ContainsFunc(alerts, func(a record.Alert) bool { return a.Kind == record.AlertDose }) != c.alert {
				t.Errorf("when %s, the alerts are %+v", name, alerts)
			}
		})
	}
}
