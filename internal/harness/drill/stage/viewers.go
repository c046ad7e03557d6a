package stage

import (
	"slices"
	"sort"
	"sync"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/harness/drill/logbook"
	"lifeboat/internal/harness/drill/workload"
	"lifeboat/internal/model/event"
)

// A viewer is the record of when a phone was open, and of when its app put its ward's care on the charts.
type viewer struct {
	mu    sync.Mutex
	flips []float64 // when it was opened and closed, in turn
	filed map[event.ID]filing
}

// A filing is the first and the last time that a record was put on a chart.
type filing struct{ first, last float64 }

// Ward is the name of the phone's ward.
func (p *Phone) Ward() string { return p.ward }

func (s *Stage) wardOf(phone int) string { return workload.WardName(s.Scenario.Ward(phone)) }

// noteFiled is the app's hook.
func (p *Phone) noteFiled(chart event.Entity, e *event.Entry) {
	isCare := e.Kind == record.KindDose || slices.Contains(record.EssentialKinds, e.Kind)
	if !isCare || e.Body == nil || chart.Type != record.PatientType || p.stage.Site.Book.Patient(chart).Ward != p.ward {
		return
	}
	t, v := p.stage.Clock.T(), &p.viewer
	v.mu.Lock()
	defer v.mu.Unlock()
	times, again := v.filed[e.ID]
	if !again {
		times.first = t
	}
	times.last = t
	v.filed[e.ID] = times
}

func (v *viewer) setOpen(open bool, t float64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if open != (len(v.flips)%2 == 1) {
		v.flips = append(v.flips, t)
	}
}

// FiledSince is part of bedside.Phone.
func (v *viewer) FiledSince(id event.ID, t float64) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	times, ok := v.filed[id]
	return ok && times.last >= t
}

// SeenAt is part of logbook.Viewer.
func (v *viewer) SeenAt(id event.ID, due float64) float64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	next := sort.SearchFloat64s(v.flips, due)
	if next%2 == 0 {
		return due
	}
	seen := logbook.Never
	if times, ok := v.filed[id]; ok {
		seen = times.first
	}
	if next < len(v.flips) {
		return min(seen, v.flips[next])
	}
	return seen
}

// Viewers gives the phones of each ward.
func (s *Stage) Viewers() logbook.Viewers {
	wards := logbook.Viewers{}
	for _, p := range s.Phones {
		if wards[p.ward] == nil {
			wards[p.ward] = map[int]logbook.Viewer{}
		}
		wards[p.ward][p.N] = &p.viewer
	}
	return wards
}
