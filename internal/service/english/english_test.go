package english_test

import (
	"encoding/json"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/kinds"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
	"lifeboat/internal/service/english"
	"lifeboat/web/languages"
)

// eachMessageInSource visits every call that makes a message, with its code and the names of its values.
func eachMessageInSource(t *testing.T, visit func(code string, names []string)) {
	err := filepath.WalkDir("../..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for node := range ast.Preorder(file) {
			call, isCall := node.(*ast.CallExpr)
			if !isCall {
				continue
			}
			literal := func(i int) string {
				text, _ := strconv.Unquote(types.ExprString(call.Args[i]))
				return text
			}
			switch types.ExprString(call.Fun) {
			case "phrase.Label":
				visit(literal(0), []string{"value"})
			case "phrase.Say", "phrase.Error":
				var names []string
				for i := 1; i < len(call.Args); i += 2 {
					names = append(names, literal(i))
				}
				visit(literal(0), names)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

// labelsOf gives every key that a descriptor names, or that is made of its options and routes.
func labelsOf(d *kinds.Descriptor) (labels []kinds.Label) {
	for _, f := range d.Fields {
		labels = append(labels, f.Label, f.Said)
		for _, option := range f.Options {
			if f.Terms != "" {
				labels = append(labels, kinds.Label("term."+f.Terms+"."+option))
			}
			if f.OptionLabels != "" {
				labels = append(labels, kinds.Label(f.OptionLabels+option))
			}
		}
		if f.Balance != nil {
			labels = append(labels, kinds.Label("term.fluid."+f.Balance.Route))
		}
	}
	if d.Form != nil {
		labels = append(labels, d.Form.Title, d.Form.Button)
		for _, row := range d.Form.Rows {
			labels = append(labels, row.Heading, row.Hint)
		}
	}
	if d.List != nil {
		labels = append(labels, d.List.Heading, d.List.Since, d.List.Until, d.List.Close, d.List.Closed)
	}
	if d.Line != nil {
		labels = append(labels, d.Line.Title, d.Line.Addendum, d.Line.Empty)
		for _, part := range d.Line.Parts {
			labels = append(labels, part.Name, part.Say)
		}
	}
	return slices.DeleteFunc(labels, func(label kinds.Label) bool { return label == "" })
}

func TestAKindHasANounOnlyIfTheCatalogueHasOne(t *testing.T) {
	for _, d := range kinds.All {
		for _, code := range []string{"kind.one", "kind.many"} {
			worded := english.Of(phrase.Coded(code, "value", d.Kind)) != english.Of(phrase.Coded(code, "value", "other"))
			if worded != (d.Noun > 0) {
				t.Errorf("%s has the noun %d, and %s words it: %t", d.Kind, d.Noun, code, worded)
			}
		}
	}
}

func TestTheCatalogueHasExactlyTheMessagesThatTheEngineMakes(t *testing.T) {
	var catalogue map[string]string
	if err := json.Unmarshal(languages.Files()["en.json"], &catalogue); err != nil {
		t.Fatal(err)
	}
	used := map[string]bool{"comma": true, "semicolon": true, "colon": true, "and": true, "or": true}
	eachMessageInSource(t, func(code string, names []string) {
		used[code] = true
		message := catalogue[phrase.Area+code]
		before, _, _ := strings.Cut(message, " select,") // whose cases look like values
		var takes []string
		for _, match := range regexp.MustCompile(`\{(\w+)[,}]`).FindAllStringSubmatch(regexp.MustCompile(`(one|other) \{`).ReplaceAllString(before, ""), -1) {
			takes = append(takes, match[1])
		}
		slices.Sort(takes)
		slices.Sort(names)
		if message == "" || !slices.Equal(slices.Compact(takes), names) {
			t.Errorf("the engine gives %q the values %q, and the catalogue has %q", code, names, message)
		}
	})
	for _, d := range kinds.All {
		for _, label := range labelsOf(d) {
			if catalogue[string(label)] == "" {
				t.Errorf("the descriptor of %s has the label %q, which the catalogue lacks", d.Kind, label)
			}
			used[strings.TrimPrefix(string(label), phrase.Area)] = true
		}
	}
	for key := range catalogue {
		if code, ours := strings.CutPrefix(key, phrase.Area); ours && !used[code] {
			t.Errorf("the engine never says %q", key)
		}
	}
}

func TestFillLeavesNoCodeInJSON(t *testing.T) {
	late := phrase.Say("alert.lateDoses", "count", 1200)
	p := &clinic.Patient{Summary: clinic.Summary{Alerts: []record.Alert{{Text: late}}}, Vitals: &record.Record{Text: phrase.Label("sign.pulse", "")}}
	p.Surgeries = []*record.Record{{Text: phrase.Capital(phrase.Label("surgery.team", "{count} # '{x}'"))}}
	english.Fill(p)
	if got := p.Alerts[0].Text + "|" + p.Surgeries[0].Text; got != "1200 doses arrived late|Team: {count} # '{x}'" {
		t.Errorf("got %q", got)
	}
}

func BenchmarkALineOfVitalSigns(b *testing.B) {
	r := record.NewRecord(&event.Entry{Event: event.Event{Kind: "vitals", Body: []byte(`{"pulse":88,"systolic":120,"diastolic":80,"resp":16,"spo2":97,"temp":37.1}`)}})
	for b.Loop() {
		english.Of(clinic.Describe(r))
	}
}
