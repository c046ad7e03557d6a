package server_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/safety/replication"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	sparsePage = 64
	gleanings  = sparsePage / 2
)

// A sparseLoss is that of the second page, of which the snapshot had every second entry.
type sparseLoss struct {
	phones               int
	noCustody, indexLeft bool
}

var sparseLosses = map[string]sparseLoss{
	"no custody":        {phones: 3, noCustody: true},
	"shares":            {phones: 8},
	"the index is left": {phones: 8, indexLeft: true},
}

// writtenOff is a site that has lost that page, and has written it off.
func (l sparseLoss) writtenOff(t *testing.T) (*site, event.Span) {
	s := newSite(t, server.Config{PageSize: sparsePage, Care: clinic.Care{}, NoCustody: l.noCustody}, make([]phone.Config, l.phones)...)
	lost := event.Span{Term: s.server.Term(), From: sparsePage + 1, To: 2 * sparsePage}
	for n := range longPages * sparsePage {
		w := event.Write{Entities: []event.Entity{longStay}, Kind: "note", Body: fmt.Appendf(nil, `{"text":"%d"}`, n)}
		if n/sparsePage == 1 && n%2 == 0 {
			w.Kind = "allergy"
		}
		must(s.phones[0].Write(s.now, w))
		if (n+1)%sparsePage == 0 {
			s.run(100 * time.Millisecond)
			s.now.Wall += time.Hour.Milliseconds()
		}
	}
	s.syncAll()
	s.replace()
	for _, p := range s.phones {
		l.takeFrom(p, lost)
	}
	s.connect(s.phones...)
	s.run(10 * time.Second)
	s.pass(time.Hour)
	check(t, s.server.WriteOffGap(event.Spans{lost}, true))
	s.syncAll()
	s.syncAll()
	s.expect(server.Whole, longPages*sparsePage-gleanings)
	if n := allergies(must(s.server.EarlyChart(longStay, nil)())); n != gleanings {
		t.Fatalf("the chart has %d allergies", n)
	}
	return s, lost
}

func (l sparseLoss) takeFrom(p *phone.Phone, lost event.Span) {
	for _, it := range p.RunStore().Items() {
		if !lost.Covers(it.Span) {
			continue
		}
		if l.indexLeft {
			p.RunStore().Shrink(it, must(p.RunStore().Read(it)).Only(run.Index))
		} else {
			p.RunStore().Remove(it)
		}
	}
	for _, it := range slices.Clone(p.Shares().Items()) {
		if lost.Covers(it.Block.Span) {
			p.Shares().Remove(it.Block)
		}
	}
}

func eachSparseLoss(t *testing.T, test func(t *testing.T, s *site, lost event.Span)) {
	for name, l := range sparseLosses {
		t.Run(name, func(t *testing.T) {
			s, lost := l.writtenOff(t)
			test(t, s, lost)
		})
	}
}

// gleanersOf is the phones that have any body of a lost page.
func (s *site) gleanersOf(lost event.Span) []*phone.Phone {
	return slices.DeleteFunc(slices.Clone(s.phones), func(p *phone.Phone) bool { return !p.RunStore().Holdings().Whole.Overlaps(lost) })
}

func (s *site) heldWithin(lost event.Span) (n int) {
	for _, page := range s.server.Snapshot().Pages() {
		n += page.Held.Within(lost).Len()
	}
	return n
}

func (s *site) expectNoPagesOf(lost event.Span) {
	s.t.Helper()
	keepers := s.gleanersOf(lost)
	for _, p := range s.phones {
		runs, most := p.RunStore().InPage(lost), 1 // what is left of the page
		if slices.Contains(keepers, p) {
			most += gleanings
		}
		if len(runs) > most {
			s.t.Errorf("%s has %d runs of the page", p.Status().Self.Name, len(runs))
		}
		if slices.ContainsFunc(runs, func(it runstore.Item) bool { return it.Parts.Has(run.Whole | run.Paged) }) {
			s.t.Errorf("%s has them as pages", p.Status().Self.Name)
		}
	}
	if n := len(keepers); n > event.SafeCopies {
		s.t.Errorf("%d phones have them", n)
	}
}

func TestManyGleaningsDoNotBecomeManyPages(t *testing.T) {
	eachSparseLoss(t, func(t *testing.T, s *site, lost event.Span) {
		s.expectNoPagesOf(lost)
		archived := s.archive()
		if n := archived.Within(lost).Len(); n != gleanings {
			t.Errorf("%d of them are archived", n)
		}
		s.closeMission(archived)
		s.expectErased(s.phones...)
	})
}

