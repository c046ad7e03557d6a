package stage

import (
	"sort"
	"sync"

	"lifeboat/internal/harness/drill/handset"
	"lifeboat/internal/harness/drill/logbook"
	"lifeboat/internal/harness/drill/workload"
	"lifeboat/internal/model/event"
)

// A viewer is the record of when a phone was open, and of what it was shown while there was no server.
type viewer struct {
	board handset.Board

	mu    sync.Mutex
	flips []float64 // when it was opened and closed, in turn
	shown map[event.ID]float64
}

func (s *Stage) newViewer(phone int) *viewer {
	v := &viewer{shown: map[event.ID]float64{}}
	v.board.Ward = workload.WardName(phone % s.Scenario.Phones.Wards)
	v.board.Shown = func(writes []event.Event) {
		for i := range writes {
			if s.timedOutage.has(writes[i].ID, s.Site.Book) {
				v.noteShown(writes[i].ID, s.Clock.T())
			}
		}
	}
	return v
}

func (v *viewer) noteShown(id event.ID, t float64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if _, again := v.shown[id]; !again {
		v.shown[id] = t
	}
}

func (v *viewer) setOpen(open bool, t float64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if open != (len(v.flips)%2 == 1) {
		v.flips = append(v.flips, t)
	}
}

// SeenAt is part of logbook.Viewer.
func (v *viewer) SeenAt(id event.ID, due float64) float64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	next := sort.SearchFloat64s(v.flips, due)
	if next%2 == 0 {
		return due
	}
	seen, ok := v.shown[id]
	if !ok {
		seen = logbook.Never
	}
	if next < len(v.flips) {
		return min(seen, v.flips[next])
	}
	return seen
}

// A period is a stretch of the scenario's time.
type period struct{ from, to float64 }

func (p period) has(id event.ID, book *logbook.Book) bool {
	w, found := book.Find(id)
	return found && p.from <= w.Due && w.Due < p.to
}

// TimeViews has the phones note when they are shown the writes that are due between two times. Call it before any outage.
func (s *Stage) TimeViews(from, to float64) { s.timedOutage = period{from, to} }

// listPatients gives each board the patients that the dying server had listed for its ward.
func (s *Stage) listPatients() {
	lists := map[string]handset.Patients{}
	for ward, patients := range s.Site.Book.Wards() {
		lists[ward] = handset.PatientsOf(patients)
	}
	_ = each(s.Phones, func(p *Phone) error { // it cannot fail
		p.viewer.board.List(lists[p.viewer.board.Ward])
		return nil
	})
}

// Viewers gives the phones of each ward, by number.
func (s *Stage) Viewers() map[string]map[int]logbook.Viewer {
	wards := map[string]map[int]logbook.Viewer{}
	for _, p := range s.Phones {
		ward := p.viewer.board.Ward
		if wards[ward] == nil {
			wards[ward] = map[int]logbook.Viewer{}
		}
		wards[ward][p.N] = p.viewer
	}
	return wards
}
