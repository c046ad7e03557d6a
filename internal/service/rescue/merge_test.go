package rescue

import (
	"bytes"
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/run/runtest"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/rescue/bundle"
	"lifeboat/internal/storage/store/storetest"
)

var must = storetest.Must

func phoneOf(site *runtest.Site, n int, outbox []event.Event, runs ...run.Run) bundle.Bundle {
	return bundle.Bundle{Site: site.Kit.Site(), Self: site.Roster.Members()[n], Roster: site.Roster.Beyond(nil), Runs: runs, Outbox: outbox}
}

// merge passes the phones through their files, and returns the export and its notes in order.
func merge(t *testing.T, phones ...bundle.Bundle) (report Report, export, notes string) {
	t.Helper()
	var pool Pool
	for _, b := range phones {
		b, err := bundle.Parse(b.Marshal())
		must(t, errors.Join(err, pool.Add(b)))
	}
	history, err := pool.Merge()
	must(t, err)
	var out bytes.Buffer
	must(t, history.WriteLines(&out))
	export = out.String()
	for line, err := range Lines(&out) {
		var body struct{ Text string }
		must(t, errors.Join(err, json.Unmarshal(line.Body, &body)))
		if !line.ForReview {
			notes += body.Text
		}
	}
	if len(notes) != history.Events {
		t.Errorf("wrote %q, and counted %d", notes, history.Events)
	}
	return history.Report, export, notes
}

func TestMergeFillsHolesAndCountsOnce(t *testing.T) {
	site := runtest.NewSite(t, 1, "amal", "bea", "chen")
	a, b, c, d := site.Write(0, "a"), site.Write(1, "b"), site.Write(0, "c"), site.Write(1, "d")
	page, tail := site.Stamp(a, b), site.Stamp(c, d).Only(run.Naming)
	site.OpenTerm()
	e := site.Write(1, "e")
	second := site.Stamp(d, e)
	f, g, h := site.Write(0, "f"), site.Write(0, "g"), site.Write(1, "h")
	f.Time, g.Time, h.Time = 20, 10, 30
	phones := []bundle.Bundle{
		phoneOf(site, 0, []event.Event{c, f, g}, page, tail),
		phoneOf(site, 1, []event.Event{e, h}, page.Only(run.Index), second),
		phoneOf(site, 0, []event.Event{c, f}), // an old image of the first
	}
	report, export, notes := merge(t, phones...)
	if want := (Report{Events: 8, Unstamped: 3, Unread: []string{"chen"}}); notes != "abcdefgh" || !reflect.DeepEqual(report, want) {
		t.Errorf("got %q and %+v", notes, report)
	}
	slices.Reverse(phones)
	if _, again, _ := merge(t, phones...); again != export {
		t.Errorf("in another order, the phones give\n%s\nand not\n%s", again, export)
	}
}

func TestMergeSaysWhatItLacksAndRefuses(t *testing.T) {
	site := runtest.NewSite(t, 1, "amal", "stolen")
	site.Stamp(site.Write(0, "a"))
	named, forged, held := site.Stamp(site.Write(0, "b")).Only(run.Index), site.Stamp(site.Write(0, "c")), site.Stamp(site.Write(0, "d"))
	forged.Seal.Time++
	thief := phoneOf(site, 1, []event.Event{site.Write(1, "x")}, held)
	site.Change(roster.Change{Revoke: thief.Self.Phone})
	report, _, notes := merge(t, thief, phoneOf(site, 0, nil, named, forged))
	if notes != "d" || report.Missing.Len() != 3 || report.ForReview != 1 || len(report.Aside) != 0 || len(report.Damage) != 1 {
		t.Errorf("got %q and %+v", notes, report)
	}

	var pool Pool
	must(t, pool.Add(thief))
	if err := pool.Add(phoneOf(runtest.NewSite(t, 2, "other"), 0, nil)); err == nil {
		t.Error("took phones of two sites")
	}
	if file := thief.Marshal(); !errors.Is(second(bundle.Parse(file[:len(file)-1])), bundle.ErrNotBundle) {
		t.Error("took part of a bundle")
	}
}

func TestAnExportCarriesWhatWasSeen(t *testing.T) {
	site := runtest.NewSite(t, 1, "amal", "bea")
	first := site.Stamp(site.Write(0, "a"), site.Write(0, "b"))
	offline := site.Write(1, "c")
	offline.Seen.All = event.Spans{first.Seal.Span().First().Span()}
	_, export, _ := merge(t, phoneOf(site, 1, []event.Event{offline}, first))
	var got []event.Spans
	for line, err := range Lines(strings.NewReader(export)) {
		must(t, err)
		got = append(got, line.Seen.All)
	}
	if want := []event.Spans{nil, nil, offline.Seen.All}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func second[T any](_ T, err error) error { return err }

func TestLinesNameTheFirstBadOne(t *testing.T) {
	const write = `{"type":"patient","key":"P-1","kind":"note","body":{}`
	good := "\ufeff" + write + `,"id":"1-1-1","position":"1.8:1"}` + "\r\n\r\n"
	for bad, want := range map[string]string{
		write + "}":          "not from an export",
		write + `,"id":"x"}`: "not an event id",
		write + `,"id":"1-1-0","position":"1.8:2"}`: "malformed",
		write: "not valid JSON",
	} {
		var errs []error
		for _, err := range Lines(strings.NewReader(good + bad + "\n" + good)) {
			errs = append(errs, err)
		}
		if len(errs) != 2 || errs[0] != nil || !strings.HasPrefix(errs[1].Error(), "line 3") || !strings.Contains(errs[1].Error(), want) {
			t.Errorf("%s: %v", bad, errs)
		}
	}
}
