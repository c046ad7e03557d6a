package server_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// readTries is how often store.Insist asks before it gives up.
const readTries = 3

var onRequest = phone.Config{SyncPeriod: 1000 * time.Hour}

// failingAt fails one read, in each of its tries: the one with a number, among those of the keys that pass a test.
func failingAt(number int, among func(key string) bool) func(string) bool {
	fail := failingTimes(readTries)
	return func(key string) bool {
		if !among(key) {
			return false
		}
		number--
		return number <= 0 && fail(key)
	}
}

// settle syncs until all is in shares that can be, and the plain copies of that are forgotten.
func (s *site) settle() {
	for range 4 {
		s.syncAll()
	}
	s.pass(25 * time.Hour)
	s.syncAll()
	s.expectAllSafe()
}

func (s *site) closePage() {
	s.restart()
	s.connect(s.phones...)
	s.run(4 * time.Second)
}

// receiveShares takes in a phone's shares as its file brings them.
func (s *site) receiveShares(p *phone.Phone) {
	must(s.server.ReceiveRoster(p.Key(), p.Roster().Beyond(nil)))
	for _, it := range p.Shares().Items() {
		must(s.server.ReceiveShare(roster.IDOf(p.Key()), must(p.Shares().Read(it))))
		s.run(40 * time.Millisecond)
	}
	s.server.ParkSymbols()
}

func TestADecodedPageOutlivesAnyOneFailedRead(t *testing.T) {
	s := sharingSite(t, 6, 0)
	s.writePages(1)
	s.settle()
	for number := 1; number <= 6; number++ {
		s.replace()
		s.store.FailReads(failingAt(number, runstore.IsKey))
		s.connect(s.phones[:2]...)
		s.run(2 * time.Second)
		if len(s.conns) == 0 { // the server has started afresh from its store
			s.connect(s.phones[:2]...)
		}
		s.run(3 * time.Second)
		if got := s.server.Status().Events; got != sharesPage {
			t.Errorf("with read %d failed, %d events are back", number, got)
		}
	}
}

func TestTheSharesOfAFileOutliveFailedReads(t *testing.T) {
	s := sharingSite(t, 6, 0)
	s.writePages(1)
	s.settle()
	s.replace()
	s.receiveShares(s.phones[0])
	s.store.FailReads(func(key string) bool { return strings.HasPrefix(key, "sy") })
	s.receiveShares(s.phones[1])
	s.run(3 * time.Second)
	s.store.FailReads(nil)
	s.run(3 * time.Second)
	if got := s.server.Status().Events; got != sharesPage {
		t.Fatalf("%d events are back", got)
	}
}

func TestAShareThatAnAnswerLeftOutIsAskedForAgain(t *testing.T) {
	s := newSite(t, server.Config{})
	disks := s.enrolOnDisks(5, onRequest)
	s.photograph(3)
	s.settle()
	disks[0].FailReads(failingAt(2, share.IsKey))
	if got := s.rebuildFrom(s.phones[:2]...); got.Events != 3 {
		t.Fatalf("%d of 3 photos are back", got.Events)
	}
}

func TestFilesBringBackEveryPhotoInTheirShares(t *testing.T) {
	s := sharingSite(t, 5, 0)
	s.photograph(6)
	s.settle()
	s.replace()
	s.receiveShares(s.phones[0])
	s.receiveShares(s.phones[1])
	s.run(time.Second)
	if got := s.server.Status().Events; got != 6 {
		t.Fatalf("%d of 6 photos are back", got)
	}
}

func TestThePhonesThatAFilesSharesWaitForAreCounted(t *testing.T) {
	s := sharingSite(t, 5, 0)
	s.photograph(6)
	s.settle()
	s.replace()
	s.receiveShares(s.phones[0])
	s.run(3 * time.Second)
	if got := s.server.Status(); got.Missing != 6 || got.WaitingForPhones != 1 {
		t.Fatalf("%d are missing, and wait for %d phones", got.Missing, got.WaitingForPhones)
	}
}

func TestThePhonesThatPhotosWaitForAreCounted(t *testing.T) {
	s := sharingSite(t, 40, 0)
	s.write(3)
	s.photograph(2)
	s.settle()
	if got := s.rebuildFrom(s.phones[:2]...); got.Pictures.Missing != 2 || got.WaitingForPhones == 0 {
		t.Fatalf("%d are missing, and wait for %d phones", got.Missing, got.WaitingForPhones)
	}
}

// writeInParts fills the first part of a page with as many photos as it can leave out, and some notes after each.
func (s *site) writeInParts() {
	for range run.MaxApart {
		s.photograph(1)
		s.write(2)
		s.run(time.Second)
	}
	s.photograph(1)
}

func TestAPlainPartComesAfterACodedOne(t *testing.T) {
	s := newSite(t, server.Config{PageSize: 512}, slices.Repeat([]phone.Config{onRequest}, 8)...)
	for size := 0; size < run.MaxBodies/2; {
		body := fmt.Appendf(nil, `{"n":%d,"text":"%030000d"}`, s.random.Uint64(), 0)
		must(s.phones[0].Write(s.now, event.Write{Entities: []event.Entity{inpatient}, Kind: "note", Body: body}))
		size += len(body)
	}
	s.run(5 * time.Second)
	s.write(3)
	s.run(time.Second)
	s.closePage()
	s.settle()
	want := s.server.Status().Events
	s.replace()
	s.afterJob = func() {
		if got := s.server.Status(); got.State == server.Gaps {
			t.Fatalf("it says gaps with %d missing", got.Missing)
		}
	}
	s.connect(s.phones...)
	s.run(10 * time.Second)
	s.expect(server.Whole, want)
}

func TestSharesCountThoughAScrapLiesAcrossTwoParts(t *testing.T) {
	s := newSite(t, server.Config{PageSize: 512}, slices.Repeat([]phone.Config{onRequest}, 7)...)
	s.write(100)
	s.writeInParts()
	s.write(200)
	s.run(time.Second)
	line := uint32(100 + 3*run.MaxApart)
	var scrap []event.Entry
	check(t, s.server.Snapshot().History(func(e *event.Entry) error {
		if seq := e.Position.Seq; seq >= line-1 && seq <= line+3 {
			scrap = append(scrap, *e)
		}
		return nil
	}))
	slices.SortFunc(scrap, func(a, b event.Entry) int { return a.Position.Compare(b.Position) })
	loose := run.Signer{Term: s.server.Term(), Secret: s.cfg.Identity.Secret, HoldsApart: true}.SealAll(scrap, run.Whole, 0)
	s.closePage()
	s.settle()

	s.replace()
	for _, r := range loose {
		_, _, err := s.phones[0].RunStore().Add(r)
		check(t, err)
	}
	s.connect(s.phones[0])
	s.run(15 * time.Second)
	if !slices.ContainsFunc(runstore.Open(s.store).Items(), func(it runstore.Item) bool { return it.Parts.Has(run.Paged) }) {
		t.Fatal("the scrap has not been sealed as a page")
	}
	s.connect(s.phones[1:]...)
	s.run(10 * time.Second)
	s.syncAll()
	s.syncAll()
	if x := s.server.Exposure(); x.PhonesNeeded != 2 || x.TwoPhones != 0 {
		t.Fatalf("%+v", x)
	}
}
