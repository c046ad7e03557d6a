package bedside

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"lifeboat/internal/harness/drill/logbook"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/event"
)

const (
	// LagS is how far a screen may be behind.
	LagS = 3
	// SlackS is the same for the looser measure, which an app that only syncs every 4 s can meet.
	SlackS = 8
	// attendsForS is how long before a phone's last write its other care of a patient still matters, by the clinical rules.
	attendsForS = 4 * 3600
	// doubtsAsked is how many patients a phone is asked about at each look, in turn. All at once would starve the apps.
	doubtsAsked = 6
	// auditsAtOnce is how many phones' charts are read in full at one look. All at once would stall the apps for seconds.
	auditsAtOnce = 8
	// lookers is how many phones are looked at side by side. Most of a look is waiting for the app's lock.
	lookers = 64
)

// A Screen is one phone's app.
type Screen interface {
	Patients() map[event.Entity]bool // on its board
	Records(chart event.Entity) map[event.ID]bool
	Doubts(patient event.Entity) (why string)
}

// A Phone is one of the site's.
type Phone interface {
	Ward() string
	// Enrolled reports whether it is on the roster, or once was.
	Enrolled() bool
	// Screen is nil unless the phone is open, and in the server's reach.
	Screen() Screen
	// FiledSince reports whether its app has put a record on a chart at some time or later.
	FiledSince(id event.ID, t float64) bool
}

// A Start is what the drill knew as a server started.
type Start struct {
	Book *logbook.Book
	T    float64
	// Held reports whether the awake phones held an earlier write, so that the server can get it.
	Held func(event.ID) bool
	// Holes says that they could not name every record that had been stamped.
	Holes bool
}

// A Watch follows the screens from one server's start. One goroutine looks, and any may ask for the result.
type Watch struct {
	Start
	phones  []*watched
	charts  map[event.Entity]*chart
	through float64 // the care that was due before this is in charts

	wrote    map[int]float64                // when each phone last did
	attended map[logbook.Attendance]float64 // when each was last recorded

	mu          sync.Mutex
	ready, back spell   // of the phones that are right within LagS, and within SlackS
	lastOpen    float64 // the last look at which a phone was judged
	lastWrong   float64 // the last at which too many were wrong; Never if there was none
	lastLook    float64
	last        Look
}

// A spell is a time in which at most one open phone in a hundred has been wrong.
type spell struct {
	since   float64 // Never while more are
	audited bool    // it had lasted, and then every chart was read in full
}

func (s *spell) awaitsAudit(t float64) bool { return !s.audited && t >= s.since+logbook.SteadyS }

// note is given the oldest of the judged phones' full readings.
func (s *spell) note(t float64, wrong, open int, allReadAt float64) {
	if wrong*100 > open {
		*s = spell{since: logbook.Never}
		return
	}
	s.since = min(s.since, t)
	s.audited = s.audited || s.awaitsAudit(allReadAt)
}

func (s *spell) began() float64 {
	if !s.audited {
		return logbook.Never
	}
	return s.since
}

// A chart is the care of one patient that the server can get.
type chart struct {
	care    []logbook.Care
	authors map[int]bool // with those of the care that it cannot get
}

type watched struct {
	Phone
	n       int
	screen  Screen  // at this look
	heardAt float64 // when it will have been open and in reach for LagS; Never while it is not
	read    Screen  // the app whose charts were last read in full, at readAt
	readAt  float64
	owed    []logbook.Care
	turn    int     // the patient whom it is next asked about
	found   finding // by its audit; it stands until every phone has had one
}

// A finding is a fault that only a full reading showed.
type finding struct {
	fault
	grave bool
}

// A Look is the state of the screens at one moment.
type Look struct {
	Open, Wrong int
	Grave       int            // of those that are wrong, the ones that would be so with SlackS too
	Example     string         // what is wrong with one of them
	Sorts       map[string]int // how many have each sort of fault
	Faults      map[int]string // the sort that each open phone has, by number; empty if it is right
}

// NewWatch starts to follow some phones, given by number.
func NewWatch(start Start, phones []Phone) *Watch {
	w := &Watch{Start: start, charts: map[event.Entity]*chart{}, through: math.Inf(-1), lastOpen: start.T, lastWrong: logbook.Never}
	w.wrote, w.attended = map[int]float64{}, map[logbook.Attendance]float64{}
	w.ready.since, w.back.since = logbook.Never, logbook.Never
	for n, p := range phones {
		heardAt := logbook.Never
		if p.Screen() != nil {
			heardAt = start.T
		}
		w.phones = append(w.phones, &watched{Phone: p, n: n, heardAt: heardAt})
	}
	w.takeCare(start.T - LagS)
	return w
}

