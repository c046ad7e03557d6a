package server_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/cases"
	"lifeboat/internal/storage/store/memstore"
)

var earlyStories = flag.Uint64("early-stories", 0, "has TestEarlyAnswersAreTheFinalOnes draw the histories up to this seed")

// earlySeeds have shown faults, unless others are asked for.
func earlySeeds() (seeds []uint64) {
	if *earlyStories == 0 {
		return []uint64{27, 55}
	}
	for n := range *earlyStories {
		seeds = append(seeds, n+1)
	}
	return seeds
}

// drawnHistory has wards begin one after another over some days. Staff mostly write on the latest, and now and then on any.
func drawnHistory(t *testing.T, seed uint64) *site {
	s, random := newSite(t, shortPaged, make([]phone.Config, 3)...), rand.New(rand.NewPCG(seed, 0))
	write := func(keys, kind, body string) event.ID {
		var entities []event.Entity
		if seed%4 != 0 { // a chart with two spellings is in no snapshot
			keys = strings.ToUpper(keys)
			if kind == "split" {
				body = strings.NewReplacer(`"p-`, `"P-`, `"q-`, `"Q-`, `"u-`, `"U-`).Replace(body)
			}
		}
		for _, key := range strings.Fields(keys) {
			if entities = append(entities, patientNamed(key)); key[0] == 'G' {
				entities[len(entities)-1].Type = record.UnitType
			}
		}
		id := must(s.phones[random.IntN(3)].Write(s.now, event.Write{Entities: entities, Kind: kind, Body: []byte(body)}))
		s.run(60 * time.Millisecond)
		return id
	}
	others := [][2]string{
		{"problem", `{"text":"Burn"}`}, {"device", `{"device":"chest_drain"}`}, {"note", `{"text":"Awake"}`},
		{"vitals", `{"pulse":150,"systolic":70,"resp":30}`}, {"vitals", `{"temp":37}`}, {"vitals", `{"weight":20}`},
		{"tourniquet", `{"site":"left leg"}`}, {"task", `{"text":"Dressing"}`}, {"discharge", `{"outcome":"home"}`},
	}
	var wards []*clinictest.Ward
	for n := range longPages*shortPage - random.IntN(6*shortPage) {
		if n%40 == 0 {
			wards = append(wards, clinictest.NewWard(uint64(len(wards))))
		}
		ward := wards[len(wards)-1]
		if random.IntN(5) == 0 {
			ward = wards[random.IntN(len(wards))]
		}
		if other := others[random.IntN(len(others))]; random.IntN(4) == 0 {
			write(ward.Keys[random.IntN(len(ward.Keys))], other[0], other[1])
		} else {
			ward.Step(time.UnixMilli(s.now.Wall), write)
		}
		s.now.Wall += random.Int64N(10 * time.Minute.Milliseconds())
	}
	s.syncAll()
	return s
}

type rowsByKey map[string]map[string]any

// rowsOf gives nil for a list that says that it is partial.
func rowsOf(t *testing.T, read func(use func(cases.List) error) error) (rows rowsByKey) {
	check(t, read(func(list cases.List) error {
		if list.Unread > 0 {
			return nil
		}
		rows = rowsByKey{}
		return list.Each(func(row *cases.Row) error {
			var fields map[string]any
			err := json.Unmarshal(row.JSON, &fields)
			rows[fmt.Sprint(fields["key"])] = fields
			return err
		})
	}))
	return rows
}

