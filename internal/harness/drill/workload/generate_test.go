package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
)

func ridgeback(events int) Params {
	return Params{Seed: 5, Events: events, HistoryHours: 72, Phones: 180, Wards: 6}
}

func collect(t *testing.T, src Source) (events []Event) {
	t.Helper()
	for e, err := range src {
		if err != nil {
			t.Fatal(err)
		}
		events = append(events, e)
	}
	return events
}

func saved(t *testing.T, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "events.jsonl")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func dumped(t *testing.T, p Params) string {
	t.Helper()
	var text bytes.Buffer
	if err := Dump(&text, Generate(p)); err != nil {
		t.Fatal(err)
	}
	return text.String()
}

func TestGeneratedLinesReadBackAsTheSameEvents(t *testing.T) {
	p := ridgeback(20_000)
	p.WritesPerS, p.RunS = 2, 100
	if !reflect.DeepEqual(collect(t, Generate(p)), collect(t, File(saved(t, dumped(t, p)), p.Phones))) {
		t.Error("the events differ")
	}
	other := p
	if other.Seed++; dumped(t, other) == dumped(t, p) {
		t.Error("the seed makes no difference")
	}
}

func TestEveryPhraseCanBeExpanded(t *testing.T) {
	for name, r := range phrases() {
		if len(r.choices) == 0 {
			t.Errorf("{%s} is used, but not defined", name)
		}
	}
}

func TestTheSiteLooksLikeAHospital(t *testing.T) {
	const events = 200_000
	size, atHome, writes, wards, kinds := 0, 0, map[string]int{}, map[string]string{}, map[string]int{}
	for _, e := range collect(t, Generate(ridgeback(events))) {
		key := e.Write.Entities[0].Key
		size += len(e.Text) + 1
		if kinds[e.Write.Kind]++; e.Write.Kind == "register" {
			var body struct{ Ward string }
			_ = json.Unmarshal(e.Write.Body, &body)
			wards[key] = body.Ward
		}
		if wards[key] == WardName(e.Phone%6) {
			atHome++
		}
		if e.Write.Entities[0].Type == "patient" {
			writes[key]++
		}
		if (e.Write.Kind == "transfusion") != (len(e.Write.Entities) == 2) {
			t.Fatalf("wrong entities: %s", e.Text)
		}
	}
	counts, busiest := slices.Sorted(maps.Values(writes)), 0
	for _, n := range counts[len(counts)*9/10:] {
		busiest += n
	}
	if size/events < 240 || size/events > 260 || busiest < events*4/10 || atHome < events*8/10 || atHome > events*95/100 {
		t.Errorf("%d bytes a line; %d writes on the busiest tenth; %d in the author's ward", size/events, busiest, atHome)
	}
	if len(kinds) != 15 || kinds["register"] != len(writes) || kinds["discharge"] < 100 {
		t.Errorf("%d patients, and kinds %v", len(writes), kinds)
	}
}

func TestRateAndAbsentPhones(t *testing.T) {
	p := ridgeback(1000)
	p.WritesPerS, p.RunS = 20, 600
	p.Able = func(phone int, _ float64) bool { return phone != 7 }
	history, live, byPhone := 0, 0, map[int]int{}
	for _, e := range collect(t, Generate(p)) {
		switch {
		case e.Phone == 7, e.T > p.RunS, e.T < -72*3600:
			t.Fatalf("should not be written: %s", e.Text)
		case e.T < -LeadInS:
			history++
			continue
		}
		byPhone[e.Phone]++
		live++
	}
	if history != 1000 || live < 23_000 || live > 25_000 {
		t.Errorf("%d in the history, and %d live", history, live)
	}
	for phone, writes := range byPhone {
		if mean := live / len(byPhone); writes < mean*2/3 || writes > mean*4/3 {
			t.Errorf("phone %d made %d writes, and the mean is %d", phone, writes, mean)
		}
	}
}

// A sample packs about 2% less well than the whole history, hence the margin below 7.
func TestTheLinesPackNoBetterThanSevenToOne(t *testing.T) {
	p, cache := ridgeback(40_000), t.TempDir()
	p.HistoryHours = 2.4
	size, err := ReferenceSize(t.Context(), Generate(p), cache)
	if errors.Is(err, ErrNoXZ) {
		t.Skip(err)
	}
	if ratio := float64(len(dumped(t, p))) / float64(size); err != nil || ratio < 6 || ratio > 6.75 {
		t.Errorf("ratio %.2f: %v", ratio, err)
	}
	t.Setenv("PATH", "")
	if again, err := ReferenceSize(t.Context(), Generate(p), cache); again != size || err != nil {
		t.Errorf("the cache gave %d, not %d: %v", again, size, err)
	}
	if _, err := ReferenceSize(t.Context(), Generate(ridgeback(1)), cache); !errors.Is(err, ErrNoXZ) {
		t.Errorf("with no xz: %v", err)
	}
}

func TestNoPhoneWritesForAllThoseThatHaveLeft(t *testing.T) {
	const events, serving = 20_000, 20
	p := Params{Events: events, HistoryHours: 1, Phones: 400, Newcomers: 400 - serving, Wards: 2}
	p.Able = func(phone int, _ float64) bool { return phone < serving }
	writes := map[int]int{}
	for e, err := range Generate(p) {
		if err != nil {
			t.Fatal(err)
		}
		writes[e.Phone]++
	}
	if fair := events / serving; len(writes) != serving || writes[0] > fair*5/4 {
		t.Errorf("%d phones wrote, and the first made %d writes where its part is %d", len(writes), writes[0], fair)
	}
}
