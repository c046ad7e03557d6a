package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/rebuild/rollcall"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// quietSinceALostPage is a site whose fourth phone has made one write, which is in a page that has been written off.
// It gives that phone, which has just been destroyed, and the id of its next write.
func quietSinceALostPage(t *testing.T) (*site, *phone.Phone, event.ID) {
	s := newSite(t, shortPaged, make([]phone.Config, 4)...)
	quiet, pages := s.phones[3], 0
	var next event.ID
	s.workLongWith(func() {
		if pages++; pages == 1 {
			next = must(quiet.Write(s.now, event.Write{Entities: []event.Entity{longStay}, Kind: "note", Body: []byte(`{}`)}))
			s.run(time.Second)
		}
	})
	for _, p := range s.phones {
		for _, it := range p.RunStore().Items() {
			if it.Span.Page().From == shortPage+1 {
				p.RunStore().Remove(it)
			}
		}
	}
	s.connect(s.phones...)
	s.run(10 * time.Second)
	s.pass(time.Hour)
	check(t, s.server.WriteOffGap(s.server.EveryPosition(), true))
	s.syncAll()
	s.phones = s.phones[:3]
	s.replaceFor(s.phones...)
	s.run(10 * time.Second)
	next.Counter++
	return s, quiet, next
}

func TestAWriteThatDiesWithItsPhoneIsAGapThoughAnOldPageIsLost(t *testing.T) {
	for _, shownBy := range []string{"a later write", "an edge"} {
		t.Run(shownBy, func(t *testing.T) {
			s, quiet, died := quietSinceALostPage(t)
			before := s.server.Status().Missing
			s.showUnsent(quiet, died, shownBy == "an edge")
			check(t, s.server.WriteOffPhone("phone-3", true))
			s.pass(time.Hour)
			if st := s.server.Status(); st.State != server.Gaps || st.Missing != before+1 {
				t.Errorf("the site is %s, with %d missing, where %d were before", st.State, st.Missing, before)
			}
		})
	}
}

// showUnsent has a record arrive that names a write, or else that follows it on its phone.
func (s *site) showUnsent(author *phone.Phone, id event.ID, named bool) {
	w := event.Write{Entities: []event.Entity{inpatient}, Kind: "note", Body: []byte(`{}`)}
	if named {
		w.Basis.Unstamped = []event.ID{id}
		must(s.phones[0].Write(s.now, w))
	} else {
		id.Counter++
		later := event.Event{ID: id, Time: s.now.Wall, Kind: w.Kind, Entities: w.Entities, Body: w.Body}
		check(s.t, s.server.ReceiveWrites(author.Key(), []event.Event{later}, &server.ReceivedWrites{}))
	}
	s.run(time.Second)
}

func TestARebuildMarksAChartForAHoleThatIsOlderThanThePagesToCome(t *testing.T) {
	for _, shownBy := range []string{"a later write", "an edge"} {
		t.Run(shownBy, func(t *testing.T) {
			s := newSite(t, server.Config{}, make([]phone.Config, 4)...)
			gone := s.phones[3]
			died := must(gone.Write(s.now, event.Write{Entities: []event.Entity{inpatient}, Kind: "note", Body: []byte(`{}`)}))
			died.Counter++
			s.syncAll()
			s.phones = s.phones[:3]
			s.replaceFor(s.phones...)
			s.run(5 * time.Second)
			s.showUnsent(gone, died, shownBy == "an edge")
			s.run(25 * time.Second)
			s.replaceFor(s.phones...)
			s.writeScans(32)
			s.run(5 * time.Second)
			s.syncAll()

			slow := s.server.Term()
			s.passes = func(m wire.Message) bool {
				ask, asking := m.(*wire.Ask)
				return !asking || len(ask.Spans.OfTerm(slow)) == 0
			}
			s.replaceFor(s.phones...)
			s.run(rollcall.StragglerGrace + 2*time.Second)
			s.expect(server.Rebuilding, 2)
			if chart := must(s.server.Chart(inpatient)()); !chart.Unsent {
				t.Error("the chart is not marked")
			}
		})
	}
}

func TestAHoleLeavesTheRosterOnceItIsFilled(t *testing.T) {
	s, quiet, late := quietSinceALostPage(t)
	s.showUnsent(quiet, late, false)
	s.run(25 * time.Second)
	if holes := s.phones[0].Roster().Holes(); len(holes) != 1 {
		t.Fatalf("a phone's roster has the holes %v", holes)
	}
	late.Counter--
	s.showUnsent(quiet, late, false)
	if chart := must(s.server.Chart(inpatient)()); chart.Unsent {
		t.Error("the chart is still marked")
	}
	s.run(15 * time.Second)
	if holes := s.phones[0].Roster().Holes(); len(holes) > 0 {
		t.Errorf("it still has %v", holes)
	}
}
