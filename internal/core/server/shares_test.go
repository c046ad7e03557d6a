package server_test

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	sharesPage = 32
	sharesBody = 400 // so a page is about 14 KB
)

func sharingSite(t *testing.T, phones int, budget int64) *site {
	return newSite(t, server.Config{PageSize: sharesPage}, slices.Repeat([]phone.Config{{Budget: budget, SyncPeriod: 1000 * time.Hour}}, phones)...)
}

// writePages has the connected phones fill some pages with bodies that do not compress, and sync after every few.
func (s *site) writePages(n int) {
	for page := range n {
		var here []*phone.Phone
		for _, p := range s.phones {
			if p.Status().Online {
				here = append(here, p)
			}
		}
		for i := range sharesPage {
			noise := make([]byte, sharesBody)
			must(s.random.Read(noise))
			w := event.Write{Entities: []event.Entity{{Type: "patient", Key: fmt.Sprint("P-", i%10)}}, Kind: "note"}
			w.Body = fmt.Appendf(nil, `{"text":%q}`, base64.StdEncoding.EncodeToString(noise))
			if i%8 == 0 {
				w.Kind = "allergy"
			}
			must(here[i/8%len(here)].Write(s.now, w))
		}
		s.run(260 * time.Millisecond)
		if page%4 == 3 {
			s.syncAll()
		}
	}
	s.syncAll()
	s.syncAll()
}

// pass lets a long time go by, in which the connected phones stay in touch.
func (s *site) pass(d time.Duration) {
	s.now.Wall += d.Milliseconds()
	s.now.Mono += d
	here := slices.DeleteFunc(slices.Clone(s.phones), func(p *phone.Phone) bool { return !p.Status().Online })
	for _, p := range here {
		s.unplug(p)
	}
	s.connect(here...)
	s.run(2 * time.Second)
	s.syncAll()
}

// rebuildFrom starts a blank server that only some phones reach.
func (s *site) rebuildFrom(phones ...*phone.Phone) server.Status {
	s.replace()
	s.connect(phones...)
	s.run(4 * time.Second)
	return s.server.Status()
}

func (s *site) expectNothingReadable() {
	s.t.Helper()
	for n, p := range s.phones {
		if held := p.RunStore().Holdings(); len(held.Index) > 0 && p.Status().Online {
			s.t.Fatalf("phone %d can still read %+v", n, held)
		}
	}
}

func TestABlankServerRebuildsFromSymbolsAlone(t *testing.T) {
	for _, c := range []struct {
		phones, pages, needed int
		budget                int64
	}{{6, 8, 2, 0}, {12, 8, 2, 0}, {40, 8, 5, 0}, {40, 40, 17, 130_000}} {
		t.Run(fmt.Sprint(c.phones, " phones, ", c.pages, " pages"), func(t *testing.T) {
			s := sharingSite(t, c.phones, c.budget)
			s.writePages(c.pages)
			s.pass(25 * time.Hour)
			s.expectAllSafe()
			s.expectNothingReadable()
			want, x := s.server.Status(), s.server.Exposure()
			if x.PhonesNeeded < 2 || x.PhonesNeeded > c.needed || x.PhonesCounted != c.phones || x.TwoPhones != 0 || !x.PromisedUntil.IsZero() {
				t.Fatalf("got %+v", x)
			}
			for seed := range uint64(3) {
				drawn := slices.Clone(s.phones)
				rand.New(rand.NewPCG(seed, 0)).Shuffle(len(drawn), func(i, j int) { drawn[i], drawn[j] = drawn[j], drawn[i] })
				if got := s.rebuildFrom(drawn[:x.PhonesNeeded]...); got.Fingerprint != want.Fingerprint || got.WaitingForPhones != 0 {
					t.Fatalf("draw %d returned %d of %d events", seed, got.Events, want.Events)
				}
			}
		})
	}
}

func TestARebuildSaysHowManyMorePhonesItNeeds(t *testing.T) {
	s := sharingSite(t, 40, 0)
	s.writePages(4)
	s.pass(25 * time.Hour)
	if st := s.rebuildFrom(s.phones[:2]...); st.Events != 0 || st.WaitingForPhones != 3 {
		t.Fatalf("with two phones, %d events, and waiting for %d", st.Events, st.WaitingForPhones)
	}
	s.connect(s.phones[2:5]...)
	s.run(2 * time.Second)
	if st := s.server.Status(); st.Events != 4*sharesPage || st.WaitingForPhones != 0 {
		t.Fatalf("with five phones, %d events, and waiting for %d", st.Events, st.WaitingForPhones)
	}
}

