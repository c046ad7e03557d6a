package server_test

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/cases"
	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/memstore"
)

// A stillSite is a cases.Backend in which nothing happens between two looks.
type stillSite struct{ site *site }

func (s stillSite) Do(_ context.Context, f func(*server.Server)) error {
	f(s.site.server)
	return nil
}

func (s *site) index(files store.FileCache, release string) *cases.Index {
	x := cases.NewIndex(stillSite{s}, func() store.FileCache { return files }, slog.New(slog.DiscardHandler))
	x.Release, x.Pace.ChartsInAStep, x.Pace.ShortBacklog = release, 1, 1
	return x
}

// A boardRead is a board after one step of folding. Each row is a key, and how many records it counts.
type boardRead struct {
	cases.List
	rows []string
}

func (s *site) board(x *cases.Index) (read boardRead) {
	check(s.t.(*testing.T), x.Board(s.t.Context(), "", time.Now(), func(list cases.List) error {
		read.List = list
		return list.Each(func(row *cases.Row) error {
			read.rows = append(read.rows, fmt.Sprint(gjson.GetBytes(row.JSON, "key").Str, " ", gjson.GetBytes(row.JSON, "records").Int()))
			return nil
		})
	}))
	return read
}

var busyWardsBoard = []string{"quiet 5", "spelt 3"}

func TestTheBoardAndTodaysReportComeBeforeTheOldPages(t *testing.T) {
	s, _ := busyWard(t)
	x := s.index(memstore.NewFileCache(), "")
	var early boardRead
	var report cases.Report
	var events int
	s.jobsInATick = 2
	s.rebuildUntil(func() bool {
		if !cases.CanBeEarly(s.server) {
			return false
		}
		x = s.index(memstore.NewFileCache(), "") // one that has just answered would rest
		s.board(x)                               // so that the next has the pages fetched that this lacked
		early, events = s.board(x), s.server.Status().Events
		if early.Unread == 0 {
			report = must(x.CurrentReport(t.Context(), "", time.Time{}))
		}
		return early.Unread == 0
	})
	if !early.Early || !slices.Equal(early.rows, busyWardsBoard) || events > longPages*shortPage*3/4 {
		t.Errorf("after %d events the board has %q", events, early.rows)
	}
	final := must(x.Report(t.Context(), report.Day, time.Time{}))
	if got, want := must(json.Marshal(report.Report)), must(json.Marshal(final.Report)); !report.Early || final.Early || string(got) != string(want) {
		t.Errorf("the early report is\n%s\nand the final one\n%s", got, want)
	}
	if after := s.board(x); after.Early || !slices.Equal(after.rows, busyWardsBoard) {
		t.Errorf("in the end the board has %q", after.rows)
	}
}

func TestTheBoardWaitsForNoOldChartAfterAnUpgradeOrAChangeOfZone(t *testing.T) {
	s, judged := busyWard(t)
	s.rebuildUntil(func() bool { return true })
	f := listFollower{site: s, list: &census.List{}}
	files, release := memstore.NewFileCache(), "old"
	for _, change := range []func(){
		func() {}, // the rebuild
		func() {
			release, s.cfg.Release = "new", "new"
			s.restart()
			s.connect(s.phones...)
		},
		func() { check(t, s.server.Set(roster.SettingZone, "Asia/Tokyo")) },
	} {
		clear(judged)
		change()
		for range 10 {
			f.follow()
			s.run(time.Second)
		}
		x := s.index(files, release)
		read := s.board(x)
		if read.Unread > 0 || read.OldUnread < longPages/2 || len(read.Standing.Except) != 1 || !slices.Equal(read.rows, busyWardsBoard) {
			t.Errorf("the board has %q, with %d and %d unread, except %q", read.rows, read.Unread, read.OldUnread, read.Standing.Except)
		}
		if len(judged) == 0 || len(judged) > longPages/2 {
			t.Errorf("%d charts were judged for the list", len(judged))
		}
		report := must(x.CurrentReport(t.Context(), "", time.Now()))
		x.CatchUp(t.Context())
		final := must(x.Report(t.Context(), "", time.Time{}))
		if got, want := must(json.Marshal(report.Report)), must(json.Marshal(final.Report)); string(got) != string(want) || len(final.Standing.Except) > 0 {
			t.Errorf("the first report is\n%s\nand the final one\n%s", got, want)
		}
	}
}

func TestAPatientWhomOnlyTheNewReleaseFindsInCareComesOntoTheList(t *testing.T) {
	s, _ := busyWard(t)
	s.cfg.Care = blindTo{key: "quiet"}
	s.replace()
	s.rebuildUntil(func() bool { return true })
	f := listFollower{site: s, list: &census.List{}}
	listed := func() bool {
		for range 10 {
			f.follow()
			s.run(time.Second)
		}
		return slices.Contains(f.keys(), "quiet")
	}
	listed()
	s.cfg.Care, s.cfg.Release = cases.Care(), "new"
	s.restart()
	s.connect(s.phones...)
	if listed() {
		t.Fatal("the old charts were all judged again")
	}
	x := s.index(memstore.NewFileCache(), "new")
	x.CatchUp(t.Context())
	if check(t, x.Suggest(t.Context())); !listed() {
		t.Errorf("after the whole fold the list has %q", f.keys())
	}
}

// blindTo is a release that takes one patient to have left.
type blindTo struct {
	clinic.Care
	key string
}

func (c blindTo) NewJudge() census.Judge { return c }

func (c blindTo) Use(entity event.Entity, history census.History) (census.Use, error) {
	if entity.Key == c.key {
		return census.Use{}, nil
	}
	return c.Care.NewJudge().Use(entity, history)
}
