package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/cases"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/memstore"
)

// A backendFunc is a cases.Backend.
type backendFunc func(context.Context, func(*server.Server)) error

func (b backendFunc) Do(ctx context.Context, f func(*server.Server)) error { return b(ctx, f) }

func indexOn(backend cases.Backend, files store.FileCache) *cases.Index {
	return cases.NewIndex(backend, func() store.FileCache { return files }, slog.New(slog.DiscardHandler))
}

// A cutDisk keeps a copy of itself after each change, as a power cut at that moment would leave it.
type cutDisk struct {
	*memstore.FileCache
	cuts []*memstore.FileCache
}

func (d *cutDisk) Put(name string, write func(io.Writer) error) error {
	err := d.FileCache.Put(name, write)
	d.cuts = append(d.cuts, d.Clone())
	return err
}

func (d *cutDisk) Delete(name string) {
	d.FileCache.Delete(name)
	d.cuts = append(d.cuts, d.Clone())
}

// answersOf gives every kind of answer that rests on stored summaries, a line for each row or answer.
func answersOf(ctx context.Context, x *cases.Index, today time.Time) (lines []string) {
	add := func(answer ...any) { lines = append(lines, string(must(json.Marshal(answer)))) }
	rows := func(list cases.List) error {
		var all []string
		err := list.Each(func(row *cases.Row) error {
			all = append(all, string(row.JSON))
			return nil
		})
		if err == nil {
			lines = append(append(lines, all...), fmt.Sprint(list.Unread, " unread"))
		}
		return err
	}
	check(x.Board(ctx, "", time.Time{}, rows))
	check(x.Blood(ctx, false, time.Time{}, rows))
	check(x.Blood(ctx, true, time.Time{}, rows))
	for _, day := range []time.Time{today, today.AddDate(0, 0, -1)} {
		add(must(x.Report(ctx, day.Format(time.DateOnly), time.Time{})).Report)
	}
	add(must(x.Find(ctx, "omar", time.Time{})).Patients)
	found := must(x.Search(ctx, cases.Question{To: today.Add(-8 * time.Hour).Format(time.RFC3339)}, time.Hour))
	add(found.Records, found.Progress)
	return lines
}

// A troubledSite has one index that follows it through every fault, and holds that to a fresh one.
type troubledSite struct {
	*site
	random *rand.Rand
	wards  []*clinictest.Ward
	held   *server.Server // while it is held still
	disk   *cutDisk
	index  *cases.Index
}

func (s *troubledSite) Do(_ context.Context, f func(*server.Server)) error {
	f(s.held)
	return nil
}

func (s *troubledSite) reopen() {
	s.index = indexOn(s, s.disk)
	s.index.Pace = cases.Pace{ChartsInAStep: 3, ShortBacklog: 3, MostUnsaved: 6 << 10} // so that it saves with charts due
}

// care has a phone write on a few of the wards, so that the other wards' summaries must be found stale by other means.
func (s *troubledSite) care(phone, wards int) {
	for _, ward := range s.random.Perm(len(s.wards))[:wards] {
		for range 8 {
			s.wards[ward].Step(time.Now(), func(keys, kind, body string) event.ID {
				w := event.Write{Kind: kind, Body: json.RawMessage(body)}
				for key := range strings.FieldsSeq(keys) {
					w.Entities = append(w.Entities, clinictest.Entity(key))
				}
				return must(s.phones[phone].Write(w))
			})
		}
	}
}

// compare holds the server still, and checks the index, each disk that a power cut could have left, and a damaged one.
func (s *troubledSite) compare(after string) {
	s.whileStill(func(held *server.Server) {
		s.held = held
		ctx, today := s.t.Context(), time.Now()
		fresh := answersOf(ctx, indexOn(s, memstore.NewFileCache()), today)
		agrees := func(what string, x *cases.Index) {
			got := answersOf(ctx, x, today)
			for i := range min(len(got), len(fresh)) {
				if got[i] != fresh[i] && !s.t.Failed() {
					s.t.Errorf("after %s, %s gives\n%.3000s\nand a fresh fold gives\n%.3000s", after, what, got[i], fresh[i])
				}
			}
		}
		s.disk.SetFull(s.random.IntN(8) == 0)
		agrees("the running index", s.index)
		s.index.CatchUp(ctx)
		for n, cut := range s.disk.cuts {
			agrees(fmt.Sprint("a restart after write ", n), indexOn(s, cut))
		}
		s.disk.cuts = nil
		damaged := s.disk.Clone()
		damaged.Corrupt(s.random, 2)
		agrees("a damaged disk", indexOn(s, damaged))
		if s.random.IntN(3) == 0 {
			s.reopen()
		}
	})
}

