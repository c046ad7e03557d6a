package questionnaire_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/tidwall/gjson"
	"golang.org/x/text/encoding/unicode"

	"lifeboat/internal/clinic/questionnaire"
	"lifeboat/internal/format/siteforms"
	"lifeboat/web/languages"
)

const stools = `{"linkId":"stools","text":"Stools","type":"integer"}`

func cholera(more, items string) string {
	return `{"resourceType":"Questionnaire","title":"Cholera round",` + more + `"item":[` + items + `]}`
}

func withItem(more string) string { return cholera("", `{"linkId":"a","text":"A",`+more+`}`) }

func parse(t *testing.T, file string) []questionnaire.Questionnaire {
	t.Helper()
	forms, err := questionnaire.Parse([]byte(file))
	if err != nil {
		t.Fatal(err)
	}
	return forms
}

func TestWhatIsNotSupportedIsRefusedByName(t *testing.T) {
	const hl7 = "http://hl7.org/fhir/StructureDefinition/"
	for file, want := range map[string]string{
		withItem(`"type":"string","enableWhen":[{"question":"b"}]`):                        `"Cholera round", item "a": enableWhen is not supported`,
		withItem(`"type":"choice","answerValueSet":"http://x"`):                            "answerValueSet is not",
		withItem(`"type":"string","initial":[{"valueString":"x"}]`):                        "initial is not",
		withItem(`"type":"string","readOnly":true`):                                        "readOnly is not",
		withItem(`"type":"attachment"`):                                                    `the type "attachment" is not`,
		withItem(`"type":"string","type":"url"`):                                           "type twice",
		withItem(`"type":"string","repeats":true`):                                         "repeats is supported only",
		withItem(`"type":"string","required":"yes"`):                                       "required cannot be",
		withItem(`"type":"string","item":[` + stools + `]`):                                "an item inside a question",
		withItem(`"type":"choice"`):                                                        "needs answerOption",
		withItem(`"type":"choice","answerOption":[{"valueDate":"2026"}]`):                  "answerOption.valueDate is not",
		withItem(`"type":"choice","answerOption":[{}]`):                                    "label on each option",
		withItem(`"type":"quantity"`):                                                      "questionnaire-unit",
		withItem(`"type":"decimal","extension":[{"url":"http://x/calculated"}]`):           `"http://x/calculated" is not`,
		withItem(`"type":"date","extension":[{"url":"` + hl7 + `minValue"}]`):              "minValue is supported only",
		withItem(`"type":"display"`):                                                       "no question",
		cholera(`"contained":[{}],`, stools):                                               "contained is not",
		cholera(`"modifierExtension":[{}],`, stools):                                       "modifierExtension is not",
		cholera(`"id":"a/b",`, stools):                                                     `the id "a/b"`,
		cholera("", stools+","+stools):                                                     "the same linkId",
		cholera("", strings.Repeat(`{"type":"group","item":[`, 9)+strings.Repeat(`]}`, 9)): "deep",
		"[" + cholera("", stools) + "," + cholera("", stools) + "]":                        "another form in the file",
		`{"resourceType":"Patient"}`:                                                       `"Patient"`,
		`{"resourceType":"Bundle"}`:                                                        "no Questionnaire",
		"{\n\n]":                                                                           "line 3 is not JSON",
		"<Questionnaire/>":                                                                 "XML",
		"PK\x03\x04\xff":                                                                   "spreadsheet",
		" ":                                                                                "empty",
		strings.Repeat(" ", questionnaire.LargestFile+1):                                   "at most",
	} {
		if _, err := questionnaire.Parse([]byte(file)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.200s: got %v, want %q", file, err, want)
		}
	}
}

