package kinds_test

import (
	"os"
	"strings"
	"testing"

	"lifeboat/internal/clinic/kinds"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/service/english"
)

const handled = `"keep":"whole","send":"ward"`

func TestAFaultyDescriptorIsRefusedByName(t *testing.T) {
	for text, want := range map[string]string{
		`"send":"ward"`:                                                               `keep is ""`,
		`"keep":"whole"`:                                                              `send is ""`,
		`"keep":"recent","send":"ward"`:                                               "sent to its readers alone",
		handled + `,"traits":["shiny"]`:                                               `"shiny"`,
		handled + `,"enableWhen":[]`:                                                  `"enableWhen"`,
		handled + `,"fhir":{"shape":"x"}`:                                             "fhir.shape",
		handled + `,"referral":{"travels":"restated"}`:                                "lists fields",
		handled + `,"fields":[{"name":"a","type":"attachment"}]`:                      `"attachment"`,
		handled + `,"fields":[{"name":"a","type":"choice"}]`:                          "a has options",
		handled + `,"fields":[{"name":"a","type":"text"},{"name":"a","type":"text"}]`: "a name of its own",
		handled + `,"fields":[{"name":"a","type":"text","named_by":"b"}]`:             "named by b",
		handled + `,"fields":[{"name":"a","type":"text","likely":{"most":1}}]`:        "a has a range",
		handled + `,"fields":[{"name":"a","type":"expiry","label":"A"}],"form":{}`:    "on a form, the type of a",
		handled + `,"form":{"rows":[{"fields":["a"]}]}`:                               "the form has a",
		handled + `,"form":{"buttons":{"board":1}}`:                                   `"board"`,
		handled + `,"list":{}`:                                                        "a list must be essential",
		handled + `,"form":{"addendum":"a"}`:                                          "addendum_to",
		handled + `,"line":{"parts":[{"fields":["a"]}]}`:                              "the line has a",
		handled + `,"line":{"parts":[{"fields":["a"],"set":"ratio"}]}`:                "a ratio two",
	} {
		if _, err := kinds.Parse("x", []byte("{"+text+"}")); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", text, err, want)
		}
	}
}

func TestANewKindHasALineWithNoCodeAndNoCatalogue(t *testing.T) {
	d, err := kinds.Parse("cholera", []byte(`{`+handled+`,"line":{"title":"Cholera round"},"fields":[
		{"name":"stools","type":"decimal","said":"stools"},
		{"name":"ors","type":"decimal","said":"ORS","unit":"ml"},
		{"name":"plan","type":"choice","said":"plan","options":["A","B","C"]},
		{"name":"review","type":"dateTime","said":"review"}]}`))
	if err != nil {
		t.Fatal(err)
	}
	r := record.Draft("cholera", []byte(`{"ors":"٥٠٠","plan":"b","review":"2026-03-01T06:00:00Z"}`))
	if got := english.Of(r.Line(d)); got != "Cholera round: ORS 500 ml, plan B, review 1 Mar 2026 06:00 UTC" {
		t.Errorf("got %q", got)
	}
}

func TestTheManualHasEachKindAndItsFields(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/reference/records.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, d := range kinds.All {
		name := "`" + d.Kind + "`"
		if !strings.Contains(string(manual), name) || strings.Contains(string(manual), name+" ●") != (d.Keep == kinds.Essential) {
			t.Errorf("the manual lacks %s, or is wrong about whether it is essential", d.Kind)
		}
		_, rest, _ := strings.Cut(string(manual), "\n| "+name)
		row, _, _ := strings.Cut(rest, "\n")
		for _, f := range d.Fields {
			if f.Label != "" && f.Name != "note" && !strings.Contains(row, "`"+f.Name+"`") { // any record may have a note
				t.Errorf("the manual's row for %s lacks %s", d.Kind, f.Name)
			}
		}
	}
}