func TestManyGleaningsGetTheirCopies(t *testing.T) {
	eachSparseLoss(t, func(t *testing.T, s *site, lost event.Span) {
		if short := s.server.Unsafe(s.archive().Within(lost)); len(short) > 0 {
			t.Fatalf("%d are short of copies", short.Len())
		}
		if thin, x := s.server.Thin(), s.server.Exposure(); thin.Entries > 0 || x.TwoPhones > 0 {
			t.Errorf("%d are thin, and %d at risk", thin.Entries, x.TwoPhones)
		}
		s.cfg.Care = nil // it takes no snapshot, as if the patient had left them all
		for _, p := range s.gleanersOf(lost) {
			s.rebuildFrom(p)
			if n := s.heldWithin(lost); n != gleanings {
				t.Errorf("%s gives %d of them", p.Status().Self.Name, n)
			}
		}
	})
}

func TestAKeeperOfGleaningsCanRetire(t *testing.T) {
	s, lost := sparseLosses["shares"].writtenOff(t)
	leaver := s.gleanersOf(lost)[0]
	s.beginRetiring(leaver.Status().Self.Name)
	s.awaitRetired(leaver)
	if n := len(s.gleanersOf(lost)); n != event.SafeCopies {
		t.Errorf("%d phones keep them", n)
	}
}

func TestThePhonesNeededBringBackTheGleaningsToo(t *testing.T) {
	s, lost := sparseLosses["shares"].writtenOff(t)
	x := s.server.Exposure()
	if without := len(s.phones) - len(s.gleanersOf(lost)); x.PhonesNeeded != without+1 || x.PhonesNeededForEssentials != without+1 {
		t.Errorf("%d phones have none of them, and it promises %+v", without, x.Promise)
	}
}

func TestAPhoneWithALongReportIsSentNoGleanings(t *testing.T) {
	s, lost := sparseLosses["shares"].writtenOff(t)
	keepers := s.gleanersOf(lost)
	var duty event.Spans
	for n := range uint32(replication.MostDuties) {
		duty = duty.Extend(event.Position{Term: lost.Term, Seq: 1<<20 + 2*n}.Span())
	}
	for _, p := range s.phones {
		if !slices.Contains(keepers, p) {
			p.Receive(s.now, wire.Encode(&wire.Plan{Keep: duty}))
		}
	}
	s.syncAll()
	s.beginRetiring(keepers[0].Status().Self.Name)
	s.run(15 * time.Second)
	if thin := s.server.Thin(); len(s.gleanersOf(lost)) != len(keepers) || thin.Warning == "" {
		t.Errorf("%d phones have them, and it says %+v", len(s.gleanersOf(lost)), thin)
	}
}

func TestARehearsalPlansAPageOfGleaningsAsOne(t *testing.T) {
	s, _ := sparseLosses["shares"].writtenOff(t)
	saved, _ := s.server.Saved()
	s.cfg.Rehearsal = server.NewRehearsal(saved, func() bool { return false })
	planned := s.rebuildFrom(s.phones...).Positions
	if got := s.server.Rehearsed(); !slices.Equal(got.Held, saved) || got.Working || planned != saved.Len()+gleanings-1 {
		t.Errorf("of %d saved entries %d came back, among %d positions", saved.Len(), got.Held.Len(), planned)
	}
}

func TestGleaningsDoNotBecomePagesWhenTheWriteOffIsUndone(t *testing.T) {
	s, lost := sparseLosses["shares"].writtenOff(t)
	check(t, s.server.WriteOffGap(event.Spans{lost}, false))
	s.run(time.Second)
	s.restart()
	s.connect(s.phones...)
	s.run(10 * time.Second)
	s.syncAll()
	s.expectNoPagesOf(lost)
}

func TestGleaningsOutliveTheRevocationOfTheServerThatSealedThem(t *testing.T) {
	s, lost := sparseLosses["shares"].writtenOff(t)
	s.cfg.Care = nil
	s.replaceAndRevoke(s.phones)
	s.run(15 * time.Second)
	if n, x := s.heldWithin(lost), s.server.Exposure(); n != gleanings || x.TwoPhones > 0 {
		t.Errorf("%d are back, and %d at risk", n, x.TwoPhones)
	}
}
