package scenario

import (
	"encoding/json"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"lifeboat/internal/harness/drill/workload"
)

func parsed(t *testing.T, text string) *Scenario {
	t.Helper()
	s, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestSelectors(t *testing.T) {
	for text, want := range map[string][]int{
		"all": {0, 1, 2, 3, 4, 5, 6, 7}, "3": {3}, "0-1, 5": {0, 1, 5}, "1-179/3,2": {1, 2, 4, 7}, "9": nil,
	} {
		if s, err := ParseSelector(text); err != nil || !slices.Equal(s.List(8), want) {
			t.Errorf("%q selects %v, want %v: %v", text, s.List(8), want, err)
		}
	}
	for _, text := range []string{"5-2", "1-4/0", "1,", "-1", "some", "3/2"} {
		if _, err := ParseSelector(text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func TestOmittedFieldsHaveDefaults(t *testing.T) {
	s := parsed(t, "\ufeff"+`{"colour":1,"timeline":[{"at_s":9,"do":"server_starts"},{"do":"server_dies"}]}`)
	want := []Step{dies(0, "A", "destroyed"), starts(9, "B", "blank", "same")}
	if !reflect.DeepEqual(s.Timeline, want) || !s.Custody || s.RunS != 609 || s.RetentionOf(3).MaxMB != 16 || s.Radio()[0].MbitS != 20 {
		t.Errorf("got %+v", s)
	}
	if len(s.Warnings) != 1 || !strings.Contains(s.Warnings[0], "colour") {
		t.Errorf("warnings: %q", s.Warnings)
	}
}

func TestFaultsAreNamed(t *testing.T) {
	steps := func(text string) string { return `{"timeline":[` + text + `]}` }
	for _, c := range [][2]string{
		{"{\n\"seed\": 1,,}", "line 2: not valid JSON"},
		{"", "not valid JSON"},
		{`[]`, "one JSON object"},
		{`{"phones":{"count":"ten"}}`, "phones.count cannot be a JSON string"},
		{`{"phones":{"count":0}}`, "phones.count is 0"},
		{`{"retention":[{"scope":"bed"}]}`, "retention[0]: scope"},
		{`{"retention":[{"phones":"1..4"}]}`, "does not select phones"},
		{`{"channels":[{"loss":1}]}`, "loss is 1"},
		{`{"channels":[{"phones":"0-5"}]}`, "phone 6 is on none"},
		{steps(`{"do":"flood"}`), `do is "flood"`},
		{steps(`{"do":"server_dies","server":"B"}`), "not running"},
		{steps(`{"do":"server_starts","server":"A"}`), "running already"},
		{steps(`{"do":"server_dies"},{"do":"server_starts","disk":"own"}`), "no disk of its own"},
		{steps(`{"do":"server_starts","disk":"image:x"}`), "no earlier server_backup"},
		{steps(`{"do":"server_backup","image":"a/../b"}`), "an image's name"},
		{steps(`{"do":"phone_restored","phones":"1","image":"x"}`), "no earlier phone_backup"},
		{steps(`{"at_s":4,"do":"phone_lost"}`), "phone_lost at 4 s: it needs phones"},
		{steps(`{"do":"phone_roams","phones":"1","channel":"x"}`), `channel is "x"`},
		{steps(`{"do":"phone_changes_side","phones":"1"}`), "no earlier partition"},
	} {
		if _, err := Parse([]byte(c[0])); err == nil || !strings.Contains(err.Error(), c[1]) {
			t.Errorf("%s: got %v, want %q", c[0], err, c[1])
		}
	}
}

func TestWhoCanWrite(t *testing.T) {
	s := parsed(t, `{"phones":{"count":5},"local_hour_at_zero":3,
		"shifts":[{"phones":"0","start_hour":20,"hours":12,"off_shift":"away"}],
		"timeline":[{"at_s":10,"do":"phone_wiped","phones":"1"},{"at_s":30,"do":"phone_joins","phones":"1,5"},
		{"at_s":10,"do":"phone_asleep","phones":"2","for_s":5},{"at_s":10,"do":"phone_lost","phones":3},
		{"at_s":10,"do":"phone_offline","phones":"4"},{"at_s":1,"do":"server_dies"},{"at_s":8,"do":"server_starts"}]}`)
	p := s.Workload()
	for at, want := range map[float64][]int{
		-8 * 3600: {1, 2, 3, 4}, 0: {0, 1, 2, 3, 4}, 12: {0, 4}, 20: {0, 2, 4}, 40: {0, 1, 2, 4, 5}, 6 * 3600: {1, 2, 4, 5},
	} {
		if got := slices.DeleteFunc(All.List(p.Phones), func(n int) bool { return !p.Able(n, at) }); !slices.Equal(got, want) {
			t.Errorf("at %v s, %v can write, want %v", at, got, want)
		}
	}
	if !slices.Equal(s.Outages(), []workload.Period{{From: 1, To: 8}}) {
		t.Errorf("outages: %v", s.Outages())
	}
}

func TestTheBenchScenariosAndTheDefaultLoadCleanly(t *testing.T) {
	if s := Default(); len(s.Warnings) > 0 {
		t.Error(s.Warnings)
	}
	paths, _ := filepath.Glob("../../../../bench/scenarios/*.json")
	if len(paths) == 0 {
		t.Fatal("bench/scenarios has none")
	}
	for _, path := range paths {
		if s, err := Load(path); err != nil || len(s.Warnings) > 0 {
			t.Errorf("%s: %v, %+v", path, err, s)
		}
	}
}

func TestDrawsAreSmallRepeatableAndCoverEveryAction(t *testing.T) {
	drawn := map[Action]bool{}
	for seed := range uint64(2000) {
		s := Draw(seed)
		text, err := json.Marshal(s)
		if err != nil || !reflect.DeepEqual(parsed(t, string(text)), Draw(seed)) || len(s.Warnings) > 0 {
			t.Fatalf("seed %d does not repeat cleanly: %v %q", seed, err, s.Warnings)
		}
		events := s.Events + int(s.WritesPerS*(workload.LeadInS+s.RunS))
		if outages := s.Outages(); len(s.Timeline) > 10 || events > 5000 || len(outages) > 0 && outages[len(outages)-1].To > s.RunS {
			t.Fatalf("seed %d is too big, or ends with no server: %s", seed, text)
		}
		for _, step := range s.Timeline {
			drawn[step.Do] = drawn[step.Do] || seed < 200
		}
	}
	for _, action := range Actions {
		if !drawn[action] {
			t.Errorf("the first 200 seeds never draw %s", action)
		}
	}
}
