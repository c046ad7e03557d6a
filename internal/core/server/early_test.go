package server_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	longPages = 80
	shortPage = 8
)

var (
	longStay  = event.Entity{Type: "patient", Key: "long"}
	shortStay = event.Entity{Type: "patient", Key: "short"}
)

// longMission has a page for each hour. One patient has an allergy and a note in every page, and another is only in
// the third and fourth. Its server has been replaced by a blank one, to which no phone has connected.
func longMission(t *testing.T) *site {
	s := newSite(t, shortPaged, slices.Repeat([]phone.Config{{}}, 3)...)
	s.workLong()
	return s
}

var shortPaged = server.Config{PageSize: shortPage, Care: clinic.Care{}, NoCustody: true}

func (s *site) workLong() { s.workLongWith(func() {}) }

func (s *site) workLongWith(afterPage func()) {
	for page := range longPages {
		for i := range shortPage {
			w := event.Write{Entities: []event.Entity{longStay}, Kind: "note", Body: fmt.Appendf(nil, `{"text":"%d"}`, i)}
			if i == 0 {
				w.Kind = "allergy"
			} else if i == 1 && (page == 2 || page == 3) {
				w.Entities = []event.Entity{shortStay}
			}
			must(s.phones[0].Write(s.now, w))
		}
		s.run(100 * time.Millisecond)
		s.now.Wall += time.Hour.Milliseconds()
		afterPage()
	}
	s.syncAll()
	s.replace()
}

// rebuildUntil connects the phones, and returns how many pages were back when a test first passed.
func (s *site) rebuildUntil(test func() bool) (pages int) {
	s.t.Helper()
	return s.rebuildUntilWith(0, test)
}

// rebuildUntilWith is for a site that has had some more writes.
func (s *site) rebuildUntilWith(more int, test func() bool) (pages int) {
	s.t.Helper()
	passed := false
	s.passes = func(m wire.Message) bool {
		if _, ok := m.(*wire.Chunk); ok { // each takes a while on the air
			s.now.Mono += 20 * time.Millisecond
			s.now.Wall += 20
		}
		return true
	}
	s.afterJob = func() {
		if !passed && test() {
			passed = true
			pages = len(s.server.Snapshot().Pages())
		}
	}
	s.connect(s.phones...)
	s.run(10 * time.Second)
	if s.expect(server.Whole, longPages*shortPage+more); !passed {
		s.t.Fatal("it never came to pass")
	}
	return pages
}

func allergies(chart server.Chart) (n int) {
	for _, e := range chart.Entries {
		if e.Kind == "allergy" && e.Body != nil {
			n++
		}
	}
	return n
}

func TestALongStayIsServedBeforeItsOldPages(t *testing.T) {
	s := longMission(t)
	var chart server.Chart
	pages := s.rebuildUntil(func() bool {
		chart = must(s.server.EarlyChart(longStay, nil)())
		return chart.Early != nil
	})
	if allergies(chart) != longPages || chart.Early.FromSnapshot == 0 || chart.Standing.State != server.Rebuilding || !chart.MayLack {
		t.Errorf("it was served with %d allergies, as %+v and %s", allergies(chart), chart.Early, chart.Standing.State)
	}
	if pages > longPages/2 {
		t.Errorf("it waited for %d pages", pages)
	}
	if after := must(s.server.EarlyChart(longStay, nil)()); after.Early != nil || len(s.server.Status().Damage) > 0 {
		t.Errorf("with the history back it rests on %+v, and the damage is %q", after.Early, s.server.Status().Damage)
	}
}

func TestAnOldChartThatIsOpenedComesFirstAndIsKnownToBeComplete(t *testing.T) {
	s := longMission(t)
	var chart server.Chart
	pages := s.rebuildUntil(func() bool {
		s.server.Hurry(shortStay, true)
		chart = must(s.server.Chart(shortStay)())
		return !chart.Standing.Unsettled()
	})
	if pages > longPages/2 || len(chart.Entries) != 2 || chart.MayLack {
		t.Errorf("it had %d entries after %d pages", len(chart.Entries), pages)
	}
}

