package server_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

// A scrap is what a phone is left with of a page.
type scrap func(page run.Run) run.Run

func essentialsOf(page run.Run) run.Run { return page.Only(run.Index | run.Essential) }

func wholeOf(page run.Run) run.Run { return page }

func chartsOf(patients ...string) scrap {
	return func(page run.Run) run.Run {
		return must(page.Unfold()).Cut(func(e event.Entity) bool { return slices.Contains(patients, e.Key) }, 0)
	}
}

// scrapSite is eight phones and one page, of which the first few have some scraps and the others nothing.
func scrapSite(t *testing.T, scraps ...scrap) (*site, []*memstore.Store) {
	return scrapSiteOf(t, server.Config{PageSize: 2048}, scraps...) // one entry in five is essential
}

func scrapSiteOf(t *testing.T, cfg server.Config, scraps ...scrap) (*site, []*memstore.Store) {
	s := newSite(t, cfg)
	disks := s.enrolOnDisks(8, onRequest)
	s.write(cfg.PageSize)
	s.run(3 * time.Second)
	s.syncAll()
	s.letAuthorsForget()
	var page run.Run
	for _, p := range s.phones {
		for _, it := range slices.Clone(p.RunStore().Items()) {
			if history.IsPage(it) {
				page = must(p.RunStore().Read(it))
			}
			p.RunStore().Remove(it)
		}
		for _, it := range slices.Clone(p.Shares().Items()) {
			p.Shares().Remove(it.Block)
		}
	}
	for n, cut := range scraps {
		s.phones[n].RunStore().Shrink(runstore.Item{}, cut(page))
	}
	return s, disks
}

// letAuthorsForget has pings tell the phones that syncs have spread their writes. Until then they could bring those back from memory.
func (s *site) letAuthorsForget() { s.run(10 * time.Second) }

// expectCopied lets a site settle, and gives how many events it has.
func (s *site) expectCopied() int {
	s.t.Helper()
	s.run(time.Second)
	s.pass(10 * time.Minute) // some phones are away
	s.run(15 * time.Second)
	events := s.server.Status().Events
	if thin, x := s.server.Thin(), s.server.Exposure(); events <= history.MostStretches || thin.Entries > 0 || x.TwoPhones > 0 {
		s.t.Fatalf("%d events are back, of which %d are short of copies and %d at risk", events, thin.Entries, x.TwoPhones)
	}
	return events
}

// keepersOf is those of some phones that have undertaken to keep anything.
func keepersOf(phones []*phone.Phone) []*phone.Phone {
	return slices.DeleteFunc(slices.Clone(phones), func(p *phone.Phone) bool { return p.Remnants() == 0 })
}

func TestScatteredBodiesGetTheirCopiesBack(t *testing.T) {
	for name, scraps := range map[string][]scrap{
		"essentials": {essentialsOf},
		"a slice":    {chartsOf("P-1", "P-2", "P-3")},
		"both":       {chartsOf("P-1", "P-2"), essentialsOf, chartsOf("P-2", "P-3"), chartsOf("P-4")},
	} {
		t.Run(name, func(t *testing.T) {
			s, disks := scrapSite(t, scraps...)
			s.rebuildFrom(s.phones...)
			recovered := s.expectCopied()
			if keepers := keepersOf(s.phones); len(keepers) != event.SafeCopies || keepers[0].Remnants() != 1 {
				t.Fatalf("%d phones keep them", len(keepers))
			}
			// Each keeper has enough alone, after a restart and with its room taken by other things.
			for n, p := range s.phones {
				if p.Remnants() == 0 {
					continue
				}
				tight := onRequest
				tight.Budget = p.RunStore().Bytes()
				s.phones[n] = must(phone.Open(disks[n], tight))
				if left := s.rebuildFrom(s.phones[n]).Events; left != recovered {
					t.Errorf("phone %d gives %d of %d recovered events", n, left, recovered)
				}
			}
		})
	}
}

func TestScatteredBodiesCountAsThinOnTwoPhones(t *testing.T) {
	s, _ := scrapSite(t, essentialsOf)
	recovered := s.rebuildFrom(s.phones[:2]...).Events
	s.pass(10 * time.Minute)
	s.run(15 * time.Second)
	if thin, x := s.server.Thin(), s.server.Exposure(); thin.Entries != recovered || thin.Warning == "" || x.OnePhone != 0 || x.TwoPhones != recovered {
		t.Errorf("%d events are back, and it says %+v and %+v", recovered, thin, x)
	}
}

