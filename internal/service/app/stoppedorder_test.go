package app

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/clinic/drugs"
)

// fetchBeforeFiling has the server's charts come before the engine's pages are read, as they do on a slow phone or link.
func (a offline) fetchBeforeFiling() {
	for range 5 {
		time.Sleep(time.Second)
		a.mu.Lock()
		a.takeList()
		a.askForList(0)
		clear(a.board.stale)
		a.catchUp(a.host.Status())
		a.mu.Unlock()
	}
}

func TestAnOrderThatEndedWhileTheAppWasClosedIsNotOpenOnASummary(t *testing.T) {
	endings := map[string]struct {
		order, kind, body string
	}{
		"stopped":    {`{"drug":"ketamine","every_h":1}`, "drug_order", `{"stop":"%s"}`},
		"given once": {`{"drug":"ketamine"}`, "drug_dose", `{"drug":"ketamine","order":"%s"}`},
	}
	for name, ending := range endings {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newTestSite(t, 1024)
				s.enrol("other", "B")
				a := s.enrol("nurse", "A")
				s.write(patient("P-1"), "register", `{"ward":"B"}`)
				s.write(patient("P-1"), "drug_order", `{"drug":"cefazolin","every_h":8}`)
				order := s.write(patient("P-1"), "drug_order", ending.order)
				a.use(3*saveEvery, onScreen)
				a.Close()
				records := a.records.Clone() // with the order, and not its end

				s.write(patient("P-1"), ending.kind, fmt.Sprintf(ending.body, order))
				time.Sleep(time.Minute)
				next := s.write(patient("P-1"), "drug_order", `{"drug":"ketamine"}`)
				s.write(patient("P-1"), "drug_dose", fmt.Sprintf(`{"drug":"ketamine","order":"%s"}`, next))
				open := func(orders []drugs.Order) (names []string) {
					for _, o := range orders {
						if o.Open() {
							names = append(names, o.Drug)
						}
					}
					return names
				}
				expect := func(when string, orders []drugs.Order) {
					if got := open(orders); !slices.Equal(got, []string{"cefazolin"}) {
						t.Errorf("%s, the open orders are %v", when, got)
					}
				}
				expect("on the server", must(s.truth().Patient("P-1")).Orders)
				a = s.open(Config{Store: a.records, Cache: a.cache})
				a.fetchBeforeFiling()
				a.use(3*saveEvery, onScreen)
				a.Close()

				a = openOffline(t, records, a.cache)
				a.settle()
				expect("with no server", a.lockedChart(Query{Key: "P-1"}).Orders)
				a.chartOf("P-1")
				a.settle()
				expect("once the old pages are read again", a.lockedChart(Query{Key: "P-1"}).Orders)
			})
		})
	}
}
