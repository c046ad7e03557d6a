package app

import (
	"testing"
	"time"

	"lifeboat/internal/format/census"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/silence"
)

// goByEarlyList has an app take its own list for an early one, from a server that is rebuilding.
func (a offline) goByEarlyList(change func(*census.List)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	old, asOf := a.files().List()
	list := census.List{Header: old.Header, Lines: []census.Line{old.Lines[0]}, Limits: &census.Limits{Judged: old.Header.Held}}
	list.Header.Held = nil
	change(&list)
	a.adoptList(&heardList{List: &list, asOf: asOf, standing: rebuilding, asked: time.Now()})
}

func TestAnEarlyListEndsDoubtOnlyForAChartThatItVouchesFor(t *testing.T) {
	oneMore := func(l *census.List) {
		held := l.Lines[0].Tally.Held
		l.Lines[0].Tally.Held = held.Union(event.Spans{{Term: held[0].Term, From: held[0].To + 1, To: held[0].To + 1}})
	}
	for name, c := range map[string]struct {
		change  func(*census.List)
		doubted int
	}{
		"it is ready":             {func(*census.List) {}, 0},
		"it is being gathered":    {func(l *census.List) { l.Limits.Gathering = []uint32{0} }, 1},
		"it has a record more":    {oneMore, 1},
		"a partial list omits it": {func(l *census.List) { l.Lines, l.Limits.Judged = nil, nil }, 1},
		"its pages were not judged": {func(l *census.List) {
			l.Lines, l.Limits.Judged = nil, l.Limits.Judged.Minus(event.Spans{l.Limits.Judged[0].First().Span()})
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			inWard(t, func(t *testing.T, w *darkWard) {
				w.bea.goByEarlyList(c.change)
				if len(w.bea.boardKeys()) != 1 || ask[Status](w.bea, "status", "null").Lacks == "" {
					t.Fatal("the patient has gone, or the board has no caveat")
				}
				w.bea.wantOnBoard(1-c.doubted, c.doubted)
			})
		})
	}
}

func TestAnAnswerThatChangesNothingHasNothingFoldedAgain(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.bea.chartOf("P-1")
		w.work(time.Minute)
		w.forgetSent()
		w.bea.mu.Lock()
		w.bea.request(patient("P-1"), w.bea.host.Status(), 0)
		w.bea.mu.Unlock()
		time.Sleep(time.Second)
		w.bea.mu.Lock()
		defer w.bea.mu.Unlock()
		if w.bytesSent(&wire.Chart{}) == 0 || len(w.bea.board.stale) > 0 {
			t.Errorf("no answer came, or %v is to be folded again", w.bea.board.stale)
		}
	})
}

// hearEarlyList has an app hear an early list, which names so many more records of its patient than the one that it goes by.
func (a offline) hearEarlyList(more uint32) {
	a.mu.Lock()
	defer a.mu.Unlock()
	old, asOf := a.files().List()
	grown := func(set event.Spans) event.Spans {
		last := set[len(set)-1]
		last.To += more
		return set.Union(event.Spans{last})
	}
	list := census.List{Header: old.Header, Lines: []census.Line{old.Lines[0]}}
	list.Header.Held, list.Lines[0].Tally.Held = grown(old.Header.Held), grown(old.Lines[0].Tally.Held)
	list.Limits = &census.Limits{Judged: list.Header.Held}
	a.hearList(&heardList{List: &list, asOf: asOf, standing: rebuilding, asked: time.Now()})
	a.adoptIfCaughtUp()
}

func TestAnEarlyListThatIsSlowToComeRaisesNoDoubtWhileTheLastOneHolds(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.bea.hearEarlyList(0)
		time.Sleep(listHolds * 3 / 4)
		w.bea.hearEarlyList(1)
		w.bea.wantOnBoard(1, 0)
		time.Sleep(listHolds / 2)
		w.bea.wantOnBoard(0, 1)
	})
}

func TestAnEarlyListShowsAnAppThatItsServerIsRebuilding(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		time.Sleep(4 * syncEvery)
		w.bea.hearEarlyList(0)
		w.bea.mu.Lock()
		defer w.bea.mu.Unlock()
		if standing, _ := w.bea.judge(patient("P-9"), w.bea.host.Status()); standing != rebuilding {
			t.Errorf("a chart stands as %q", standing)
		}
	})
}

func TestAnAppAsksAgainSoonOnlyIfAnEarlyListLeavesADoubt(t *testing.T) {
	for _, c := range []struct {
		silent    []silence.Silence
		gathering []uint32
	}{{}, {silent: []silence.Silence{{Phone: 99}}}, {gathering: []uint32{0}}} {
		inWard(t, func(t *testing.T, w *darkWard) {
			w.bea.hearEarlyList(0)
			w.bea.mu.Lock()
			l, heard := &w.bea.listed, time.Now()
			l.newest.silences, l.first, l.asked, w.bea.pace.synced = c.silent, heard, heard, heard
			l.newest.Limits.Gathering = c.gathering
			w.bea.mu.Unlock()
			time.Sleep(syncEvery / 2)
			w.bea.mu.Lock()
			defer w.bea.mu.Unlock()
			w.bea.keepInTouch(Occasion{Visible: true}, w.bea.host.Status())
			if asked := l.asked.After(heard); asked != (c.silent != nil || c.gathering != nil) {
				t.Errorf("with %+v, it asks: %t", c, asked)
			}
		})
	}
}

func TestAStaleLineIsDoubtedOnlyForWhatWasFetchedOfItsOwnChart(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		a := w.bea
		a.mu.Lock()
		defer a.mu.Unlock()
		doubted := func() bool { return len(a.drugsOnLine(*a.board.Lines[patient("P-1")].Patient).DueUnknown) > 0 }
		a.behind.gathering = true // another chart is behind
		allergy := event.Event{ID: event.ID{Phone: 99, Boot: 1, Counter: 1}}
		allergy.Entities, allergy.Kind, allergy.Body = []event.Entity{patient("P-1")}, "allergy", []byte(`{"agent":"latex"}`)
		a.files().FilePost(allergy, now(), func(*event.Entry, int) bool { return true })
		if !a.board.stale[patient("P-1")] || doubted() {
			t.Errorf("after a post, the line is in doubt: %t", doubted())
		}
		if a.touch(patient("P-1"), nil); !doubted() {
			t.Error("the line is not in doubt, though it has yet to show what was fetched")
		}
	})
}