func TestAFileAsABuilderSavesItReadsLikeACleanOne(t *testing.T) {
	want := parse(t, cholera("", stools))
	untidy := cholera(`"meta":{"profile":["x"]},"status":"draft","publisher":"MoH",`+"\r\n",
		`{"linkId":"stools","text":" Stools","type":"integer","required":false,"readOnly":false,"enableWhen":[],"code":[{"code":"1"}]}`)
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(untidy)
	for _, file := range []string{"\ufeff" + untidy, utf16, "[" + untidy + "]", string(questionnaire.Bundle(want))} {
		if got := parse(t, file); !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
}

func TestTitlesInAnotherScriptGiveDifferentIDs(t *testing.T) {
	named := func(title string) string {
		return parse(t, strings.Replace(cholera("", stools), "Cholera round", title, 1))[0].ID
	}
	if a, b := named("الكوليرا 1"), named("الحصبة 1"); a == b || named("Cholera round") != "cholera-round" {
		t.Errorf("got %s and %s", a, b)
	}
}

// load gives the id, the version and the status of each form that a file changed.
func load(shelf siteforms.Shelf, forms []questionnaire.Questionnaire) (changed string, err error) {
	revision, err := questionnaire.Revise(shelf, forms)
	for _, setting := range revision.Settings {
		name := strings.TrimPrefix(setting.Name, siteforms.Prefix)
		if shelf[name] != "" {
			return "", fmt.Errorf("%s was replaced", name)
		}
		shelf[name] = setting.Value
	}
	for _, form := range revision.Changed {
		changed += form.ID + " " + form.Version + " " + form.Status
	}
	return changed, err
}

func TestEachChangeHasAVersionOfItsOwn(t *testing.T) {
	shelf, vomits := siteforms.Shelf{}, strings.ReplaceAll(stools, "tools", "ick")
	for i, step := range [][2]string{
		{string(questionnaire.Bundle(questionnaire.InForce(shelf))), ""},
		{cholera(`"version":"1",`, stools), "cholera-round 1 active"},
		{cholera("", stools), ""},
		{cholera(`"version":"1",`, vomits), "cholera-round 2 active"},
		{cholera(`"version":"1",`, vomits), ""},
		{cholera(`"status":"retired",`, vomits), "cholera-round 2 retired"},
		{cholera(`"version":"2027a",`, stools), "cholera-round 2027a active"},
		{cholera(`"id":"consent","version":"lifeboat-1",`, stools), "consent 1 active"},
	} {
		if got, err := load(shelf, parse(t, step[0])); got != step[1] || err != nil {
			t.Errorf("step %d changed %q (%v), want %q", i, got, err, step[1])
		}
	}
	if got := fmt.Sprintf("%s", shelf.Latest()); len(shelf.Latest()) != 2 || !strings.Contains(got, "2027a") {
		t.Errorf("phones are given %s", got)
	}
	if got := questionnaire.InForce(shelf); len(got) != len(questionnaire.Shipped())+1 || got[1].Title != "Cholera round" {
		t.Errorf("the site's consent has not replaced the shipped one: %+v", got[1])
	}
}

func TestASiteWithNoRoomLeftCanStillWithdrawAForm(t *testing.T) {
	shelf, random := siteforms.Shelf{}, rand.New(rand.NewPCG(1, 1))
	var last []questionnaire.Questionnaire
	for {
		next := parse(t, cholera(fmt.Sprintf(`"description":"%x",`, random.Perm(1000)), stools))
		if _, err := load(shelf, next); err != nil {
			break
		}
		last = next
	}
	if size := shelf.Size(); size > siteforms.Budget || size < siteforms.Budget-4000 {
		t.Errorf("it stopped at %d bytes", size)
	}
	last[0].Status = questionnaire.Retired
	if changed, err := load(shelf, last); err != nil || !strings.HasSuffix(changed, "retired") {
		t.Errorf("got %q, %v", changed, err)
	}
}

func TestEachShippedFormSaysWhoWroteItAndIsTranslated(t *testing.T) {
	var catalogue map[string]string
	if err := json.Unmarshal(languages.Files()["en.json"], &catalogue); err != nil {
		t.Fatal(err)
	}
	symbol := regexp.MustCompile(`^(%|g|ml|mmHg|cmH₂O|PEEP|(Fi|Sp|EtC)O₂)$`)
	wording := regexp.MustCompile(`"(?:title|description|text|valueString|display)": ("[^"]*")`)
	for _, match := range wording.FindAllSubmatch(questionnaire.Bundle(questionnaire.Shipped()), -1) {
		if text := gjson.ParseBytes(match[1]).Str; catalogue["term.form."+text] != text && !symbol.MatchString(text) {
			t.Errorf("the catalogue lacks %q", text)
		}
	}
	for _, form := range questionnaire.Shipped() {
		if !strings.Contains(form.Description, "A language model wrote") {
			t.Errorf("%s does not say who wrote it", form.ID)
		}
	}
}

func TestTheManualsExampleLoads(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/reference/forms.md")
	if err != nil {
		t.Fatal(err)
	}
	_, rest, _ := strings.Cut(string(manual), "```json")
	example, _, _ := strings.Cut(rest, "```")
	if forms := parse(t, example); len(forms[0].Item) != 2 {
		t.Errorf("got %+v", forms)
	}
}

func FuzzAFormThatIsTakenIsTakenAgainUnchanged(f *testing.F) {
	f.Add(questionnaire.Bundle(questionnaire.Shipped()[:2]))
	f.Add([]byte(cholera("", stools)))
	f.Fuzz(func(t *testing.T, file []byte) {
		if forms, err := questionnaire.Parse(file); err == nil {
			saved := string(questionnaire.Bundle(forms))
			if again := string(questionnaire.Bundle(parse(t, saved))); again != saved {
				t.Errorf("%s became %s", saved, again)
			}
		}
	})
}

func TestTheFormThatWasLoadedLastIsInForceThoughAnotherServerHasMoreVersions(t *testing.T) {
	record := func(shelf siteforms.Shelf, text string) {
		revision, err := questionnaire.Revise(shelf, parse(t, text))
		if err != nil {
			t.Fatal(err)
		}
		for _, setting := range append(revision.Settings, revision.InForce...) {
			shelf[strings.TrimPrefix(setting.Name, siteforms.Prefix)] = setting.Value
		}
	}
	describe := func(text string) string { return cholera(fmt.Sprintf(`"description":%q,`, text), stools) }
	for _, last := range []string{"first", "night"} {
		day, night := siteforms.Shelf{}, siteforms.Shelf{}
		for _, text := range []string{"first", "second", "third"} {
			record(day, describe(text))
		}
		record(night, describe("first"))
		delete(night, "cholera-round/in-force") // so that only the next load can say
		record(night, describe(last))
		maps.Copy(day, night) // the later value of each setting stands
		if onPhones, onServer := fmt.Sprintf("%s", day.Latest()), string(questionnaire.Bundle(questionnaire.InForce(day))); !strings.Contains(onPhones, last) || strings.Contains(onServer, "third") {
			t.Errorf("after %q, phones are given %s", last, onPhones)
		}
	}
}