func TestAnOpenedChartDoesNotWaitForTheWholeHistoryBecauseOneVolumeIsAway(t *testing.T) {
	for _, page := range []uint32{20, 40} {
		s := longMission(t)
		for i, disk := range s.stores {
			held := directory.Open(disk)
			volumes := held.Read(directory.Holding{Volumes: held.Holding().Volumes})
			held.Fit(0, 0)
			for _, v := range volumes {
				if span := v.Name.Span[0]; page*shortPage < span.From || page*shortPage > span.To {
					held.Keep(v)
				}
			}
			s.phones[i] = must(phone.Open(disk, phone.Config{Random: s.random}))
		}
		pages := s.rebuildUntil(func() bool {
			s.server.Hurry(shortStay, true)
			return !must(s.server.Chart(shortStay)()).Standing.Unsettled()
		})
		t.Log(pages)
		if pages > longPages*3/4 {
			t.Errorf("without the volume of page %d, it waited for %d pages", page, pages)
		}
	}
}

// unlistedCare never lets a list of the charts in use be finished.
type unlistedCare struct{ clinic.Care }

func (c unlistedCare) NewJudge() census.Judge { return c }

func (unlistedCare) Use(event.Entity, census.History) (census.Use, error) {
	return census.Use{}, errors.New("not yet")
}

func TestAnOpenedChartComesFirstThoughTheServerDiedBeforeItsFirstList(t *testing.T) {
	cfg := shortPaged
	cfg.Care = unlistedCare{}
	s := newSite(t, cfg, slices.Repeat([]phone.Config{{}}, 3)...)
	s.workLong()
	pages := s.rebuildUntil(func() bool {
		s.server.Hurry(shortStay, true)
		return !must(s.server.Chart(shortStay)()).Standing.Unsettled()
	})
	t.Log(pages)
	if pages > longPages/2 {
		t.Errorf("it waited for %d pages", pages)
	}
}

func TestARevokedServersDirectoryIsReplaced(t *testing.T) {
	s := longMission(t)
	s.rebuildUntil(func() bool { return true })
	old, _ := s.server.Roster().ServerOf(must(s.server.Chart(longStay)()).Entries[0].Position.Term)
	var held []int // how many positions the volumes covered, in each report
	s.passes = func(m wire.Message) bool {
		if report, ok := m.(*wire.Report); ok && report.Inventory != nil {
			held = append(held, report.Inventory.Directory.Volumes.Len())
		}
		return true
	}
	if err := s.server.RevokeServer(s.root, old); err != nil {
		t.Fatal(err)
	}
	s.syncAll()
	if len(held) == 0 || held[0] != 0 || held[len(held)-1] != longPages*shortPage {
		t.Errorf("the phones' volumes covered %v", held)
	}
}

func TestAChartDoesNotWaitForPhonesThatAreAsleep(t *testing.T) {
	s := longMission(t)
	s.connect(s.phones[0])
	s.run(8 * time.Second)
	chart := must(s.server.EarlyChart(longStay, nil)())
	if chart.Early == nil || !chart.Early.Since.IsZero() || len(chart.Standing.Unheard) != 2 || chart.Standing.State != server.Rebuilding {
		t.Errorf("with one phone of three, the chart rests on %+v, and stands as %+v", chart.Early, chart.Standing)
	}
}

// Up to 0.3.0 a kind was marked as essential only if it was spelt exactly so.
func TestAnEarlyChartHasAnAllergyThatWasNotMarkedAsEssential(t *testing.T) {
	if early, has := withAnUnmarkedAllergy(t, clinic.Care{}, run.Index); early && !has {
		t.Error("a chart that names it is served without it")
	}
	if early, has := withAnUnmarkedAllergy(t, clinic.Care{}, 0); !early || !has {
		t.Errorf("from a snapshot, early=%v and has=%v", early, has)
	}
}

// earlierCare goes by the marks alone, as releases up to 0.5.0 did.
type earlierCare struct{ clinic.Care }

func (earlierCare) Essential(string) bool { return false }
func (earlierCare) Edition() int          { return 0 }

func TestAnEarlierReleasesSnapshotHidesNoUnmarkedAllergy(t *testing.T) {
	early, has := withAnUnmarkedAllergy(t, earlierCare{}, 0)
	if early && !has {
		t.Error("the chart is served without it")
	}
}

