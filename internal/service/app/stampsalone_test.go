package app

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

func chartsIn(m wire.Message) []wire.Chart {
	switch m := m.(type) {
	case *wire.Chart:
		return []wire.Chart{*m}
	case *wire.Charts:
		return m.Charts
	}
	return nil
}

func TestAnOpenedChartIsSentOnlyTheStampsOfItsPosts(t *testing.T) {
	for name, story := range map[string]struct {
		missesOne, dropsOne bool
		least, most         int // doses that cross the air
	}{
		"it had every post":                      {},
		"it missed one":                          {missesOne: true, least: 1, most: 2},                 // the board may ask for it too
		"it drops one while it awaits an answer": {dropsOne: true, least: 1, most: 3 * dosesInBacklog}, // that answer is of no use
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inWard(t, func(t *testing.T, w *darkWard) {
				chen := w.enrol("chen", "B") // or bea would be sent the backlog to keep
				chen.write("Q-1", "register", `"body":{"ward":"B"}`)
				chen.use(time.Second, inPocket)
				w.work(time.Minute)
				s := &starvedPhone{darkWard: w, radio: radio{site: w.testSite}}
				s.radio.setReach(false)
				s.playOutage(false, story.missesOne)
				doses := 0
				countsDoses := func(m wire.Message) bool {
					for _, chart := range chartsIn(m) {
						doses += len(slices.DeleteFunc(must(chart.Entries()), func(e event.Entry) bool { return e.Kind != record.KindDose }))
					}
					return false
				}
				s.allow(wire.OutlineOnly)
				w.bea.mu.Lock()
				posts := w.bea.files().Unstamped(patient("P-1"), 0)
				w.bea.mu.Unlock()
				if len(posts) < dosesInBacklog-1 {
					t.Fatalf("it has only %d posts", len(posts))
				}
				w.delay(func(m wire.Message) bool { return len(chartsIn(m)) > 0 })
				w.bea.lockedChart(Query{Key: "P-1"})
				if w.bea.use(time.Second, onScreen); story.dropsOne {
					w.bea.mu.Lock()
					w.bea.files().DropUnstamped(patient("P-1"), func(id event.ID) bool { return id == posts[0] })
					w.bea.mu.Unlock()
				}
				w.delay(countsDoses)
				for range 2 {
					w.bea.use(time.Second, onScreen)
					w.bea.lockedChart(Query{Key: "P-1"})
				}
				w.bea.use(time.Second, onScreen)

				same := func(a, b *record.Record) bool { return a.ID == b.ID && a.Position == b.Position }
				got, want := w.bea.lockedChart(Query{Key: "P-1", Lines: 1 << 20}).Timeline, must(w.truth().Patient("P-1")).Timeline
				if !slices.EqualFunc(got, want, same) {
					t.Errorf("its chart has %d records, which are not the server's %d", len(got), len(want))
				}
				if w.delay(nil); doses < story.least || doses > story.most {
					t.Errorf("it was sent %d doses whole, not from %d to %d", doses, story.least, story.most)
				}
			})
		})
	}
}