// takeCare adds the care that was due before some time to the charts, and to what the phones of its ward are owed.
func (w *Watch) takeCare(before float64) {
	byWard := map[string][]logbook.Care{}
	for _, care := range w.Book.CareBetween(w.through, before) {
		c := w.charts[care.Patient]
		if c == nil {
			c = &chart{authors: map[int]bool{}}
			w.charts[care.Patient] = c
		}
		c.authors[care.Phone] = true
		if care.Due >= w.T || w.Held(care.ID) {
			c.care = append(c.care, care)
			ward := w.Book.Patient(care.Patient).Ward
			byWard[ward] = append(byWard[ward], care)
		}
	}
	w.Book.NoteActivity(w.through, before, w.wrote, w.attended)
	w.through = max(w.through, before)
	for _, p := range w.phones {
		if p.read != nil { // the others will be read in full
			p.owed = append(p.owed, byWard[p.Ward()]...)
		}
	}
}

// ReadCharts reads every open phone's charts in full. A look does that for itself where it must, so this only moves the
// work to a time of the caller's choosing.
func (w *Watch) ReadCharts(ctx context.Context, t float64) {
	view := w.survey(t)
	_ = wake.Each(ctx, w.phones, lookers, func(_ context.Context, p *watched) error { // it fails only if ctx ends
		if p.screen != nil {
			view.readCharts(p, p.screen.Patients())
		}
		return nil
	})
}

// Look judges the screens at time t.
func (w *Watch) Look(ctx context.Context, t float64) {
	w.takeCare(t - LagS)
	view := w.survey(t)
	audits := w.nextAudits(t)
	look := Look{Sorts: map[string]int{}, Faults: map[int]string{}}
	var counting sync.Mutex
	judge := func(_ context.Context, p *watched) error {
		if t < p.heardAt {
			return nil
		}
		fault, grave := view.fault(p, false)
		if len(audits) == 0 {
			p.found = finding{}
		} else if slices.Contains(audits, p) {
			found, isGrave := view.fault(p, true)
			if p.found = (finding{}); fault.sort == "" || isGrave && !grave {
				p.found = finding{found, isGrave}
			}
		}
		if p.found.sort != "" && !grave {
			fault, grave = p.found.fault, p.found.grave
		}
		counting.Lock()
		defer counting.Unlock()
		look.Open++
		look.Faults[p.n] = fault.sort
		if fault.sort == "" {
			return nil
		}
		if grave || look.Grave == 0 {
			look.Example = fmt.Sprintf("phone %d %s", p.n, fault.detail)
		}
		look.Sorts[fault.sort]++
		if look.Wrong++; grave {
			look.Grave++
		}
		return nil
	}
	if wake.Each(ctx, w.phones, lookers, judge) == nil {
		w.note(t, look)
	}
}

// nextAudits gives a few of the judged phones that have not been read in full since a spell became long enough.
func (w *Watch) nextAudits(t float64) (audits []*watched) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, p := range w.phones {
		awaits := func(s spell) bool { return s.awaitsAudit(t) && !s.awaitsAudit(p.readAt) }
		if t >= p.heardAt && len(audits) < auditsAtOnce && (awaits(w.ready) || awaits(w.back)) {
			audits = append(audits, p)
		}
	}
	return audits
}

func (w *Watch) note(t float64, look Look) {
	allReadAt := t
	for _, p := range w.phones {
		if t >= p.heardAt {
			allReadAt = min(allReadAt, p.readAt)
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.last, w.lastLook = look, t
	if look.Open > 0 {
		w.ready.note(t, look.Wrong, look.Open, allReadAt)
		if w.ready.since == logbook.Never {
			w.lastWrong = t
		}
		if !w.back.audited {
			w.back.note(t, look.Grave, look.Open, allReadAt)
		}
		w.lastOpen = t
	}
}

// ReadyAt is the time from which 99 in 100 of the open phones have stayed right. It is Never until that has lasted.
func (w *Watch) ReadyAt() float64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.ready.began()
}

// WrongAt is the last time at which over one in 100 of the open phones was wrong. It is Never if that has not been so.
func (w *Watch) WrongAt() float64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.lastWrong
}

// BackAt is the first time from which they were right for logbook.SteadyS, if a screen may be SlackS behind.
func (w *Watch) BackAt() float64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.back.began()
}

// Deserted reports whether no phone has been open for so long that there is nothing to wait for.
func (w *Watch) Deserted() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.lastLook >= w.lastOpen+logbook.SteadyS
}

// Last is the latest look.
func (w *Watch) Last() Look {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.last
}

func (l Look) String() string {
	if l.Wrong == 0 {
		return fmt.Sprintf("all %d open phones are right", l.Open)
	}
	var sorts []string
	for _, sort := range slices.Sorted(maps.Keys(l.Sorts)) {
		sorts = append(sorts, fmt.Sprintf("%s: %d", sort, l.Sorts[sort]))
	}
	return fmt.Sprintf("%d of %d open phones are wrong, %d of them gravely (%s; %s)", l.Wrong, l.Open, l.Grave, strings.Join(sorts, "; "), l.Example)
}