// whileStill calls f with the server to itself, at a moment when no page is being decoded. A read may wait for such a page.
func (s *site) whileStill(f func(*server.Server)) {
	for called := make(chan bool, 1); ; time.Sleep(time.Millisecond) {
		err := s.api.host.Do(s.t.Context(), func(held *server.Server) {
			still := !held.Decoding()
			if still {
				f(held)
			}
			called <- still
		})
		if !errors.Is(err, serverhost.ErrStuck) { // on a busy machine, f can take long enough to pass for a hung disk
			check(err)
		}
		if <-called {
			return
		}
	}
}

func (s *troubledSite) set(name, value string) {
	s.eventually(func() (problem string) {
		check(s.api.do(s.t.Context(), func(srv *server.Server) {
			if err := srv.Set(name, value); err != nil {
				problem = err.Error()
			}
		}))
		return problem
	})
}

func (s *troubledSite) awaitWhole() { s.await(v1+"status", fields{"state": "whole"}) }

// replaceWithAHole leaves a write on one sleeping phone, while another knows of a later position. It reports whether that made a gap.
func (s *troubledSite) replaceWithAHole() bool {
	s.write(0, line("X-1", "vitals", `{"pulse":80}`))
	s.write(1, line("X-1", "vitals", `{"pulse":90}`))
	s.stop()
	s.phones[0].SetAwake(false)
	s.replace() // whose history is less than the one that the summaries were made from
	s.compare("a blank start")
	var state server.State
	s.eventually(func() (problem string) {
		check(s.api.do(s.t.Context(), func(srv *server.Server) { state = srv.Status().State }))
		if state != server.Gaps && state != server.CaughtUp {
			problem = "the state is " + string(state)
		}
		return problem
	})
	return state == server.Gaps
}

type trouble struct {
	name  string
	cause func(*troubledSite)
}

var troubles = []trouble{
	{"late stamps", func(s *troubledSite) {
		s.phones[1].SetAwake(false)
		s.care(1, 2)
		s.care(0, 2)
		s.write(0)
		s.compare("writes beside a sleeping phone")
		s.phones[1].SetAwake(true)
		s.write(1)
	}},
	{"a new zone", func(s *troubledSite) { s.set(roster.SettingZone, "Pacific/Auckland") }},
	{"new classes of drugs", func(s *troubledSite) { s.set(roster.SettingDrugClasses, "odd: latex, morphine") }},
	{"a phone in a new ward", func(s *troubledSite) { s.act("wards", `{"phone":"phone-1","ward":"Theatre"}`) }},
	{"an enrolment", func(s *troubledSite) { s.enrol("newcomer") }},
	{"a recall of blood", func(s *troubledSite) {
		s.write(0, `{"type":"blood_unit","key":"B-1","kind":"blood_discard","body":{}}`)
	}},
	{"a merge of a unit's two patients", func(s *troubledSite) {
		s.write(0, `{"type":"patient","key":"X-2","also":[{"type":"patient","key":"X-3"}],"kind":"merge","body":{"into":"X-3"}}`)
	}},
	{"a revocation", func(s *troubledSite) { s.act("revocations", `{"phone":"phone-3"}`) }},
	{"a restart", func(s *troubledSite) {
		s.stop()
		s.restart()
		s.compare("a start")
		s.awaitWhole()
	}},
	{"holes that are filled", func(s *troubledSite) {
		for tries := 1; !s.replaceWithAHole() && tries < 4; tries++ { // a sync that was still due has copied the write
			s.phones[0].SetAwake(true)
			s.awaitWhole()
		}
		s.await(v1+"status", fields{"state": "gaps"})
		s.compare("a rebuild with holes")
		s.phones[0].SetAwake(true)
		s.awaitWhole()
	}},
}

// restart serves the same folder again, with new tokens.
func (s *site) restart() {
	check(os.RemoveAll(filepath.Join(s.cfg.Dir, "tokens")))
	s.serve()
}

