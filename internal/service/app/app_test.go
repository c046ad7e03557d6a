package app

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/english"
	"lifeboat/internal/storage/store/memstore"
)

// These tests have no server. Those with one are in web/test, in a real browser.

type offline struct {
	*App
	t              *testing.T
	records, cache *memstore.Store
}

func noServer(context.Context, string) (transport.Link, error) { return nil, errors.New("no network") }

func openOffline(t *testing.T, records, cache *memstore.Store) offline {
	a, err := Open(Config{Store: records, Cache: cache, Dial: noServer})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(a.Close)
	return offline{a, t, records, cache}
}

func newOffline(t *testing.T) offline {
	records := memstore.New()
	if err := phone.Create(records, wire.Invitation{}, rand.Reader); err != nil {
		t.Fatal(err)
	}
	return openOffline(t, records, memstore.New())
}

// ask goes through JSON, as the screens do.
func ask[Out any](a offline, method, argument string) (out Out) {
	a.t.Helper()
	result, err := a.Call(method, []byte(argument))
	if err == nil {
		err = json.Unmarshal(result, &out)
	}
	if err != nil {
		a.t.Fatalf("%s: %v", method, err)
	}
	return out
}

func (a offline) write(key, kind, fields string) event.ID {
	a.t.Helper()
	id := ask[event.ID](a, "write", fmt.Sprintf(`{"type":"patient","key":%q,"kind":%q,%s}`, key, kind, fields))
	a.settle()
	return id
}

func (a offline) settle() {
	for ask[Status](a, "work", `{}`).Busy {
		continue
	}
}

func (a offline) boardKeys() (keys []string) {
	for _, s := range ask[[]clinic.Summary](a, "board", "null") {
		keys = append(keys, s.Key)
	}
	return keys
}

func TestTheBoardFollowsWrites(t *testing.T) {
	a := newOffline(t)
	var merge event.ID
	for _, step := range []struct {
		do   func()
		want string
	}{
		{func() { a.write("P-1", "register", `"body":{}`) }, "P-1"},
		{func() { a.write("P-2", "triage", `"body":{"category":"red"}`) }, "P-2 P-1"},
		{func() {
			merge = a.write("P-2", "merge", `"also":[{"type":"patient","key":"P-1"}],"body":{"into":"P-1"}`)
		}, "P-1"},
		{func() { a.write("P-2", "discharge", `"body":{}`) }, ""},
		{func() {
			a.write("P-2", "correction", fmt.Sprintf(`"also":[{"type":"patient","key":"P-1"}],"body":{"target":"%s"}`, merge))
		}, "P-1"},
	} {
		if step.do(); strings.Join(a.boardKeys(), " ") != step.want {
			t.Fatalf("the board is %q, want %q", a.boardKeys(), step.want)
		}
	}
}

func TestAWardHasItsPatientsHoweverItIsSpelt(t *testing.T) {
	if s := (clinic.Summary{Records: 1, Whereabouts: stays.Whereabouts{Place: stays.Place{Ward: "Ward 3"}}}); !concerns(s, "3") || concerns(s, "4") {
		t.Error(`a patient in "Ward 3" must be on the board of ward 3, and no other`)
	}
}

func TestLosingTheCacheLosesNothing(t *testing.T) {
	a := newOffline(t)
	id := a.write("P-1", "register", `"body":{"name":"Imani"}`)
	a.Close()
	if kept := openOffline(t, a.records.Clone(), a.cache.Clone()); len(kept.boardKeys()) != 1 {
		t.Error("the board was not there before any work")
	}
	b := openOffline(t, a.records, memstore.New())
	b.settle()
	chart := ask[Chart](b, "chart", `{"key":"P-1","lines":10}`)
	if len(b.boardKeys()) != 1 || chart.Name != "Imani" || chart.States[id] != event.Local || chart.Complete {
		t.Errorf("the board is %q, and the chart %+v", b.boardKeys(), chart)
	}
}

func TestAFullDiskIsNeverCalledRecorded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, dose := newOffline(t), `"body":{"drug":"ketamine"},"form":"one"`
		a.records.SetFull(true)
		var pressing sync.WaitGroup
		for range 2 {
			pressing.Go(func() {
				if a.write("P-1", "drug_dose", dose); a.records.Dirty() {
					t.Error("a write was answered before the disk had it")
				}
			})
		}
		doses := func() int { return len(ask[Chart](a, "chart", `{"key":"P-1","lines":10}`).Timeline) }
		if time.Sleep(time.Minute); doses() != 0 {
			t.Error("the chart shows a dose that the disk does not have")
		}
		a.records.SetFull(false)
		if pressing.Wait(); doses() != 1 {
			t.Errorf("two presses left %d doses", doses())
		}
	})
}

func TestAChartWithoutItsStartIsCalledPartial(t *testing.T) {
	a := newOffline(t)
	a.write("P-1", "vitals", `"body":{"pulse":80}`)
	if chart := ask[Chart](a, "chart", `{"key":"P-1"}`); !strings.Contains(english.Of(chart.Lacks), "may lack allergies") {
		t.Errorf("it says %q", english.Of(chart.Lacks))
	}
}

