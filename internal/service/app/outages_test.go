package app

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/english"
)

func TestAppsKeepTheirWritesAndAgreeWithTheServerThroughOutages(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { newShift(t, seed).run() })
		})
	}
}

// A shift is drawn care, by an outside system and by the apps of some wards, which restart and lose their server.
type shift struct {
	*hospital
	*week
	ward  *clinictest.Ward
	wards []string // of each app
}

func newShift(t *testing.T, seed uint64) *shift {
	h := newHospital(t, seed)
	s := &shift{hospital: h, week: &week{testSite: h.testSite}, ward: clinictest.NewWard(seed), wards: []string{"A", "B", ""}}
	for n, ward := range s.wards {
		s.apps = append(s.apps, h.enrol(fmt.Sprint("nurse-", n), ward))
	}
	for _, key := range s.ward.Keys {
		h.patients = append(h.patients, key, strings.ToLower(key))
	}
	return s
}

func (s *shift) run() {
	h := s.hospital
	for round := range 4 {
		outage := h.random.IntN(2) == 0
		if outage {
			h.stop()
		}
		for range 8 {
			s.step(outage)
		}
		if outage {
			for _, a := range s.apps {
				a.tidyAfter(pick(h.random, 0, 26*time.Hour, 40*24*time.Hour))
				a.showsItsOutbox()
			}
			h.start()
		}
		s.useAll(2 * listHolds)
		for n, a := range s.apps {
			found := a.disagreements(h.view(s.wards[n]), pick(h.random, s.ward.Keys...))
			if len(found) > 0 {
				h.t.Fatalf("round %d, ward %q: %s", round, s.wards[n], found[0])
			}
		}
	}
}

// disagreements allows no excuse for the lists, or for a chart that has been open for a while. Its sentence may still
// warn, since a drawn chart need not have a registration.
func (a offline) disagreements(want view, key string) []string {
	found := a.differences(want, false)
	if lacks := english.Of(ask[Status](a, "status", "null").Lacks); lacks != "" {
		found = append(found, lacks)
	}
	for range 3 { // each answer may tie another wristband to it
		a.chartOf(key)
		a.use(time.Second, onScreen)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if got, whole := sheetEntry(a.chart(Query{Key: key}).Patient), sheetEntry(*want.patients[key]); got != whole {
		found = append(found, fmt.Sprintf("the chart of %s is\n%s\nwant\n%s", key, got, whole))
	}
	return found
}

// step makes one write, after its app may have restarted.
func (s *shift) step(outage bool) {
	h := s.hospital
	n := h.random.IntN(len(s.apps))
	if old := s.apps[n]; h.random.IntN(4) == 0 {
		old.Close()
		s.apps[n] = h.open(Config{Store: old.records, Cache: old.cache})
	}
	outside := !outage && h.random.IntN(3) == 0
	s.ward.Step(time.Now(), func(keys, kind, body string) event.ID {
		var entities []event.Entity
		for key := range strings.FieldsSeq(keys) {
			entities = append(entities, clinictest.Entity(key))
			if clinictest.Entity(key).Type == record.UnitType && !slices.Contains(h.units, key) {
				h.units = append(h.units, key)
				slices.Sort(h.units)
			}
		}
		if outside {
			return h.write(entities[0], kind, body, entities[1:]...)
		}
		return s.apps[n].writeDrawn(keys, kind, body)
	})
	s.useAll(pick(h.random, time.Second, time.Second, 10*time.Second))
}

// showsItsOutbox wants each write that is not yet safe to be on its chart, after those that were made before it.
func (a offline) showsItsOutbox() {
	a.t.Helper()
	last := map[event.Entity]int{}
	for _, w := range a.outbox() {
		for _, entity := range w.Event.Entities {
			at := slices.IndexFunc(must(a.site().Read(entity)), func(e event.Entry) bool { return e.ID == w.Event.ID && e.Body != nil })
			if at < last[entity] {
				a.t.Fatalf("its own %s is at %d in the chart of %s, and must not be before %d", w.Event.Kind, at, entity.Key, last[entity])
			}
			last[entity] = at + 1
		}
	}
}