func TestStoredAnswersEqualAFreshFolds(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s := &troubledSite{
				site:   newSite(t, 4, server.Config{NoCustody: true, SyncPeriod: time.Hour, Care: cases.Care()}),
				random: rand.New(rand.NewPCG(seed, 50)), disk: &cutDisk{FileCache: memstore.NewFileCache()},
			}
			s.reopen()
			for n := range uint64(6) {
				s.wards = append(s.wards, clinictest.NewWard(seed*10+n))
			}
			s.act("wards", `{"phone":"phone-3","ward":"A"}`)
			given := `{"type":"patient","key":%q,"also":[{"type":"blood_unit","key":%q}],"kind":"transfusion","body":{}}`
			s.write(0, line("X-1", "register", `{"ward":"A"}`), line("X-1", "move", `{"ward":"Theatre"}`), line("X-1", "allergy", `{"substance":"latex"}`),
				fmt.Sprintf(given, "X-1", "B-1"), fmt.Sprintf(given, "X-2", "B-2"), fmt.Sprintf(given, "X-3", "B-2"))
			s.write(1, line("X-1", "drug_order", `{"drug":"morphine","every_h":4}`))
			s.care(0, len(s.wards))
			s.write(0)
			s.compare("the first writes")
			drawn := slices.Clone(troubles)
			s.random.Shuffle(len(drawn), func(i, j int) { drawn[i], drawn[j] = drawn[j], drawn[i] })
			for _, one := range drawn {
				writer := s.random.IntN(3)
				s.care(writer, 2)
				s.write(writer)
				one.cause(s)
				s.compare(one.name)
			}
		})
	}
}

// unreadAtOnce gives how many charts are left after a step that folds only the urgent ones and one more, and the board.
func unreadAtOnce(t *testing.T, x *cases.Index) (unread int, keys []string) {
	x.Pace.ChartsInAStep, x.Pace.ShortBacklog = 1, 1
	check(x.Board(t.Context(), "", time.Now(), func(list cases.List) error {
		unread = list.Unread
		return list.Each(func(row *cases.Row) error {
			keys = append(keys, row.Chains[0].Key)
			return nil
		})
	}))
	return unread, keys
}

// withOldCharts has one patient in care, who came first, and ten who have been through the theatre and left.
func withOldCharts(t *testing.T) *site {
	s := newSite(t, 3, server.Config{})
	s.write(0, line("P-1", "register", `{"name":"Amina Yusuf"}`))
	for n := range 10 {
		key := fmt.Sprint("OLD-", n)
		s.write(0, line(key, "register", `{"name":"Yúsuf","ward":"Theatre"}`), line(key, "discharge", `{"outcome":"home"}`))
	}
	s.write(0, line("P-1", "vitals", `{"pulse":80}`))
	return s
}

func TestNoOldChartIsFoldedAgainForARestartAnEnrolmentOrANewWard(t *testing.T) {
	t.Parallel()
	s := withOldCharts(t)
	s.api.cases.CatchUp(t.Context())
	s.stop()
	s.restart()
	s.await(v1+"status", fields{"state": "whole"})
	s.enrol("newcomer")
	s.act("wards", `{"phone":"newcomer","ward":"Theatre"}`)
	if unread, keys := unreadAtOnce(t, s.api.cases); unread > 0 || !slices.Equal(keys, []string{"P-1"}) {
		t.Errorf("the board has %v, with %d charts unread", keys, unread)
	}
}

func TestAnotherReleasesSummariesAreMadeAgain(t *testing.T) {
	t.Parallel()
	s, files := withOldCharts(t), memstore.NewFileCache()
	earlier := indexOn(s.api.host, files)
	earlier.Release = "another"
	earlier.CatchUp(t.Context())
	if unread, _ := unreadAtOnce(t, indexOn(s.api.host, files)); unread != 10 {
		t.Errorf("%d charts are unread", unread)
	}
}

func TestAFirstBoardHasTheChartsInUseAndSaysWhatIsUnread(t *testing.T) {
	t.Parallel()
	s := withOldCharts(t)
	s.endPage() // a page that a pause has closed does not say which of its charts changed last
	s.write(0, line("P-1", "vitals", `{"pulse":90}`))
	s.api.cases = indexOn(slowBackend{s.api.host}, memstore.NewFileCache())
	s.api.cases.Pace.ChartsInAStep, s.api.cases.Pace.ShortBacklog = 1, 10
	s.expect(request{path: v1 + "board?partial"}, 200, fields{"patients.0.key": "P-1", "unread": "10", "partial": "true", "standing.state": "rebuilding"})
	s.expect(request{path: v1 + "board"}, 200, fields{"patients.#": "1", "partial": "false", "standing.state": "whole"})
}

func TestSummariesAreSavedBeforeAnybodyAsks(t *testing.T) {
	t.Parallel()
	s, files := withOldCharts(t), memstore.NewFileCache()
	go indexOn(s.api.host, files).KeepUp(t.Context(), time.Millisecond)
	s.eventually(func() string {
		if unread, keys := unreadAtOnce(t, indexOn(s.api.host, files.Clone())); unread > 0 || len(keys) != 1 {
			return fmt.Sprint(unread, " charts are unread")
		}
		return ""
	})
}