// sharesSent counts the shares that cross while something happens.
func (s *site) sharesSent(during func()) (shares int) {
	downloads := map[uint32]*wire.Assembly{}
	s.passes = func(m wire.Message) bool {
		if chunk, ok := m.(*wire.Chunk); ok {
			if chunk.From == 0 || downloads[chunk.Transfer] == nil {
				downloads[chunk.Transfer] = &wire.Assembly{}
			}
			m, _ = downloads[chunk.Transfer].Add(chunk)
		}
		if sent, ok := m.(*wire.Shares); ok {
			shares += len(sent.Shares)
		}
		return true
	}
	during()
	s.passes = nil
	return shares
}

func TestANewServerSendsNoShareThatAPhoneHas(t *testing.T) {
	s := sharingSite(t, 40, 130_000)
	s.writePages(24)
	s.pass(25 * time.Hour)
	for _, start := range []func(){s.replace, s.restart} {
		sent := s.sharesSent(func() {
			start()
			s.connect(s.phones[:14]...)
			s.run(4 * time.Second)
			s.syncAll()
			s.connect(s.phones[14:]...)
			s.syncAll()
			s.syncAll()
		})
		if x := s.server.Exposure(); sent > 0 || x.PhonesCounted != 40 || s.server.Thin().Entries > 0 {
			t.Fatalf("%d shares were sent, and then %+v", sent, x)
		}
	}
	if sent := s.sharesSent(func() { s.writePages(1) }); sent != 2*40 {
		t.Fatalf("%d shares of a new page", sent)
	}
}

func TestTheFractionFallsAndTheReportStaysShort(t *testing.T) {
	const budget = 130_000
	s := sharingSite(t, 40, budget)
	last := share.Half
	for range 4 {
		s.writePages(12)
		p := s.phones[7]
		held := p.Shares().Holdings()
		newest := held.Count(event.Spans{held.Spans()[0].Last().Span()}, share.Rest)
		if newest > last || len(held) > 4 || p.Status().Bytes > budget {
			t.Fatalf("after %d symbols of a page, %+v in %d bytes", last, held, p.Status().Bytes)
		}
		last = newest
	}
	if s.expectAllSafe(); last > 20 {
		t.Fatalf("the last page has %d symbols on a phone", last)
	}
}

func TestPlainCopiesStayUntilTheSharesAreTwiceWhatDecodes(t *testing.T) {
	s := sharingSite(t, 40, 0)
	for _, p := range s.phones[10:] { // ten fifths are twice, with no phone to spare
		s.unplug(p)
	}
	s.writePages(4)
	s.pass(25 * time.Hour)
	if got := s.server.Exposure().Ages[0].MinCopies; got < 3+2 {
		t.Fatalf("as good as %d copies", got)
	}
	s.connect(s.phones[10])
	s.syncAll()
	s.syncAll()
	s.expectNothingReadable()

	// One phone that goes sets off no repair, and a second does.
	for n, want := range []int{0, 3} {
		s.retire(n)
		s.run(3 * time.Second)
		copies := 0
		for _, p := range s.phones[2:] {
			copies += p.RunStore().Holdings().Whole.Len()
		}
		if copies != want*4*sharesPage {
			t.Fatalf("with %d phones gone, %d plain copies of entries", n+1, copies)
		}
	}
}

func TestSharesOutliveTheWholeStaff(t *testing.T) {
	const staff = 12
	s := sharingSite(t, staff, 300_000)
	for n := range staff {
		s.writePages(2)
		s.unplug(s.phones[n]) // and nobody tells the server
		s.enrol(phone.Config{Budget: 300_000, SyncPeriod: 1000 * time.Hour})
		s.run(time.Second)
		s.pass(13 * time.Hour)
	}
	s.pass(25 * time.Hour)
	want, x := s.server.Status(), s.server.Exposure()
	if x.PhonesCounted != staff || x.PhonesNeeded > 3 {
		t.Fatalf("got %+v", x)
	}
	if got := s.rebuildFrom(s.phones[2*staff-x.PhonesNeeded:]...); got.Fingerprint != want.Fingerprint {
		t.Fatalf("%d of %d events came back", got.Events, want.Events)
	}
}