func TestAProductCodeIsNeededOnlyToTellUnitsApart(t *testing.T) {
	a, label := newOffline(t), `{"number":"G123498654321H","patient":"P"}`
	receive := `{"type":"blood_unit","key":"G123498654321-%s","kind":"blood_receive","body":{}}`
	ask[event.ID](a, "write", fmt.Sprintf(receive, "E0336V00"))
	if check := a.checkUnit(label); check.Key != "G123498654321-E0336V00" {
		t.Errorf("got %q", check.Key)
	}
	ask[event.ID](a, "write", fmt.Sprintf(receive, "E0701V00"))
	if check := a.checkUnit(label); check.Key != "G123498654321" || !strings.Contains(english.Each(check.Findings.Texts())[0], "could be") {
		t.Errorf("it guessed between two units: %+v", check)
	}
}

func TestReceivingAUnitAgainDrawsAWarning(t *testing.T) {
	a := newOffline(t)
	warnings := func(code string) string {
		label := fmt.Sprintf(`{"number":"G123498654321H","code":%q,"receiving":true}`, code)
		return strings.Join(english.Each(a.checkUnit(label).Findings.Texts()), " ")
	}
	first := warnings("")
	ask[event.ID](a, "write", `{"type":"blood_unit","key":"G123498654321-E0336V00","kind":"blood_receive","body":{"group":"AB+","product":"red_cells"}}`)
	if again, other := warnings(""), warnings("E0701V00"); first != "" || !strings.Contains(again, "AB+ red cells") || other != "" {
		t.Errorf("a new unit draws %q, the same one %q, and another product %q", first, again, other)
	}
}

func TestBadCallsAreRefused(t *testing.T) {
	joined, blank := newOffline(t), openOffline(t, memstore.New(), memstore.New())
	for _, c := range []struct {
		app                    offline
		method, argument, want string
	}{
		{joined, "write", `{"type":"patient","key":"","kind":"note","body":{}}`, `"key" is missing`},
		{joined, "chart", `[]`, "cannot unmarshal"},
		{joined, "lookAt", `"127.0.0.1:99999"`, "an address looks like"},
		{joined, "lookAt", `"http://10.0.0.1:7443"`, "an address looks like"},
		{blank, "scan", `{"width":9,"pixels":"AAAA"}`, "picture is empty"},
		{joined, "other", `null`, "no call named"},
		{blank, "join", `"https://example.test/"`, "not a join link"},
		{blank, "board", `null`, "not joined"},
		{blank, "work", `{}`, "not joined"},
	} {
		if _, err := c.app.Call(c.method, []byte(c.argument)); err == nil || !strings.Contains(english.Error(err).Error(), c.want) {
			t.Errorf("%s %s: got %v, want %q", c.method, c.argument, err, c.want)
		}
	}
}

func TestAFormHearsOfOthersDosesOnce(t *testing.T) {
	a, focus := newOffline(t), `{"focus":{"type":"patient","key":"P"}}`
	ask[Chart](a, "chart", `{"key":"P"}`)
	others := clinictest.New()
	others.Write(1, "P", "drug_dose", `{"drug":"morphine"}`)
	others.Write(1, "P", "vitals", `{}`)
	for _, want := range []string{"Given: morphine", ""} {
		a.report(phone.Output{Charts: []phone.Chart{{Chart: wire.Chart{Entity: patient("P"), Recent: 1}, Entries: others.Entries}}})
		if got := strings.Join(english.Each(ask[Status](a, "work", focus).News), "; "); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestAFormIsToldWhenThereIsMoreNewsThanItShows(t *testing.T) {
	a, others := newOffline(t), clinictest.New()
	ask[Chart](a, "chart", `{"key":"P"}`)
	others.Write(1, "P", "allergy", `{"substance":"morphine"}`)
	for range mostNews {
		others.Write(1, "P", "drug_dose", `{}`)
	}
	for _, want := range []int{mostNews + 1, 0} {
		a.report(phone.Output{Charts: []phone.Chart{{Chart: wire.Chart{Entity: patient("P"), Recent: 1}, Entries: others.Entries}}})
		news := english.Each(ask[Status](a, "work", `{"focus":{"type":"patient","key":"P"}}`).News)
		if len(news) != want || want > 0 && !strings.Contains(news[want-1], "Go back to the chart") {
			t.Errorf("got %q, want %d lines", news, want)
		}
	}
}

func TestAChartSaysWhenCareFromPaperWasGiven(t *testing.T) {
	a, taken := newOffline(t), time.Date(2026, time.March, 1, 2, 56, 0, 0, time.UTC)
	now := a.write("P", "register", `"body":{}`)
	dose := a.write("P", "drug_dose", fmt.Sprintf(`"body":{"at":%q}`, taken.Format(time.RFC3339)))
	vitals := a.write("P", "vitals", fmt.Sprintf(`"body":{"pulse":80,"at":%d}`, taken.UnixMilli()))
	if at := ask[Chart](a, "chart", `{"key":"P","lines":10}`).At; at[dose] != taken.UnixMilli() || at[now] != 0 {
		t.Errorf("the chart has %v", at)
	}
	if at := ask[[]Chart](a, "handover", "null")[0].At; at[vitals] != taken.UnixMilli() {
		t.Errorf("the handover sheet has %v", at)
	}
}
