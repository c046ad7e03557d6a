package server_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/census"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/service/export"
	"lifeboat/internal/service/rescue"
	"lifeboat/internal/service/rescue/bundle"
	"lifeboat/internal/storage/store/memstore"
)

// formerSite has three terms, each with several pages. It gives its export too.
func formerSite(t *testing.T) (s *site, lines []string) {
	s = newSite(t, server.Config{PageSize: 16}, make([]phone.Config, 4)...)
	for range 3 {
		s.write(40)
		s.syncAll()
		s.replaceFor(s.phones...)
		s.run(5 * time.Second)
	}
	return s, s.exportLines()
}

func (s *site) exportLines() (lines []string) {
	snapshot := s.server.ExportSnapshot()
	own, former := snapshot.Gaps()
	gaps := export.GapsOf(own, former, snapshot.Omitted)
	check(s.t, snapshot.History(func(e *event.Entry) error {
		lines = append(lines, string(gaps.OnLine(len(lines)).AddTo(export.AppendLine(nil, e, export.Author{}))))
		return nil
	}))
	return lines
}

// successor is a site that is made a day later, with a kit of its own.
func (s *site) successor(phones int) *site {
	next := &site{t: s.t, random: rand.NewChaCha8([32]byte{byte(phones), 2}), told: map[event.ID]event.State{}, now: s.now}
	next.now.Wall += (24 * time.Hour).Milliseconds()
	next.root = must(trust.NewSecret(next.random))
	next.cfg = server.Config{Random: next.random, Addresses: []string{"https://site.test"}, Essential: []string{"allergy"}, New: true}
	next.cfg.Identity = must(trust.NewServer(next.root, "next", next.now.Wall/1000, next.random))
	next.takeOverWith(memstore.New())
	next.cfg.New = false
	for range phones {
		next.enrol(phone.Config{})
	}
	next.run(time.Second)
	return next
}

// expectRisingCounts checks what an app relies on to know which entries of a chart it has.
func (s *site) expectRisingCounts() {
	s.t.Helper()
	last := map[event.Entity]event.Position{}
	check(s.t, s.server.Snapshot().Entries(func(e *event.Entry) error {
		for _, entity := range e.Entities {
			if number := census.Number(e, entity); !last[entity].Before(number) {
				s.t.Errorf("%s has the number %s, after %s", e.Position, number, last[entity])
			}
			last[entity] = census.Number(e, entity)
		}
		return nil
	}))
}

func TestANewSiteHasAFormerSitesEntriesAtTheirOwnPositions(t *testing.T) {
	former, lines := formerSite(t)
	s := former.successor(5)
	s.writeOn(s.phones, 2) // staff begin before the import
	s.run(time.Second)
	want := append(former.history(), s.history()...)
	s.importText(strings.Join(lines, ""))
	s.expectHistory(want)
	s.expectBareWhole(len(want))
	counts := func(of *site) (all []uint32) {
		check(t, of.server.Snapshot().Entries(func(e *event.Entry) error {
			all = append(all, e.Counts...)
			return nil
		}))
		return all[:len(lines)]
	}
	if !slices.Equal(counts(s), counts(former)) {
		t.Error("the chains are counted differently")
	}
}

func TestLateFilesFillWhatEarlierOnesLacked(t *testing.T) {
	former, lines := formerSite(t)
	for seed := range uint64(8) {
		dice, s := rand.New(rand.NewPCG(seed, 0)), former.successor(3)
		var files [3]string
		for from := 0; from < len(lines); {
			to := min(len(lines), from+1+dice.IntN(12))
			for i := range map[int]bool{dice.IntN(3): true, dice.IntN(3): true} {
				files[i] += strings.Join(lines[from:to], "")
			}
			from = to
		}
		for i, file := range files {
			s.importText(file)
			if s.expectRisingCounts(); i == 0 {
				s.expectException("entries of a former site")
				s.syncAll()
				s.replaceFor(s.phones...)
				s.run(10 * time.Second)
			}
		}
		s.expectHistory(former.history())
		s.expectBareWhole(len(lines))
	}
}

