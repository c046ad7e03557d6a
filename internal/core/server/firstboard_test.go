package server_test

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/census"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/cases"
	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/memstore"
)

// A movingSite is a cases.Backend in which something happens just before the second look.
type movingSite struct {
	site      *site
	looks     int
	meanwhile func()
}

func (m *movingSite) Do(_ context.Context, f func(*server.Server)) error {
	if m.looks++; m.looks == 2 {
		m.meanwhile()
	}
	f(m.site.server)
	return nil
}

// earlyIndex stops a rebuild as soon as apps have a list and the board can be early. Its index looks again after each chart.
func earlyIndex(t *testing.T, meanwhile func(*listFollower)) (*listFollower, *movingSite, *cases.Index) {
	s, _ := busyWard(t)
	f := &listFollower{site: s, list: &census.List{}}
	s.jobsInATick = 1
	s.connect(s.phones...)
	for len(f.list.Lines) == 0 || !cases.CanBeEarly(s.server) {
		if s.server.Status().State == server.Whole {
			t.Fatal("the board could never be early")
		}
		f.follow()
		s.run(tick)
	}
	backend := &movingSite{site: s, meanwhile: func() { meanwhile(f) }}
	x := cases.NewIndex(backend, func() store.FileCache { return memstore.NewFileCache() }, slog.New(slog.DiscardHandler))
	x.Pace.ChartsInAStep = 1
	return f, backend, x
}

func (f *listFollower) followFor(d time.Duration) {
	for range d / time.Second {
		f.follow()
		f.run(time.Second)
	}
}

func TestALongFoldHasWhatWasWrittenMeanwhile(t *testing.T) {
	f, _, x := earlyIndex(t, func(f *listFollower) {
		must(f.server.Submit("late", event.Write{Entities: []event.Entity{patientNamed("quiet")}, Kind: "note", Body: []byte(`{}`)}))
		f.server.Commit()
	})
	if read := f.board(x); !read.Early || !slices.Contains(read.rows, "quiet 6") {
		t.Errorf("the board has %q", read.rows)
	}
}

func TestAnEarlyFoldOutlastsTheRebuildAndHoldsBackTheOrdinaryListOnlyUntilItEnds(t *testing.T) {
	f, _, x := earlyIndex(t, func(f *listFollower) {
		f.followFor(20 * time.Second)
		if state := f.server.Status().State; state != server.Whole || !f.list.Early() {
			t.Errorf("beside the fold the site is %s, and its list is early: %v", state, f.list.Early())
		}
	})
	if read := f.board(x); !read.Early || !slices.Contains(read.rows, "quiet 5") {
		t.Errorf("the board has %q, and is early: %v", read.rows, read.Early)
	}
	if f.followFor(20 * time.Second); f.list.Early() {
		t.Error("the ordinary list never came")
	}
	if read := f.board(x); read.Early || !slices.Equal(read.rows, busyWardsBoard) {
		t.Errorf("a reader who asks once the site is whole gets %q, early: %v", read.rows, read.Early)
	}
}

func TestAReaderWaitsForAnEarlyViewThatIsGoneForAMoment(t *testing.T) {
	f, backend, x := earlyIndex(t, func(*listFollower) {})
	f.board(x)
	f.restart() // so that it must hear the phones again
	f.run(tick)
	if cases.CanBeEarly(f.server) {
		t.Fatal("the view has not gone")
	}
	backend.looks, backend.meanwhile = 0, func() {
		f.connect(f.phones...)
		for !cases.CanBeEarly(f.server) && f.server.Status().State != server.Whole {
			f.run(tick)
		}
	}
	check(t, x.Blood(t.Context(), true, time.Time{}, func(list cases.List) error {
		if !list.Early {
			t.Error("the whole charts were folded in mid-rebuild")
		}
		return nil
	}))
}
