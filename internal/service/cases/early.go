package cases

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/census"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/event"
)

// While a rebuild is still fetching old pages, a second follower folds the current charts from a charts.CareView. It is
// kept in memory, and dropped when the rebuild ends.

// errNotEarly says that the server has no such view, or none that names every chart in use.
var errNotEarly = errors.New("the server cannot give its lists early")

// errViewAway is errNotEarly from a server that is still fetching, and gave a view before. That can be gone for seconds.
var errViewAway = fmt.Errorf("%w just now", errNotEarly)

// longestAway is how long a reader waits for such a view, before it has the whole charts folded as they come.
const longestAway = 20 * time.Second

// CanBeEarly reports whether the board and the stock of blood can be folded, though the site is rebuilding.
func CanBeEarly(s *server.Server) bool {
	view := s.ForCare()
	return view != nil && view.Complete()
}

// CanReportEarly is CanBeEarly for the report of a day, or of today if none is named.
func CanReportEarly(s *server.Server, date string) bool {
	view := s.ForCare()
	if view == nil || !view.Complete() {
		return false
	}
	day, err := dayOf(date, ViewOf(s).Now)
	return err == nil && reaches(view.Shortlist().Since, day.Start())
}

// readCurrent is a read that needs only the current charts.
func (x *Index) readCurrent(ctx context.Context, wait patience, use func(*reading) error) error {
	wait.current = true
	for began := time.Now(); ; {
		switch err := x.early.read(ctx, wait, use); {
		case !errors.Is(err, errNotEarly):
			return err
		case !errors.Is(err, errViewAway) || wait.willDo || time.Since(began) > longestAway:
			return x.all.read(ctx, wait, use)
		case wait.late():
			return *x.early.progress.Load()
		case !wake.After(ctx, betweenGatherings):
			return ctx.Err()
		}
	}
}

// lookEarly is look for the early follower.
func (f *follower) lookEarly(ctx context.Context) (m *moment, _ error) {
	none, wasEarly := errNotEarly, f.Basis != ""
	err := f.index.backend.Do(ctx, func(s *server.Server) {
		if care := s.ForCare(); care != nil && care.Complete() {
			m = momentOf(s)
			m.care = care
		} else if wasEarly && momentOf(s).fetching() {
			none = errViewAway
		}
	})
	if err != nil {
		return nil, errors.Join(err, errNotEarly)
	} else if m == nil {
		return nil, none
	}
	m.site, m.zoneRules, m.history = m.Site(nil), rulesOf(m.Now.Location()), m.care.After
	m.site.Doubt = record.Doubt{Rebuilding: true} // silences come and go as phones report, and each change would have every row folded again
	m.origin = m.care.Origin()
	return m, nil
}

// named gives the charts that the early follower starts with. Units that have been used are in none of its answers.
func (m *moment) named() []event.Entity {
	if m.care == nil {
		return nil
	}
	list := *m.care.Shortlist()
	list.Lately = slices.DeleteFunc(slices.Clone(list.Lately), func(e event.Entity) bool { return record.TypeOf(e) != record.PatientType })
	return list.Charts()
}

// A want is a chart of which an early fold had too little, and the depth that it needed.
type want struct {
	chart event.Entity
	depth census.Depth
}

// wants gives what a fold lacked of any chart that it read: a patient's alerts rest on the units that they were given.
// A quiet patient's outline will do, though their row then has no score, and may list a dose that was given.
func (m *moment) wants(made folded) (wants []want) {
	if m.care == nil {
		return nil
	}
	needed := map[event.Entity]census.Depth{}
	for chart := range made.read {
		needed[chart] = census.Outline
	}
	own := census.Outline
	if made.bedside && slices.ContainsFunc(made.chains, m.care.After.MayName) {
		own = census.ForCare
	}
	for _, chain := range made.chains {
		needed[chain] = own
	}
	for _, chart := range inOrder(needed) {
		if m.care.Depth(chart) < needed[chart] {
			wants = append(wants, want{chart, needed[chart]})
		}
	}
	return wants
}

// gather makes due the charts that lacked something and no longer do, until it has met a few of a type that
// still do, whose pages it has fetched first. It folds nothing, so a reader who waits for them costs the rebuild little.
func (f *follower) gather(ctx context.Context, entityType string) error {
	const mostHurried = 16
	if f.gatheringOf(entityType) == 0 {
		return nil
	}
	now, err := f.look(ctx)
	if err != nil {
		return err
	}
	var lacking []event.Entity
	for _, entity := range inOrder(f.gathering) {
		if record.TypeOf(entity) != entityType {
			continue
		}
		f.gathering[entity] = slices.DeleteFunc(f.gathering[entity], func(w want) bool {
			if len(lacking) == mostHurried {
				return false
			}
			met := now.care.Depth(w.chart) >= w.depth
			if !met {
				lacking = append(lacking, w.chart)
			}
			return met
		})
		if len(f.gathering[entity]) == 0 {
			delete(f.gathering, entity)
			f.makeDue(&f.Urgent, entity)
		}
	}
	return f.index.backend.Do(ctx, func(s *server.Server) {
		for _, entity := range lacking {
			s.Hurry(entity, true)
		}
	})
}

// gatheringOf is how many charts of a type lacked something.
func (f *follower) gatheringOf(entityType string) (n int) {
	for entity := range f.gathering {
		if record.TypeOf(entity) == entityType {
			n++
		}
	}
	return n
}

// release frees the early follower's memory, if the server has no early view and nobody is reading. A reader who finds none
// leaves the summaries be, since a view can be gone for just a moment.
func (f *follower) release(ctx context.Context) {
	if !f.turn.TryAcquire(1) {
		return
	}
	defer f.turn.Release(1)
	if f.Basis == "" {
		return
	}
	if _, err := f.look(ctx); errors.Is(err, errNotEarly) {
		f.forget()
	}
}
