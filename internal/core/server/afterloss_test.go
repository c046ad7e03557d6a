package server_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// resume connects some of the first phones, and lets them take the server's checkpoint.
func (s *burntSite) resume(phones int) {
	for range 2 {
		for _, p := range s.phones[:phones] {
			if !p.Status().Online {
				s.connect(p)
			}
		}
		s.run(10 * time.Second)
		s.syncAll()
	}
}

func (s *burntSite) writeOffTheRest() {
	check(s.t, s.server.WriteOffPhone("phone-3", true))
	check(s.t, s.server.WriteOffGap(event.Spans{{Term: s.server.Roster().Vector()[0].Term, From: 1, To: event.MaxSeq}}, true))
}

func (s *burntSite) firstServer() trust.Key {
	key, _ := s.server.Roster().ServerOf(s.server.Roster().Vector()[0].Term)
	return key
}

func TestWhatARebuildLostIsStillSaidAfterEachLaterStep(t *testing.T) {
	const pages = 5
	for name, isLost := range map[string]func(int) bool{"an old page": func(page int) bool { return page == 1 }, "the last": func(page int) bool { return page == pages-1 }} {
		t.Run(name, func(t *testing.T) {
			s := newBurntSite(t, pages*shortPage)
			want := s.lose(isLost)
			s.resume(3)
			first := s.server.Status().Checkpoint
			revoked := false
			for _, step := range []struct {
				name string
				take func()
			}{
				{"the write-offs", s.writeOffTheRest},
				{"a later checkpoint", func() { must(s.server.Submit("k", pressure(70))) }},
				{"a restart", s.restart},
				{"the revocation", func() { check(t, s.server.RevokeServer(s.root, s.firstServer())); revoked = true }},
				{"another restart", s.restart},
			} {
				step.take()
				s.resume(3)
				c := s.server.Status().Checkpoint
				if c == nil || c.Code != first.Code || c.Verdict != checkpoint.Excepted || c.Lacking != shortPage || c.Revoked != revoked {
					t.Fatalf("after %s it says %+v, and at first %+v", step.name, c, first)
				}
				missing := must(s.server.Snapshot().Missing())
				got := map[event.Entity]int{}
				for _, chart := range missing.Entities {
					got[chart.Entity] = chart.Missing
				}
				if !maps.Equal(got, want) || missing.Uncounted != 0 || (missing.Unproved == shortPage) != revoked {
					t.Fatalf("after %s the list has %v, %d uncounted and %d unproved; want %v", step.name, got, missing.Uncounted, missing.Unproved, want)
				}
				// A thief could have signed counts that leave a patient out.
				if spared := must(s.server.Chart(event.Entity{Type: "patient", Key: "P-0"})()); spared.MayLack != revoked {
					t.Fatalf("after %s, a chart with nothing in the lost page may lack: %v", step.name, spared.MayLack)
				}
			}
		})
	}
}

func TestARebuildThatWasProvedStaysSoAfterTheRevocation(t *testing.T) {
	s := newBurntSite(t, 2*shortPage)
	s.resume(4)
	code := s.server.Status().Checkpoint.Code
	check(t, s.server.RevokeServer(s.root, s.firstServer()))
	if c := s.server.Status().Checkpoint; c == nil || !c.Matches || c.Code != code || !c.Revoked {
		t.Errorf("it says %+v", c)
	}
}

func TestTheNextServerSaysWhatItsPredecessorsCheckpointLeavesOut(t *testing.T) {
	s := newBurntSite(t, 3*shortPage)
	s.lose(func(page int) bool { return page == 1 })
	s.resume(3)
	s.writeOffTheRest()
	s.resume(3)
	s.replace()
	s.resume(3)
	if c := s.server.Status().Checkpoint; c == nil || !c.Matches || c.LeftOut != shortPage {
		t.Errorf("it says %+v", c)
	}
}

func TestAServerThatLostItsOwnRecordsDoesNotMatchAfterARestart(t *testing.T) {
	s := newBurntSite(t, 3*shortPage)
	s.resume(4)
	sameKey := s.cfg.Identity
	s.replace()
	s.cfg.Identity = sameKey // as on an old backup of its disk
	s.restart()
	s.lose(func(page int) bool { return page == 1 })
	s.resume(3)
	s.writeOffTheRest()
	for i := range 2 {
		must(s.server.Submit(fmt.Sprint(i), pressure(70)))
		s.resume(3)
		s.restart()
		s.resume(3)
		if c := s.server.Status().Checkpoint; c == nil || c.Verdict != checkpoint.Excepted || c.Lacking != shortPage {
			t.Fatalf("after restart %d it says %+v", i+1, c)
		}
	}
}

func TestThePatientsOfLostPagesKeepTheirRecordsInTheListAfterTheRevocation(t *testing.T) {
	s := &burntSite{site: longMission(t)}
	s.lose(func(page int) bool { return page < 10 })
	s.resume(3)
	check(t, s.server.RevokeServer(s.root, s.firstServer()))
	for range 2 {
		s.resume(3)
		if fullest := (server.Chart{Entries: must(s.server.Snapshot().FullestCharts()(longStay, nil))}); allergies(fullest) != longPages {
			t.Fatalf("the list goes by %d allergies of %d", allergies(fullest), longPages)
		}
		if early := must(s.server.EarlyChart(longStay, nil)()); allergies(early) != longPages {
			t.Fatalf("the chart has %d allergies of %d", allergies(early), longPages)
		}
		s.restart()
	}
}

func TestALaterServerSaysWhoseRecordsARevokedOneLost(t *testing.T) {
	for _, lost := range []int{1, 4} {
		s := newBurntSite(t, 5*shortPage)
		want := s.lose(func(page int) bool { return page == lost })
		s.resume(3)
		s.writeOffTheRest()
		check(t, s.server.RevokeServer(s.root, s.firstServer()))
		for range 2 {
			must(s.server.Submit(fmt.Sprint(s.now.Mono), pressure(70)))
			s.resume(3)
			s.replace()
			s.resume(3)
			missing, got := must(s.server.Snapshot().Missing()), map[event.Entity]int{}
			for _, chart := range missing.Entities {
				got[chart.Entity] = chart.Missing
			}
			if !maps.Equal(got, want) || missing.Uncounted != 0 || missing.Unproved != shortPage {
				t.Fatalf("without page %d the list has %v, %d uncounted and %d unproved; want %v", lost, got, missing.Uncounted, missing.Unproved, want)
			}
			if spared := must(s.server.Chart(event.Entity{Type: "patient", Key: "P-0"})()); !spared.MayLack {
				t.Fatal("a revoked server's counts have cleared a chart")
			}
		}
	}
}

func TestTheRestOfACheckpointIsCheckedAfterAWriteOff(t *testing.T) {
	s := newBurntSite(t, 5*shortPage)
	s.lose(func(page int) bool { return page == 1 })
	s.resume(3)
	s.writeOffTheRest()
	s.resume(3)
	except := strings.Join(s.server.Status().Except, "; ")
	knownbug.Expect(t, "N4254", !strings.Contains(except, "cannot be checked"), "with four pages of five, it says: %s", except)
}