// withAnUnmarkedAllergy rebuilds a site whose snapshot was made with some care, and whose phones have only some parts of
// the allergy's page. It reports whether the chart is served early, and whether it has the allergy.
func withAnUnmarkedAllergy(t *testing.T, care census.Care, left run.Parts) (early, has bool) {
	s := newSite(t, shortPaged, slices.Repeat([]phone.Config{{}}, 3)...)
	s.cfg.Care = care
	s.cfg.Essential = nil
	s.restart()
	s.connect(s.phones...)
	must(s.phones[0].Write(s.now, event.Write{Entities: []event.Entity{longStay}, Kind: "Allergy", Body: []byte(`{"substance":"latex"}`)}))
	s.syncAll()
	unmarked := s.server.Term()
	s.cfg.Essential = record.EssentialKinds
	s.restart()
	s.connect(s.phones...)
	s.run(2 * time.Second)
	s.workLong()
	s.cfg.Care = clinic.Care{}
	s.replace()
	for _, p := range s.phones {
		for _, it := range p.RunStore().Items() {
			if r := must(p.RunStore().Read(it)); it.Span.Term == unmarked {
				p.RunStore().Remove(it)
				if left != 0 {
					_, _, err := p.RunStore().Add(r.Only(left))
					check(t, err)
				}
			}
		}
	}
	s.connect(s.phones...)
	s.run(10 * time.Second)
	chart := must(s.server.EarlyChart(longStay, nil)())
	if allergies(chart) < longPages {
		t.Errorf("it has %d of the marked allergies", allergies(chart))
	}
	return chart.Early != nil, slices.ContainsFunc(chart.Entries, func(e event.Entry) bool { return e.Kind == "Allergy" && e.Body != nil })
}

func TestAPatientInCareWithNoRecentRecordIsServedFromTheSnapshot(t *testing.T) {
	t.Run("for days", func(t *testing.T) { servesAQuietPatient(t, time.Hour) })
	t.Run("for months", func(t *testing.T) { servesAQuietPatient(t, 20*time.Hour) })
}

func servesAQuietPatient(t *testing.T, eachPage time.Duration) {
	s := newSite(t, shortPaged, slices.Repeat([]phone.Config{{}}, 3)...)
	quiet := event.Entity{Type: "patient", Key: "quiet"}
	must(s.phones[0].Write(s.now, event.Write{Entities: []event.Entity{quiet}, Kind: "allergy", Body: []byte(`{}`)}))
	for range longPages*shortPage - 1 {
		must(s.phones[0].Write(s.now, event.Write{Entities: []event.Entity{longStay}, Kind: "note", Body: []byte(`{}`)}))
		s.run(10 * time.Millisecond)
		s.now.Wall += eachPage.Milliseconds() / shortPage
	}
	s.syncAll()
	s.replace()
	var chart server.Chart
	s.rebuildUntil(func() bool {
		chart = must(s.server.EarlyChart(quiet, nil)())
		return allergies(chart) == 1
	})
	if chart.Early == nil || chart.Early.FromSnapshot != 1 {
		t.Errorf("the allergy waited for its page: %+v", chart.Early)
	}
}

func TestAnOldChartThatIsOpenedTakesNoChartInUseAway(t *testing.T) {
	s := newSite(t, shortPaged, slices.Repeat([]phone.Config{{}}, 3)...)
	s.workLongWith(func() { // the author restarts after each page
		for conn, p := range s.conns {
			if p == s.phones[0] {
				delete(s.conns, conn)
			}
		}
		s.phones[0] = must(phone.Open(s.stores[0], phone.Config{Random: s.random}))
		s.connect(s.phones[0])
	})
	given, withOldPage := false, false
	s.rebuildUntil(func() bool {
		chart := must(s.server.EarlyChart(longStay, nil)())
		if given && (chart.Early == nil && chart.Standing.Unsettled() || allergies(chart) != longPages) {
			t.Fatalf("the chart was given, and then had %d allergies, as %+v", allergies(chart), chart.Early)
		}
		if given = given || chart.Early != nil; given {
			s.server.Hurry(shortStay, true)
		}
		withOldPage = withOldPage || given && chart.Unplaced
		return !chart.Standing.Unsettled()
	})
	if !withOldPage {
		t.Error("no entry was ever held back")
	}
}