func TestACutBudgetThinsEveryPageAlike(t *testing.T) {
	s := sharingSite(t, 12, 0)
	s.writePages(8)
	p := s.phones[0]
	s.unplug(p)
	before := p.Shares().Bytes()
	p.SetBudget(before + 1)
	if p.Drain(s.now); p.Shares().Bytes() != before {
		t.Fatal("symbols went although they fit the budget")
	}
	s.now.Mono += time.Second
	p.SetBudget(before / 2)
	out := p.Drain(s.now)
	held := p.Shares().Holdings()
	if len(held) != 2 || held.Spans().Len() != 8*sharesPage || p.Shares().Bytes() > before/2 || p.Shares().Bytes() < before/3 || len(out.Warnings) == 0 {
		t.Fatalf("%d of %d bytes are left, as %+v, with warnings %q", p.Shares().Bytes(), before, held, out.Warnings)
	}
}

func TestAWrongSampleStopsAPhoneCountingUntilItIsMended(t *testing.T) {
	s := sharingSite(t, 6, 0)
	s.writePages(1)
	s.pass(25 * time.Hour)
	p := s.phones[0]
	var good []share.Share
	for _, it := range slices.Clone(p.Shares().Items()) {
		good = append(good, must(p.Shares().Read(it)))
		bad := good[len(good)-1]
		bad.Symbols = make([]byte, len(bad.Symbols))
		p.Shares().Put(bad)
	}
	fewest := 6
	for range 30 {
		s.syncAll()
		fewest = min(fewest, s.server.Exposure().PhonesCounted)
	}
	if now := s.server.Exposure().PhonesCounted; fewest != 5 || now != 6 {
		t.Fatalf("as few as %d phones were counted, and %d at the end", fewest, now)
	}
	for i, it := range p.Shares().Items() {
		if !slices.Equal(must(p.Shares().Read(it)).Symbols, good[i].Symbols) {
			t.Errorf("%+v was not mended", it.Block)
		}
	}
}

func TestSharesOfAPageThatIsSealedAgainGiveWayToTheNew(t *testing.T) {
	s := sharingSite(t, 12, 0)
	s.writePages(1)
	s.writePhotos(sharesPage-1, sharesBody)
	s.syncAll()
	early, late := s.phones[0], s.phones[6:]
	for _, p := range s.phones[:6] { // they have the second page only as a tail
		s.unplug(p)
	}
	s.writePages(1)
	first := late[0].Shares().Items()[2].Block

	// A replacement that meets only those phones closes the page one entry short.
	s.rebuildFrom(s.phones[:6]...)
	s.pass(25 * time.Hour)
	s.syncAll()
	second := early.Shares().Items()[2].Block
	if second.Span.Page() != first.Span.Page() || second.Seal == first.Seal {
		t.Fatalf("the page was sealed as %+v, and then as %+v", first, second)
	}
	s.connect(late...)
	s.run(3 * time.Second)
	for range 3 {
		s.pass(13 * time.Hour)
	}
	s.expectNothingReadable()
	for n, p := range s.phones {
		if !slices.EqualFunc(p.Shares().Items(), early.Shares().Items(), func(a, b share.Item) bool { return a.Block == b.Block }) {
			t.Fatalf("phone %d has %+v, and the first has %+v", n, p.Shares().Items(), early.Shares().Items())
		}
	}
	want := s.expect(server.Whole, 3*sharesPage-1)
	if got := s.rebuildFrom(early, late[0]); got.Fingerprint != want.Fingerprint {
		t.Fatalf("%d of %d events came back", got.Events, want.Events)
	}
}

