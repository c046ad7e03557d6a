package app

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

func (a offline) writeDrawn(keys, kind, body string) event.ID {
	var named []string
	for key := range strings.FieldsSeq(keys) {
		entity := clinictest.Entity(key)
		named = append(named, fmt.Sprintf(`"type":%q,"key":%q`, entity.Type, entity.Key))
	}
	also := ""
	if len(named) > 1 {
		also = `"also":[{` + named[1] + `}],`
	}
	id := ask[event.ID](a, "write", fmt.Sprintf(`{%s,%s"kind":%q,"body":%s}`, named[0], also, kind, body))
	a.settle()
	return id
}

// stateOf is what a line of the board shows.
func stateOf(s clinic.Summary) []any {
	return []any{s.Identity, s.Triage, s.Place, s.Allergies, s.Due, s.Discharged}
}

// factsOf has no id or time, in which two histories of the same writes differ.
func factsOf(s clinic.Summary) []any {
	return []any{s.Identity, s.Triage.Category, s.Place, len(s.Allergies), len(s.Due), len(s.DueUnknown), s.Discharged}
}

func TestTheBoardAndThePaperAgreeWithTheFullChartThroughRestarts(t *testing.T) {
	for seed := uint64(0); seed < uint64(4**seeds) && !t.Failed(); seed++ {
		synctest.Test(t, func(t *testing.T) { agreeWithNoServer(t, seed) })
	}
}

// agreeWithNoServer draws writes, restarts of the app, and days that pass while it is open or closed.
func agreeWithNoServer(t *testing.T, seed uint64) {
	r := rand.New(rand.NewPCG(seed, 5))
	a, ward := newOffline(t), clinictest.NewWard(seed)
	stamped, twin := clinictest.New(), clinictest.NewWard(seed) // the same writes, as a server would have them
	same := func(what string, got, want any) {
		t.Helper()
		if !reflect.DeepEqual(got, want) {
			t.Errorf("seed %d: %s: got %+v, and the chart has %+v", seed, what, got, want)
		}
	}
	twinOf := map[string]string{"new": "new"} // the names that the app gives stays, in the other history
	aWhile := func() time.Duration { return pick(r, 0, 0, time.Hour, 26*time.Hour, 40*24*time.Hour) }
	for range 5 {
		for range 6 {
			time.Sleep(time.Second)
			stamped.Now = time.Now()
			ward.Step(stamped.Now, a.writeDrawn)
			twin.Step(stamped.Now, func(keys, kind, body string) event.ID {
				outbox := a.outbox()
				written := outbox[len(outbox)-1].Event
				if stay := gjson.GetBytes(written.Body, "stay"); stay.Exists() {
					body = string(withField([]byte(body), "stay", twinOf[stay.Str]))
				}
				id := stamped.Write(1, keys, kind, "%s", body)
				stamped.Entries[len(stamped.Entries)-1].Fields = written.Fields.WithEdges(nil, nil)
				twinOf[written.ID.String()] = id.String()
				return id
			})
		}
		var before []Chart
		for _, key := range ward.Keys {
			before = append(before, a.chartOf(key))
		}
		if r.IntN(2) == 0 {
			a = a.idle(aWhile())
		}
		a.tidyAfter(aWhile())
		board := ask[[]clinic.Summary](a, "board", "null")
		for i, key := range ward.Keys {
			chart := a.chartOf(key)
			same(key+" before the break", stateOf(before[i].Summary), stateOf(chart.Summary))
			whole, _ := clinic.Site{Read: stamped.Read, Kin: stamped.SiteKin(), Doubt: record.Doubt{Offline: true}}.Patient(key)
			same(key+" with no server", factsOf(chart.Summary), factsOf(whole.Summary))
			same(key+"'s records", kindsOf(chart), kindsOf(Chart{Patient: *whole}))
			paper := ask[Paper](a, "paper", fmt.Sprintf("%q", key))
			stillOpen := slices.DeleteFunc(paper.Orders, func(o drugs.Order) bool { return o.Lapsed && chart.Discharged != "" })
			same(key+"'s paper", []any{stillOpen, paper.Discharge != nil}, []any{chart.Orders, chart.Discharged != ""})
			row := slices.IndexFunc(board, func(s clinic.Summary) bool { return slices.Contains(s.Keys, chart.Keys[0]) })
			same(key+" is on the board", row >= 0, chart.InCare())
			if row >= 0 {
				same(key+"'s line", stateOf(board[row]), stateOf(chart.Summary))
			}
		}
	}
}