func TestRemnantsAreCopiedAgainOnlyWhenACopyIsLost(t *testing.T) {
	s, _ := scrapSite(t, chartsOf("P-1", "P-2"), chartsOf("P-3"))
	s.rebuildFrom(s.phones...)
	s.expectCopied()
	keepers := keepersOf(s.phones)
	s.restart()
	s.connect(s.phones...)
	s.expectCopied()
	s.rebuildFrom(s.phones...)
	if s.expectCopied(); !slices.Equal(keepersOf(s.phones), keepers) {
		t.Fatalf("with every copy there, %d phones keep one", len(keepersOf(s.phones)))
	}
	loser := keepers[0]
	for _, it := range slices.Clone(loser.RunStore().Items()) {
		loser.RunStore().Remove(it)
	}
	s.syncAll()
	recovered := s.expectCopied()
	others := slices.DeleteFunc(slices.Clone(s.phones), func(p *phone.Phone) bool { return slices.Contains(keepers[1:], p) })
	if left := s.rebuildFrom(others...).Events; left != recovered {
		t.Errorf("the new copy gives %d of %d recovered events", left, recovered)
	}
}

func TestRemnantsGrowWithWhatComesLateAndGoWithTheWholePage(t *testing.T) {
	s, _ := scrapSite(t, wholeOf, chartsOf("P-3"), chartsOf("P-1", "P-2"))
	s.rebuildFrom(s.phones[2:]...)
	first := s.expectCopied()
	s.connect(s.phones[1])
	second := s.expectCopied()
	keepers := keepersOf(s.phones)
	if second <= first || len(keepers) != event.SafeCopies || keepers[0].Remnants() != 1 {
		t.Fatalf("%d events became %d, and %d phones keep them", first, second, len(keepers))
	}
	s.connect(s.phones[0])
	for range 3 {
		s.run(5 * time.Second)
		s.syncAll()
	}
	if s.expect(server.Whole, 2048); len(keepersOf(s.phones)) > 0 {
		t.Error("the page is safe, and its remnants are still kept")
	}
}

func TestAKeeperOfRemnantsCanRetire(t *testing.T) {
	for n, cut := range []scrap{essentialsOf, chartsOf("P-1", "P-2", "P-3")} {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			s, _ := scrapSite(t, cut)
			s.rebuildFrom(s.phones...)
			recovered := s.expectCopied()
			check(t, s.server.WriteOffGap(event.Spans{{Term: s.server.Roster().Vector()[0].Term, From: 1, To: event.MaxSeq}}, true))
			leaver := keepersOf(s.phones)[0]
			s.beginRetiring(leaver.Status().Self.Name)
			s.awaitRetired(leaver)
			keepers := keepersOf(s.phones)
			if len(keepers) != event.SafeCopies || s.rebuildFrom(keepers[0]).Events != recovered {
				t.Errorf("%d phones keep them, and the first gives %d of %d", len(keepers), s.server.Status().Events, recovered)
			}
		})
	}
}

func TestScatteredBodiesGetTheirCopiesWithCustodyOff(t *testing.T) {
	for _, pageSize := range []int{256, 2048} { // in fewer than MostStretches, and in more
		s, _ := scrapSiteOf(t, server.Config{PageSize: pageSize, NoCustody: true}, essentialsOf)
		recovered := s.rebuildFrom(s.phones...).Events
		s.run(15 * time.Second)
		if left := s.rebuildFrom(s.phones[1:]...).Events; left != recovered || recovered <= history.FewSpans {
			t.Errorf("the other phones give %d of %d recovered events", left, recovered)
		}
	}
}

func TestThePhonesNeededBringBackTheRemnantsToo(t *testing.T) {
	s, _ := scrapSite(t, essentialsOf)
	s.rebuildFrom(s.phones...)
	s.expectCopied()
	check(t, s.server.WriteOffGap(event.Spans{{Term: s.server.Roster().Vector()[0].Term, From: 1, To: event.MaxSeq}}, true))
	s.syncAll()
	if x, without := s.server.Exposure(), len(s.phones)-len(keepersOf(s.phones)); x.PhonesNeeded != without+1 {
		t.Errorf("%d phones have none of them, and it promises %+v", without, x.Promise)
	}
}

func TestScatteredBodiesGetTheRoomThatAFullSiteKeepsForRepairs(t *testing.T) {
	var free int64
	s, _ := scrapSite(t, essentialsOf)
	s.alter = func(m wire.Message) {
		switch m := m.(type) {
		case *wire.Report:
			m.Free = min(m.Free, free)
		case *wire.Ack:
			if m.Free != nil {
				m.Free = new(min(*m.Free, free))
			}
		}
	}
	s.rebuildFrom(s.phones...)
	s.syncAll()    // by which the server learns each phone's room
	free = 500_000 // about a hundredth of that
	s.syncAll()
	s.expectCopied()
}