func TestPatientsAreFoundByNameAndBloodByStock(t *testing.T) {
	t.Parallel()
	s := withOldCharts(t)
	s.expect(request{path: v1 + "patients?name=YUSU"}, 200, fields{"patients.#": "11", "patients.0.key": "P-1", "patients.1.stays.0.outcome": "home"})
	s.gives("/patients?name=yusuf+amina", "patients.#.key", `["P-1"]`)
	s.gives("/patients?name=old7", "patients.#.in_care", `[false]`)
	s.expect(request{path: v1 + "patients?name=-"}, 400, nil)
	var crowd []string
	for n := range 60 {
		crowd = append(crowd, line(fmt.Sprint("N-", n), "register", `{"name":"Omar"}`))
	}
	s.write(0, crowd...)
	s.expect(request{path: v1 + "patients?name=omar"}, 200, fields{"patients.#": "50", "more": "10"})

	unit := `{"type":"blood_unit","key":%q,"kind":%q,"body":{}}`
	s.write(0, fmt.Sprintf(unit, "U1", "blood_receive"), fmt.Sprintf(unit, "U2", "blood_receive"))
	s.gives("/blood?in_stock", "units.#.key", `["U1","U2"]`)
	s.write(0, fmt.Sprintf(unit, "U1", "blood_discard"))
	s.gives("/blood?in_stock", "units.#.key", `["U2"]`)
	s.gives("/blood", "units.#.fate", `["discarded","in_stock"]`)
	s.gives("/blood?donation=U1&in_stock", "units.#.key", `[]`)
	s.gives("/blood?donation=U9", "units.#.key", `[]`)
}

func TestSummariesOutliveAStartThatMustDecodePagesAgain(t *testing.T) {
	t.Parallel()
	s, files := withOldCharts(t), memstore.NewFileCache()
	s.write(0, `{"type":"blood_unit","key":"U1","kind":"blood_receive","body":{}}`)
	indexOn(s.api.host, files).CatchUp(t.Context())
	saved := editionsOf(t, indexOn(s.api.host, files))
	s.stop()
	disk := must(folder.ReadServer(s.cfg.Dir, folder.KeyFromKit(s.kit)))
	defer disk.Close()
	now := clock.System()()
	started := must(server.Open(disk.Store, memstore.NewFileCache(), server.Config{Identity: disk.Identity.Server}, now))
	decodesAfterEachLook := backendFunc(func(_ context.Context, f func(*server.Server)) error {
		f(started)
		for _, job := range started.Drain(now).Jobs {
			job()()
		}
		return nil
	})
	if got := editionsOf(t, indexOn(decodesAfterEachLook, files)); len(saved) != 1 || !slices.Equal(got, saved) {
		t.Errorf("the rows' editions are %v, and were %v", got, saved)
	}
}

// editionsOf changes whenever a unit of blood is folded again.
func editionsOf(t *testing.T, x *cases.Index) (editions []uint64) {
	check(x.Blood(t.Context(), false, time.Time{}, func(list cases.List) error {
		return list.Each(func(row *cases.Row) error {
			editions = append(editions, row.Edition)
			return nil
		})
	}))
	return editions
}

func TestOnlyACopiedPhonesChartsAreFoldedAgain(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	receipt := `{"type":"blood_unit","key":%q,"kind":"blood_receive","body":{}}`
	s.write(0, fmt.Sprintf(receipt, "U1"))
	s.write(1, fmt.Sprintf(receipt, "U2"))
	before := editionsOf(t, s.api.cases)

	copied := s.disks[0].Clone()
	s.write(0, line("P-1", "note", `{}`))
	s.startPhone(copied)
	must(s.phones[3].Write(must(event.ParseWrite([]byte(line("P-2", "note", `{}`))))))
	s.eventually(func() string {
		if len(must(cases.Look(t.Context(), s.api.host)).CopiedPhones()) == 0 {
			return "the copy has not been noticed"
		}
		return ""
	})
	if after := editionsOf(t, s.api.cases); after[0] == before[0] || after[1] != before[1] {
		t.Errorf("the rows' editions are %v, and were %v", after, before)
	}
}

func TestAReadThatIsGivenUpStopsFolding(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	for i := range 50 {
		s.write(0, line(fmt.Sprint("P-", i), "register", `{"name":"Amal"}`))
	}
	ctx, giveUp := context.WithCancel(t.Context())
	x := indexOn(backendFunc(func(_ context.Context, f func(*server.Server)) error {
		defer giveUp()
		return s.host.Do(t.Context(), f)
	}), memstore.NewFileCache())
	if _, err := x.Find(ctx, "Amal", time.Time{}); err == nil || x.Progress() != (cases.Progress{Of: 50}) {
		t.Errorf("it ended with %v, at %+v", err, x.Progress())
	}
}
