package truth

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"testing"
)

func TestEveryAnswerIsRightOrVisiblyInDoubt(t *testing.T) {
	const sites, storiesOnEach = 8, 40
	var total Verdict
	for site := range uint64(sites) {
		for _, respelt := range []bool{false, true} {
			total.Add(Play(t, Sites(site*storiesOnSite, storiesOnEach)[0], Options{Respelt: respelt}))
		}
	}
	for _, finding := range total.Findings {
		t.Error(finding)
	}
	if total.Answers < 50*total.Stories || total.Doubted > total.Answers/20 {
		t.Errorf("%d stories gave %d answers, of which %d were excused as doubtful", total.Stories, total.Answers, total.Doubted)
	}
}

// Each file in testdata is a shrunk story that once got a wrong answer.
func TestStoriesThatOnceFailed(t *testing.T) {
	for _, name := range must(filepath.Glob("testdata/*.json")) {
		t.Run(filepath.Base(name), func(t *testing.T) {
			t.Parallel()
			story := decode[Story](must(os.ReadFile(name)))
			verdict := Play(t, []Story{story}, Options{})
			if ConditionsOf(story.Seed).hasHubs() {
				verdict.Add(Play(t, []Story{story}, Options{alone: true}))
			}
			if len(verdict.Findings) > 0 || verdict.Answers == 0 {
				t.Errorf("of %d answers, these are wrong: %v", verdict.Answers, verdict.Findings)
			}
		})
	}
}

func TestPlantedFaultsAreCaught(t *testing.T) {
	stories := Sites(200, 60)[0] // whose site has an outage
	if findings := Play(t, stories, Options{}).Findings; len(findings) > 0 {
		t.Fatalf("with no fault planted: %v", findings)
	}
	for _, c := range []struct{ name, view, pattern, replacement, caughtAs string }{
		{"a discharge is ignored", "write", `"kind":"discharge"`, `"kind":"note"`, "API chart: outcome"},
		{"a stop is ignored", "write", `"kind":"drug_order",("body":\{[^}]*"stop")`, `"kind":"note",$1`, "API chart: a finished order is offered"},
		{"the app's board lacks patients", appBoard, `"keys":\["P`, `"keys":["Q`, "app board: rows on the board"},
		{"the app's chart has an old triage", appChart, `"category":"red"`, `"category":"green"`, "app chart: triage"},
		{"an app with no server claims to lack nothing", appChart, `"complete":false`, `"complete":true`, "app chart: lacks nothing"},
		{"the list drops allergies, and raises an alert", apiBoard, `"allergies":\[\{[^\]]*\]`, `"to_sort":[{}]`, "API board: allergies"},
		{"a dose is due at the wrong time", apiChart, `"due_at":180`, `"due_at":179`, "API chart: when a dose is due: scheduled"},
		{"a hazard is left off the app's board", appBoard, `"hazards"`, `"others"`, "app board: hazards of blood"},
		{"a split is ignored", "write", `"kind":"split"`, `"kind":"note"`, "API chart: triage"},
		{"a flag is left off the app's board", appBoard, `"flag"`, `"other"`, "app board: flag"},
		{"the summary lacks a tourniquet", appPaper, `"tourniquet"`, `"other"`, "summary: tourniquets"},
		{"the balance is ten times too high", appFluids, `"in":(\d+)`, `"in":${1}0`, "fluid balance: fluids in"},
		{"a used unit stays in stock", bloodList, `"transfused"`, `"in_stock"`, "list of blood: a unit is in stock"},
		{"the report misses discharges", dailyReport, `"code":"36"`, `"code":"37"`, "daily report: arrivals and outcomes"},
		{"the export has the wrong outcome", patientsFile, `,home,`, `,left,`, "patients export: outcome"},
		{"FHIR leaves orders active", fhirFile, `"status":"(stopped|completed)"`, `"status":"active"`, "FHIR export: an order is active"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			pattern := regexp.MustCompile(c.pattern)
			planted := func(view string, data []byte) []byte {
				if view != c.view {
					return data
				}
				return pattern.ReplaceAll(data, []byte(c.replacement))
			}
			findings := Play(t, stories, Options{fault: planted}).Findings
			if !slices.ContainsFunc(findings, func(f Finding) bool { return f.Kind() == c.caughtAs }) {
				t.Errorf("it was not caught as %q; the findings are %v", c.caughtAs, findings)
			}
		})
	}
}

func TestAFailingStoryShrinksAndReplays(t *testing.T) {
	triage := regexp.MustCompile(`"kind":"triage"`)
	options := Options{fault: func(view string, data []byte) []byte {
		if view != "write" {
			return data
		}
		return triage.ReplaceAll(data, []byte(`"kind":"vitals"`))
	}}
	findings := Play(t, Sites(500, 30)[0], options).Findings
	i := slices.IndexFunc(findings, func(f Finding) bool { return f.Question == "triage" })
	if i < 0 {
		t.Fatalf("no story noticed that triages are lost: %v", findings)
	}
	shrunk := Shrink(t, Draw(findings[i].Seed), options)
	var read Story
	if err := json.Unmarshal([]byte(shrunk.String()), &read); err != nil || !reflect.DeepEqual(read, shrunk) {
		t.Fatalf("%v was read back as %v: %v", shrunk, read, err)
	}
	if again := Play(t, []Story{read}, options).Findings; len(read.Acts) != 2 || len(again) != 1 {
		t.Errorf("want a registration and a triage that still fail, got %v with %v", read, again)
	}
}

// This story fails only among others, whose records leave the phone behind the server's list of charts.
func TestACorrectedDischargeIsBackOnABoardThatIsBehind(t *testing.T) {
	if findings := Play(t, Sites(13088700, storiesOnSite)[0], Options{}).Findings; len(findings) > 0 {
		t.Error(findings)
	}
}

// This one too. The board then lacks the vital signs by way of which the discharge follows a tourniquet.
func TestADischargeWithNoServerClearsABoardThatLacksRoutineRecords(t *testing.T) {
	if findings := Play(t, Sites(42024600, storiesOnSite)[0], Options{}).Findings; len(findings) > 0 {
		t.Error(findings)
	}
}

// And this one. A phone still shows the earlier stay when a drink is typed, so the drink names that stay.
func TestAFluidThatNamesTheEarlierStayFollowsFiledCare(t *testing.T) {
	if findings := Play(t, Sites(52002400, storiesOnSite)[0], Options{}).Findings; len(findings) > 0 {
		t.Error(findings)
	}
}
