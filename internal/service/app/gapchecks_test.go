package app

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/cases"
	"lifeboat/internal/service/english"
)

func (a offline) orderWarnings(key string) string {
	const draft = `{"now":%d,"write":{"type":"patient","key":%q,"kind":"drug_order","body":{"drug":"morphine"}}}`
	return strings.Join(english.Each(a.warnings(fmt.Sprintf(draft, time.Now().UnixMilli(), key))), " ")
}

// A page is on no phone. It had an allergy, the recall of a bag, and a patient who came and went.
func TestNoCheckPassesInSilenceOnAChartThatMayOwnAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &week{testSite: newTestSite(t, weekPage)}
		w.cfg.Care = doselessSnapshots{cases.Care()}
		w.stop()
		w.start()
		for n := range 4 {
			w.apps = append(w.apps, w.enrol(fmt.Sprint("nurse-", n), "A"))
		}
		for _, key := range []string{"P-allergic", "P-spared"} {
			w.write(patient(key), "register", `{"ward":"A","blood_group":"A+"}`)
		}
		for _, key := range []string{redCells, "WBB-2-RC"} {
			w.write(unit(key), "blood_receive", `{"expires":"2999-01-01","group":"A+","product":"red_cells"}`)
		}
		w.shift(1)
		w.write(patient("P-allergic"), "allergy", `{"substance":"morphine"}`)
		w.write(unit(redCells), "blood_discard", `{"reason":"recalled"}`)
		w.write(patient("P-gone"), "register", `{"ward":"A"}`)
		w.write(patient("P-gone"), "discharge", `{"outcome":"home"}`)
		w.shift(40)
		lost := event.Span{From: weekPage + 1, To: 2 * weekPage, Term: w.apps[0].host.Status().Term}
		w.stop()
		for _, a := range w.apps {
			a.host.Do(func(p *phone.Phone, _ clock.Now) {
				for _, it := range slices.Clone(p.RunStore().Items()) {
					if (event.Spans{lost}).Overlaps(it.Span) {
						p.RunStore().Remove(it)
					}
				}
			})
		}
		w.replace()
		w.useAll(time.Minute)
		a := w.enrol("newcomer", "A") // the others' charts still have those records
		w.apps = append(w.apps, a)
		w.useAll(20 * time.Second)

		if got := a.orderWarnings("P-allergic"); !strings.Contains(got, "have not been found") {
			t.Errorf("an order against the lost allergy draws %q", got)
		}
		if got := a.unitWarnings(`"patient":"P-spared"`); !strings.Contains(got, english.Of(partOfUnit)) {
			t.Errorf("giving the recalled bag draws %q", got)
		}
		if got := ask[WristbandCheck](a, "checkWristband", `"P-gone"`); len(got.Doubts) == 0 {
			t.Errorf("the used wristband gives %+v", got)
		}
		if got := a.orderWarnings("P-spared"); got != "" {
			t.Errorf("an order for another patient draws %q", got)
		}
		if got := a.checkUnit(`{"number":"WBB-2","code":"RC","patient":"P-spared"}`).Findings.Texts(); len(got) > 0 {
			t.Errorf("another bag draws %q", got)
		}
		if got := ask[WristbandCheck](a, "checkWristband", `"P-new"`); len(got.Doubts) > 0 {
			t.Errorf("a new wristband gives %+v", got)
		}

		w.do(func(srv *server.Server) { must(0, srv.WriteOffGap(event.Spans{lost}, true)) })
		w.useAll(20 * time.Second)
		if got := a.orderWarnings("P-allergic"); got != "Allergic to morphine." {
			t.Errorf("once the write-off has brought in what the phones' snapshots have, an order draws %q", got)
		}
	})
}
