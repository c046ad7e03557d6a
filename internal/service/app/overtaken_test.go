package app

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

// stamp has the server take an event of a phone that is not among the test's.
func (s *testSite) stamp(e event.Event, key, kind, body string) {
	e.Entities, e.Kind, e.Body = []event.Entity{patient(key)}, kind, []byte(body)
	s.do(func(srv *server.Server) { must(srv.Import(e, 0)) })
}

// A lateGreen has a phone triage green, restart, write on another chart, and triage red on P-1. The green is stamped last.
type lateGreen struct {
	key               string // of the green
	setBack           bool   // the phone's clock was, at the restart
	seenFirst, joined bool   // the app opened the chart before the green was stamped; it joined after
}

func (c lateGreen) play(t *testing.T) (a offline) {
	s := newTestSite(t, 64)
	s.write(patient("P-1"), "register", `{"ward":"A"}`)
	s.write(patient("p1"), "note", `{"text":"a"}`)
	if !c.joined {
		a = s.enrol("amal", "A")
	}
	green := event.Event{ID: event.ID{Phone: 77, Boot: 9, Counter: 1}, Time: time.Now().UnixMilli()}
	time.Sleep(time.Minute)
	now := time.Now().UnixMilli()
	if c.setBack {
		now = green.Time - 1000
	}
	s.stamp(event.Event{ID: event.ID{Phone: 77, Boot: 8, Counter: 1}, After: green.ID, Time: now}, "P-2", "note", `{"text":"b"}`)
	s.stamp(event.Event{ID: event.ID{Phone: 77, Boot: 8, Counter: 2}, Time: now}, "P-1", "triage", `{"category":"red"}`)
	for i := 0; i < 3 && c.seenFirst; i++ {
		a.chartOf("P-1")
		a.use(10*time.Second, onScreen)
	}
	time.Sleep(time.Minute)
	s.stamp(green, c.key, "triage", `{"category":"green"}`)
	if c.joined {
		a = s.enrol("amal", "A")
	}
	a.use(time.Minute, onScreen)
	return a
}

func TestAnAppLearnsWhereALateRecordGoesThoughItsPhoneHadRestarted(t *testing.T) {
	for _, key := range []string{"P-1", "p1"} {
		for _, c := range []lateGreen{{}, {seenFirst: true}, {joined: true}, {setBack: true, seenFirst: true}, {setBack: true, joined: true}} {
			c.key = key
			t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					red := func(where string, s clinic.Summary) {
						if s.Triage.Category != "red" || len(s.Alerts) > 0 {
							t.Errorf("%s has %s, with %v", where, s.Triage.Category, s.Alerts)
						}
					}
					a := c.play(t)
					red("the board", *a.board.Lines[patient("P-1")].Patient)
					a.use(3*saveEvery, onScreen)
					a.Close()
					red("the chart, with no server,", openOffline(t, a.records, a.cache).chartOf("P-1").Summary)
				})
			})
		}
	}
}

func TestAnAppListsRecordsAsTheServerDoesInAnyOrderOfStamps(t *testing.T) {
	for seed := uint64(0); seed < uint64(*seeds) && !t.Failed(); seed++ {
		synctest.Test(t, func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 6))
			s := newTestSite(t, 64)
			s.write(patient("P-1"), "register", `{"ward":"A"}`)
			a := s.enrol("amal", "A")
			written := make([]event.Event, 12)
			var last event.ID
			for i := range written {
				e := event.Event{ID: last, Time: time.Now().UnixMilli()}
				if i == 0 || r.IntN(3) == 0 {
					e.ID, e.After = event.ID{Phone: 77, Boot: 1 + r.Uint64N(1<<30)}, last
				}
				e.ID.Counter++
				written[i], last = e, e.ID
				time.Sleep(10 * time.Second)
			}
			for _, i := range r.Perm(len(written)) {
				s.stamp(written[i], pick(r, "P-1", "p1", "P1", "P-2"), pick(r, "triage", "vitals"), fmt.Sprintf(`{"category":%q,"pulse":%d}`, pick(r, "red", "green"), 60+i))
				time.Sleep(5 * time.Second)
			}
			a.use(time.Minute, onScreen)
			got, want := must(a.site().Patient("P-1")), must(s.truth().Patient("P-1"))
			if !slices.EqualFunc(got.Timeline, want.Timeline, func(a, b *record.Record) bool { return a.ID == b.ID }) {
				t.Errorf("seed %d: the app has\n%s\nand the server\n%s", seed, asJSON(got.Timeline), asJSON(want.Timeline))
			}
		})
	}
}