func TestARevokedPhoneErasesWhatIsSafeWithoutIt(t *testing.T) {
	for phones, erases := range map[int]bool{3: false, 8: true} {
		s := sharingSite(t, phones, 0)
		s.writePages(2)
		p := s.phones[0]
		if err := s.server.Revoke("phone-0"); err != nil {
			t.Fatal(err)
		}
		s.run(time.Second)
		s.connect(p)
		s.run(3 * time.Second)
		if left := p.RunStore().Bytes() + p.Shares().Bytes(); (left == 0) != erases {
			t.Errorf("at a site of %d, the revoked phone has %d bytes", phones, left)
		}
	}
}

func TestAPhoneMayKeepEverythingReadable(t *testing.T) {
	s := sharingSite(t, 6, 0)
	s.enrol(phone.Config{KeepAll: true})
	s.enrol(phone.Config{MaxAge: 48 * time.Hour})
	s.run(time.Second)
	s.writePages(4)
	safe, twoDays := s.phones[6], s.phones[7]
	for _, want := range []int{4 * sharesPage, 0} {
		s.pass(25 * time.Hour)
		if got := twoDays.RunStore().Holdings().Whole.Len(); got != want {
			t.Errorf("the phone with an age of its own can read %d entries, not %d", got, want)
		}
	}
	if got := s.rebuildFrom(safe); got.Events != 4*sharesPage || safe.Shares().Bytes() > 0 {
		t.Fatalf("%d events came from the phone in the safe", got.Events)
	}
}

func TestWhenRoomRunsOutItIsNewWritesThatStopBecomingSafe(t *testing.T) {
	const staff, budget = 12, 100_000
	s := sharingSite(t, staff, budget)
	for s.server.Status().Unsafe < 8*sharesPage {
		s.writePages(4)
	}
	for n := range 2 * staff {
		s.unplug(s.phones[n]) // and nobody tells the server
		s.enrol(phone.Config{Budget: budget, SyncPeriod: 1000 * time.Hour})
		s.run(time.Second)
		s.writePages(1)
		s.pass(13 * time.Hour)
	}
	if warning := s.server.Exposure().Room.Warning; !strings.Contains(warning, "are full") {
		t.Errorf("the warning is %q", warning)
	}
	s.rebuildFrom(s.phones[2*staff+2:]...)
	safe := 0
	for id, state := range s.told {
		if state == event.Safe && !s.server.Has(id) {
			t.Fatalf("%s was safe, and did not outlive the server and two phones", id)
		} else if state == event.Safe {
			safe++
		}
	}
	if safe < 12*sharesPage {
		t.Errorf("only %d writes became safe", safe)
	}
	t.Log(safe, len(s.told))
}

func TestPhonesFullOfSharesStillTakeLostCopiesWhileSomeAreUnheard(t *testing.T) {
	s := sharingSite(t, 40, 130_000)
	s.writePages(32)
	s.restart()
	s.connect(s.phones[1:]...)
	s.run(2 * time.Second)
	s.pass(6 * time.Minute)
	s.writePhotos(1, sharesBody)
	s.run(time.Second)
	last := s.server.Status().Pages[len(s.server.Status().Pages)-1].First
	keeper := slices.IndexFunc(s.phones, func(p *phone.Phone) bool { return p.RunStore().Holdings().Whole.Has(last) })
	s.retire(keeper)
	s.run(3 * time.Second)
	if thin := s.server.Thin(); thin.Entries > 0 {
		t.Fatalf("got %+v", thin)
	}
}

func TestAPhoneThatIsWrittenOffStillForgets(t *testing.T) {
	s := sharingSite(t, 8, 0)
	s.writePages(2)
	if err := s.server.WriteOffPhone("phone-0", true); err != nil {
		t.Fatal(err)
	}
	s.pass(25 * time.Hour)
	s.expectNothingReadable()
}

func TestARestartedServerPlansSharesWithoutReadingEveryPage(t *testing.T) {
	const pages = 34
	s := sharingSite(t, 6, 4<<20)
	s.writePages(pages)
	s.restart()
	reads := 0
	s.store.FailReads(func(key string) bool {
		if runstore.IsKey(key) {
			reads++
		}
		return false
	})
	s.connect(s.phones...)
	if s.run(4 * time.Second); reads > pages/2 {
		t.Errorf("it read %d runs", reads)
	}
	s.enrol(phone.Config{Budget: 4 << 20})
	if sent := s.sharesSent(s.syncAll); sent < pages {
		t.Errorf("a new phone was sent %d shares", sent)
	}
}