func TestEarlyAnswersAreTheFinalOnes(t *testing.T) {
	for _, seed := range earlySeeds() {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := drawnHistory(t, seed)
			s.cfg.Care = cases.Care()
			s.replace()
			board := func(x *cases.Index) rowsByKey {
				return rowsOf(t, func(use func(cases.List) error) error { return x.Board(t.Context(), "", time.Now(), use) })
			}
			blood := func(x *cases.Index) rowsByKey {
				return rowsOf(t, func(use func(cases.List) error) error { return x.Blood(t.Context(), true, time.Now(), use) })
			}
			var earlyBoard, earlyBlood rowsByKey
			var earlyReport *cases.Report
			at := 0
			var first *census.List
			f := listFollower{site: s, list: &census.List{}}
			s.jobsInATick = 2
			s.passes = func(m wire.Message) bool {
				if _, ok := m.(*wire.Chunk); ok {
					s.now.Mono += 20 * time.Millisecond
					s.now.Wall += 20
				}
				return true
			}
			s.afterJob = func() {
				if f.follow(); first == nil && f.list.Early() && !f.list.Partial() {
					first = f.list
				}
				if earlyBoard != nil || !cases.CanBeEarly(s.server) {
					return
				}
				x := s.index(memstore.NewFileCache(), "")
				x.Pace.ChartsInAStep, x.Pace.ShortBacklog = 1000, 1000
				board(x)
				if earlyBoard = board(x); earlyBoard != nil {
					earlyBlood, at = blood(x), s.server.Status().Events
					if cases.CanReportEarly(s.server, "") {
						if report, err := x.CurrentReport(t.Context(), "", time.Time{}); err == nil {
							earlyReport = &report
						}
					}
				}
			}
			s.connect(s.phones...)
			s.run(10 * time.Second)
			s.afterJob = nil
			x := s.index(memstore.NewFileCache(), "")
			x.CatchUp(t.Context())
			t.Logf("%v: early at %d of %d: %d rows, %d units, report %v, list %v", s.server.Status().State, at, s.server.Status().Events, len(earlyBoard), len(earlyBlood), earlyReport != nil, first != nil)
			compareRows(t, "board", earlyBoard, board(x))
			compareRows(t, "blood", earlyBlood, blood(x))
			for key, row := range board(x) {
				if first != nil && !accountsFor(first, row["keys"].([]any)) {
					t.Errorf("the first list lacks a wristband of %s", key)
				}
			}
			if earlyReport != nil {
				final := must(x.Report(t.Context(), earlyReport.Day, time.Time{}))
				got, want := string(must(json.Marshal(earlyReport.Report))), string(must(json.Marshal(final.Report)))
				if got != want {
					t.Errorf("the early report has\n%s\nwhere the final one has\n%s", rowsOnlyIn(got, want), rowsOnlyIn(want, got))
				}
			}
		})
	}
}

func compareRows(t *testing.T, what string, early, final rowsByKey) {
	if early == nil {
		return
	}
	if got, want := slices.Sorted(maps.Keys(early)), slices.Sorted(maps.Keys(final)); !slices.Equal(got, want) {
		t.Errorf("%s keys: early %v, final %v", what, got, want)
		return
	}
	for key, row := range final {
		for _, r := range []map[string]any{row, early[key]} {
			var due []string
			for _, f := range []string{"due", "due_unknown"} {
				list, _ := r[f].([]any)
				for _, d := range list {
					due = append(due, fmt.Sprint(d.(map[string]any)["drug"], d.(map[string]any)["at"]))
				}
				delete(r, f)
			}
			slices.Sort(due)
			r["dues"] = due
			delete(r, "missing")
			delete(r, "rivals")
			list, _ := r["alerts"].([]any)
			var ids []string
			for _, a := range list {
				a := a.(map[string]any)
				ids = append(ids, fmt.Sprint(a["id"], a["acknowledged"]))
			}
			r["alerts"] = ids
		}
		all := maps.Clone(row)
		maps.Copy(all, early[key])
		for field := range all {
			if !reflect.DeepEqual(row[field], early[key][field]) {
				t.Errorf("%s field %s of %s: early %s, final %s", what, field, key, must(json.Marshal(early[key][field])), must(json.Marshal(row[field])))
			}
		}
	}
}

func rowsOnlyIn(report, other string) []string {
	return slices.DeleteFunc(strings.Split(report, `{"code"`), func(row string) bool { return strings.Contains(other, row) })
}

// accountsFor reports whether a list has all of a patient's wristbands, or says that it is still gathering one. A patient
// who has come back since the snapshot may have others, which only their old pages name.
func accountsFor(list *census.List, keys []any) bool {
	all := true
	for _, key := range keys {
		band := patientNamed(key.(string))
		_, listed := list.Find(band)
		if listed && !list.Ready(band) {
			return true
		}
		all = all && listed
	}
	return all
}
