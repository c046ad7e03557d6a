package server_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

func TestAPageThatLackedItsPhotosIsCodedOnceTheyCome(t *testing.T) {
	// The page stays open, so that one phone has all of it but the photos.
	s := newSite(t, server.Config{ClosePageAfter: 1000 * time.Hour}, slices.Repeat([]phone.Config{onRequest}, 12)...)
	for range 8 {
		s.write(20)
		s.run(time.Second)
		s.photograph(1)
	}
	s.write(20)
	s.settle()
	if got := s.rebuildFrom(s.phones[0]); got.Pictures.Missing != 8 {
		t.Fatalf("one phone gives %+v", got)
	}
	s.run(15 * time.Second)
	s.connect(s.phones[1:]...)
	s.run(5 * time.Second)
	s.settle()
	s.expect(server.Whole, 9*20+8)
	s.expectNothingReadable()
}

func TestAPhotoThatIsInNoPageIsStillNamed(t *testing.T) {
	s := sharingSite(t, 8, 0)
	s.writePages(1)
	s.photograph(1) // it is all that its page has
	s.run(time.Second)
	s.closePage()
	s.writePages(1)
	s.settle()
	s.enrol(onRequest)
	s.enrol(onRequest)
	s.settle()
	if x := s.server.Exposure(); x.PhonesNeeded != 2 || len(x.NeverFreshest) > 0 {
		t.Errorf("it says %+v", x.Promise)
	}
	for _, p := range s.phones[8:] { // as if the photo had had no room on them
		for _, it := range slices.Clone(p.Shares().Items()) {
			if it.Block.Layer == share.Large {
				p.Shares().Remove(it.Block)
			}
		}
	}
	s.rebuildFrom(s.phones[8:]...)
	if missing := must(s.server.Snapshot().Missing()); len(missing.Entities) != 1 || len(missing.Unnamed) > 0 {
		t.Errorf("two later phones leave it with %+v", missing)
	}
	if !slices.ContainsFunc(runstore.Open(s.store).Items(), func(it runstore.Item) bool { return it.Parts.Has(run.Apart) }) {
		t.Error("nothing says that the missing body is a large one, so its chart is held back")
	}
}

func TestAPageThatSealingCannotImproveIsLeftAlone(t *testing.T) {
	s := sharingSite(t, 4, 0)
	s.cfg.PageSize = 512
	s.closePage()
	s.write(1)
	s.run(time.Second)
	s.photograph(2*run.MaxApart + 1) // the second 64 are in no part
	s.write(2)
	s.run(time.Second)
	var scrap []event.Entry
	check(t, s.server.Snapshot().History(func(e *event.Entry) error {
		if seq := e.Position.Seq; seq > 2*run.MaxApart && seq <= 2*run.MaxApart+3 {
			scrap = append(scrap, *e)
		}
		return nil
	}))
	signer := run.Signer{Term: s.server.Term(), Secret: s.cfg.Identity.Secret, HoldsApart: true}
	s.closePage()
	_, _, err := runstore.Open(s.store).Add(signer.Seal(scrap, run.Page, 0).Only(run.Whole)) // as an earlier rebuild may have left it
	check(t, err)
	jobs := 0
	s.afterJob = func() {
		if jobs++; jobs > 100 {
			t.Fatal("the page is sealed again and again")
		}
	}
	s.closePage()
}
