package server_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// A burntSite has had its server replaced by a blank one, to which no phone has connected.
type burntSite struct {
	*site
	written [][]event.Entity // each entry's, by position
}

// newBurntSite has one patient in every page, one for each page, and a unit that shares some entries with those.
func newBurntSite(t *testing.T, entries int) *burntSite {
	cfg := server.Config{PageSize: shortPage, Care: clinic.Care{}, NoCustody: true}
	s := &burntSite{site: newSite(t, cfg, slices.Repeat([]phone.Config{{}}, 4)...)}
	for i := range entries {
		entities := []event.Entity{{Type: "patient", Key: fmt.Sprint("P-", i/shortPage)}}
		if i%3 == 0 {
			entities = []event.Entity{longStay}
		} else if i%5 == 0 {
			entities = append(entities, event.Entity{Type: "unit", Key: "B-1"})
		}
		must(s.phones[0].Write(s.now, event.Write{Entities: entities, Kind: "note", Body: []byte(`{}`)}))
		s.written = append(s.written, entities)
	}
	s.run(time.Second)
	s.syncAll() // that makes the entries safe
	s.run(time.Minute)
	s.syncAll()
	s.replace()
	return s
}

// lose takes some pages from all phones but the last, and gives what each chart then lacks.
func (s *burntSite) lose(isLost func(page int) bool) map[event.Entity]int {
	for _, p := range s.phones[:3] {
		for _, it := range p.RunStore().Items() {
			if isLost(int(it.Span.From-1) / shortPage) {
				p.RunStore().Remove(it)
			}
		}
	}
	lacks := map[event.Entity]int{}
	for i, entities := range s.written {
		for _, entity := range entities {
			if isLost(i / shortPage) {
				lacks[entity]++
			}
		}
	}
	return lacks
}

func (s *burntSite) expectLacks(want map[event.Entity]int) server.Missing {
	s.t.Helper()
	missing := must(s.server.Snapshot().Missing())
	got := map[event.Entity]int{}
	for _, chart := range missing.Entities {
		got[chart.Entity] = chart.Missing
	}
	if !maps.Equal(got, want) || missing.Uncounted != 0 {
		s.t.Fatalf("the list has %v and %d uncounted, want %v", got, missing.Uncounted, want)
	}
	for _, entities := range s.written {
		standing := must(s.server.Chart(entities[0])()).Standing
		if standing.Missing != want[entities[0]] || standing.Unsettled() != (standing.Missing > 0) {
			s.t.Fatalf("the chart of %v is %s with %d missing, and lacks %d", entities[0], standing.State, standing.Missing, want[entities[0]])
		}
	}
	return missing
}

func TestWithAnyPagesAbsentEachChartSaysWhatItLacks(t *testing.T) {
	const pages = 5
	for lost := 1; lost < 1<<pages; lost++ {
		s := newBurntSite(t, pages*shortPage)
		want := s.lose(func(page int) bool { return lost&(1<<page) != 0 })
		s.afterJob = func() {
			if s.server.Status().State == server.Gaps {
				s.expectLacks(want) // from the first moment
			}
		}
		s.connect(s.phones[:3]...)
		s.run(10 * time.Second)
		s.expectLacks(want)
		if st := s.server.Status(); st.State != server.Gaps || st.Checkpoint.Verdict != checkpoint.Incomplete || st.Checkpoint.Lacking != st.Missing {
			t.Fatalf("without pages %05b it is %s, and says %+v", lost, st.State, st.Checkpoint)
		}
	}
}

func TestThePhoneThatHeldTheAbsentPagesIsNamedFromBeforeTheFire(t *testing.T) {
	s := newBurntSite(t, 40*shortPage+3)
	want := s.lose(func(page int) bool { return page%7 == 2 })
	s.connect(s.phones[:3]...)
	s.run(10 * time.Second)
	find := s.expectLacks(want).Find
	if len(find) != 1 || find[0].Completes != len(want) || find[0].LastContact.IsZero() {
		t.Errorf("the last phone completes %d charts; the leads are %+v", len(want), find)
	}
	s.connect(s.phones[3])
	s.run(10 * time.Second)
	s.expectLacks(nil)
	if st := s.server.Status(); st.State != server.Whole || !st.Checkpoint.Matches || st.Checkpoint.Vouched != 4 {
		t.Errorf("with that phone it is %s, and says %+v", st.State, st.Checkpoint)
	}
}

func TestARebuildThatFindsEveryPageFetchesOneCheckpointAndNoCounts(t *testing.T) {
	s := newBurntSite(t, 5*shortPage+3)
	checkpoints := 0
	s.passes = func(m wire.Message) bool {
		if ask, ok := m.(*wire.AskDirectory); ok {
			checkpoints += len(ask.Wanted.Checkpoints)
			if len(ask.Wanted.Counts) > 0 {
				t.Errorf("it asks for the counts of %v", ask.Wanted.Counts)
			}
		}
		return true
	}
	s.connect(s.phones...)
	s.run(10 * time.Second)
	if st := s.server.Status(); checkpoints != 1 || !st.Checkpoint.Matches || st.Checkpoint.Events != len(s.written) {
		t.Errorf("it fetched %d checkpoints, and says %+v", checkpoints, st.Checkpoint)
	}
}

func TestAPatientWhoseOldPagesAreAbsentIsListedWithTheSnapshotsRecords(t *testing.T) {
	s := &burntSite{site: longMission(t)}
	s.lose(func(page int) bool { return page < 10 })
	s.connect(s.phones...)
	s.run(10 * time.Second)
	snapshot := s.server.Snapshot()
	here := server.Chart{Entries: must(snapshot.Charts()(longStay, nil))}
	fullest := server.Chart{Entries: must(snapshot.FullestCharts()(longStay, nil))}
	if allergies(here) != longPages-10 || allergies(fullest) != longPages {
		t.Errorf("it has %d allergies, and %d with the snapshot", allergies(here), allergies(fullest))
	}
}