func TestAContinuedHistoryIsCodedAndComesBackFromTwoPhones(t *testing.T) {
	former := sharingSite(t, 5, 0)
	former.writePages(3)
	s := former.successor(6)
	s.importText(strings.Join(former.exportLines(), ""))
	s.pass(time.Hour)
	s.pass(25 * time.Hour)
	s.pass(time.Hour)
	s.expectNothingReadable()
	s.rebuildFrom(s.phones[2:4]...)
	if s.run(10 * time.Second); !slices.Equal(s.history(), former.history()) {
		t.Errorf("%d of %d entries are back", len(s.history()), len(former.history()))
	}
}

func TestAnImportKeepsItsPositionsThoughItsServerIsRevokedUnaware(t *testing.T) {
	former, lines := formerSite(t)
	s := former.successor(7)
	night, day := s.phones[:3], s.phones[3:]
	s.writeOn(day, 1)
	s.syncAll()
	own := s.history()
	for _, p := range day {
		s.unplug(p)
	}
	s.importText(strings.Join(lines, ""))
	s.replaceAndRevoke(day)
	s.connect(night...)
	s.run(10 * time.Second)
	s.expect(server.Whole, 1)
	check(t, s.server.AcceptEvents(s.expectReview(len(lines))))
	s.expectHistory(append(former.history(), own...))
	s.expectRisingCounts()
}

func TestRejectedAndWrappedRecordsAreNoGapsAtTheNextSiteAndCanStillBeAccepted(t *testing.T) {
	former, before := stolenOvernight(t)
	held := former.heldInOrder()
	check(t, former.server.AcceptEvents(slices.Concat(held[:10], held[11:])))
	former.syncAll()
	var pool rescue.Pool
	for _, p := range former.phones {
		check(t, pool.Add(bundle.Of(p)))
	}
	var rescued strings.Builder
	check(t, must(pool.Merge()).WriteLines(&rescued))
	check(t, former.server.RejectEvents(held[10:11]))
	former.writeOn(former.phones, 1)
	former.run(time.Second)

	s := former.successor(3)
	s.importText(strings.Join(former.exportLines(), ""))
	s.expectHistory(former.history())
	s.expectBareWhole(len(before))
	s.importText(rescued.String())
	check(t, s.server.AcceptEvents(s.expectReview(1)))
	s.expectHistory(append(before, former.history()[len(before)-1]))
	s.expectRisingCounts()
}

func TestARescueFileOf080KeepsItsPositions(t *testing.T) {
	old := siteOf080(t, true)
	s := old.successor(3)
	s.importText(string(must(os.ReadFile(filepath.Join(folders080, "former.jsonl")))))
	s.accept("former-void-1", "former-void-2")
	s.expectTexts([]string{"former-1", "former-2", "former-3", "former-4", "former-void-1", "former-void-2", "former-5"}, nil)
}

func TestASiteThat080HadMovedMovesAgainAndTakesItsFirstSitesLateFile(t *testing.T) {
	old := siteOf080(t, false)
	old.connect(old.phones...)
	old.run(20 * time.Second)
	s := old.successor(3)
	s.importText(strings.Join(old.exportLines(), ""))
	s.expectHistory(old.history())
	s.importText(string(must(os.ReadFile(filepath.Join(folders080, "former.jsonl")))))
	s.expectTexts(slices.Insert(slices.Clone(history080), 1, "former-2"), []string{"former-void-1", "former-void-2"})
}

// Release 0.8.0 listed an accepted record at its void position, and took back a resent write that it had seen. Its export
// says so only by the order of its lines.
func TestAnExportOf080KeepsTheOrderOfAnAcceptedRecordAndAResentOne(t *testing.T) {
	line := func(text string, phone int, position, more string) string {
		return fmt.Sprintf(`{"type":"patient","key":"P","kind":"note","body":{"text":%q},"id":"%08d-000000000001-1","position":%q,"time":1,"seen":{}%s}`+"\n",
			text, phone, position, more)
	}
	s := newSite(t, server.Config{}).successor(3)
	s.importText(line("first", 1, "1.c66939bd:1", "") + line("resent", 2, "9.c66939bd:2", "") +
		line("accepted", 3, "9.c66939bd:3", `,"former_positions":["1.c66939bd:3"],"formerly_at":"1.c66939bd:3"`) + line("morning", 4, "9.c66939bd:1", ""))
	next := s.successor(4)
	next.importText(strings.Join(s.exportLines(), ""))
	for _, site := range []*site{s, next} {
		site.expectTexts([]string{"first", "resent", "accepted", "morning"}, nil)
	}
}
