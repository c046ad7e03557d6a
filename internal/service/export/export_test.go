package export_test

import (
	"bytes"
	"encoding/csv"
	"errors"
	"flag"
	"io"
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/export"
)

var update = flag.Bool("update", false, "rewrite the files in testdata")

var gaps = export.Standing{State: "gaps", Detail: "3 events are missing.", Fingerprint: "00ff", At: clinictest.New().Now.UnixMilli()}

// story has every mapped kind, and bodies that are awkward for each format.
func story() *clinictest.Story {
	s := clinictest.New()
	s.Write(1, "P-1", "register", `{ "name" : "أمينة <b>",	"sex":"F","born":"1990-04-02","ward":3, "n":1.50 }`)
	s.Write(1, `=HYPERLINK("x")`, "register", `{"alias":"Mango River","born":"spring"}`)
	s.Write(1, `=HYPERLINK("x") P-1`, "merge", `{"into":"P-1"}`)
	s.Write(1, "P-1", "triage", `{"scheme":"START","category":"red"}`)
	s.Write(2, "P-1", "vitals", `{"pulse":120,"temp":"37.5","spo2":"low"}`)
	s.Write(2, "P-1", "allergy", `{"substance":"latex","reaction":"rash"}`)
	s.Write(2, "P-1", "correction", `{"target":%q}`, s.Write(2, "P-1", "allergy", `{}`))
	order := s.Write(1, "P-1", "drug_order", `{"drug":"ketamine","dose":"20 mg","route":"IV","every_h":4}`)
	s.Write(2, "P-1", "drug_dose", `{"drug":"ketamine","dose":"20 mg","route":"IV","order":%q,"by":"Nurse Li"}`, order)
	s.Write(2, "P-1", "drug_dose", `{"drug":"\u0000","dose":"NaN mg","given":false,"reason":"asleep","at":9e17}`)
	s.Write(1, "P-1", "drug_order", `{"stop":%q}`, order)
	s.Write(1, "P-1", "surgery", `{"procedure":"laparotomy","start":"2026-03-01T01:00:00Z","end":"2026-03-01T02:00:00Z"}`)
	s.Write(1, "G1", "blood_receive", `{"group":"O-","product":"red_cells"}`)
	s.Write(1, "P-1 G1", "transfusion", `{"volume_ml":300}`)
	s.Write(1, "G1", "drug_dose", `{}`)
	s.Write(1, "P-1", "note", `{"text":"@SUM(A1),\n\"quoted\""}`)
	s.Write(1, "P-1", "-observation", `{"resourceType":"Observation","code":{"text":"Height"}}`)
	s.Write(1, "P-1", "discharge", `{"outcome":"home"}`)
	s.Write(1, "P-2", "register", `{"born":1987}`)
	s.Write(2, "P-2", "vitals", `{"systolic":90,"resp":22,"spo2":91,"gcs":14,"pain":2.5}`)
	s.Write(2, "P-2", "vitals", `{"gcs":15}`)
	s.Write(1, "P-2", "drug_order", `{"drug":"cefazolin","every_h":"q8h"}`)
	s.Write(1, "P-2", "lab_panel", `{"hb":"5.1 g/dl","wbc":12,"malaria":"negative","result":"<5"}`)
	s.Write(1, "P-2", "lab_panel", `{}`)
	s.Write(1, "P-2", "fluid_balance", `{"iv_ml":500,"urine_ml":"a little"}`)
	s.Write(0, "P-2", "lab", `{"test":"INR","value":2.1}`)
	s.Write(0, "P-2", "lab", `{"resourceType":"Observation","status":"preliminary","category":[{}],"code":{"coding":[{"code":" "}]},"component":[{"valueInteger":1}]}`)
	s.Write(1, "k", "picture", `{"patient":"P-2","jpeg":"/9j/"}`)
	s.Entries[len(s.Entries)-1].Entities[0].Type = "picture"
	s.Write(1, "P-2", "photo", `{"picture":"k","text":"Left thigh"}`)
	s.Write(1, "P-2", "problem", `{"text":"Haemothorax","region":"chest","side":"left"}`)
	s.Write(1, "P-2", "problem", `{"closes":%q}`, s.Write(1, "P-2", "problem", `{"text":"Shock"}`))
	s.Write(1, "P-2", "correction", `{"target":%q}`, s.Write(1, "P-2", "problem", `{"text":"Burn"}`))
	s.Write(1, "P-2", "device", `{"device":"chest_drain","text":"32 Fr","side":"left"}`)
	s.Write(1, "P-2", "device", `{"closes":%q}`, s.Write(1, "P-2", "device", `{"device":"cannula"}`))
	s.Write(1, "P-2", "site_form", `{"form":"cholera","version":"2","title":"Cholera round","by":"Li","item":[`+
		`{"linkId":"out","text":"Losses","item":[{"linkId":"stools","text":"Stools","answer":[{"valueInteger":4}]}]},`+
		`{"linkId":"ors","text":"ORS","unit":"ml","answer":[{"valueQuantity":{"value":500,"unit":"ml","system":"http://unitsofmeasure.org","code":"mL"}}]},`+
		`{"linkId":"plan","text":"Plan","type":"choice","answer":[{"valueCoding":{"code":"B","display":"Plan B"}},{"valueString":"Zinc"}]},`+
		`{"linkId":"alert","text":"Alert","answer":[{"valueBoolean":false}]},`+
		`{"linkId":"next","text":"Next","answer":[{"valueDateTime":"2026-03-01T06:00:00.000Z"},{"valueDate":"2026-03-02"},{"valueTime":"06:30:00"}]}]}`)
	s.Write(0, "P-2", "site_form_column", `{"form":"a b","url":"not one","version":"1 2","item":[{"linkId":" ","item":[7],"answer":[`+
		`{"valueInteger":1.5},{"valueDecimal":"lots"},{"valueDate":"spring"},{"valueTime":"6:30:00"},{"valueDateTime":0},{},{"valueCoding":{"code":"a  b"}},`+
		`{"valueQuantity":{"value":1,"code":"mL"}},{"valueAttachment":{"url":"x"}}]},null]}`)
	s.Write(1, "P-2", "lab_panel", `{"results":{"pH":"7.02","Ionised calcium":"0.7 mmol/L"},"critical":["pH"]}`)
	s.Write(1, "P-2", "xray_report", `{"study":"Chest X-ray","report":"Lung up"}`)
	s.Write(0, "P-2", "xray_report", `{}`)
	return s
}

func write(t testing.TB, w io.Writer, name string, src export.Source) error {
	t.Helper()
	format, err := export.ParseFormat(name)
	if err != nil {
		t.Fatal(err)
	}
	return format.Write(w, src, gaps)
}

func exported(t *testing.T, name string) []byte {
	t.Helper()
	var out bytes.Buffer
	if err := write(t, &out, name, story()); err != nil {
		t.Fatal(err)
	}
	return out.Bytes()
}

func TestLinesReadBackAsTheSameWrites(t *testing.T) {
	lines := bytes.SplitAfter(exported(t, "jsonl"), []byte("\n"))
	for i, e := range story().Entries {
		got, err := event.ParseWrite(lines[i])
		if want := (event.Write{Entities: e.Entities, Kind: e.Kind, Body: e.Body}); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("line %d, %s: read back as %+v, %v", i+1, lines[i], got, err)
		}
	}
	const want = `{"type":"patient","key":"P-1","also":[{"type":"blood_unit","key":"G1"}],"kind":"transfusion","body":{"volume_ml":300},` +
		`"id":"00000001-00000000000e-1","author":"phone 1","position":"1.00000000:15","time":1772331240000,` +
		`"seen":{"all":[["1.00000000:1","1.00000000:14"]]},"stamped":1772331240000}` + "\n"
	if string(lines[14]) != want {
		t.Errorf("got  %swant %s", lines[14], want)
	}
}

func TestCSVRunsNoFormulaAndCarriesItsStanding(t *testing.T) {
	rows, err := csv.NewReader(bytes.NewReader(exported(t, "csv"))).ReadAll()
	if err != nil || len(rows) != len(story().Entries)+1 {
		t.Fatalf("%d rows, %v", len(rows), err)
	}
	for i, row := range rows[1:] {
		for _, cell := range row {
			if strings.IndexAny(cell, "=+-@") == 0 {
				t.Errorf("row %d has the formula %q", i+1, cell)
			}
		}
		if row[10] != string(story().Entries[i].Body) || row[11] != "gaps (may be incomplete)" || (row[9] == "true") != (i == 6 || i == 33) {
			t.Errorf("row %d ends %q", i+1, row[9:])
		}
	}
}

// web/test/fhir.test.js checks the same file with an outside validator.
func TestFHIRIsTheValidatedFile(t *testing.T) {
	const path = "testdata/story.ndjson"
	got := exported(t, "fhir")
	if *update {
		if err := os.WriteFile(path, got, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if want, err := os.ReadFile(path); err != nil || !bytes.Equal(got, want) {
		t.Errorf("the export differs from %s (%v); if that is meant, run with -update, and validate it again", path, err)
	}
}

func TestOnlyAPlainAmountBecomesAQuantity(t *testing.T) {
	for dose, want := range map[string]string{
		"20 mg": `{"value":20,"unit":"mg"}`, "0.5мг": `{"value":0.5,"unit":"мг"}`, "2": `{"value":2}`,
		"20 000 units": "", "10 to 20 mg": "", "1 ½ tablets": "", "2 x 500 mg": "", "1,5 g": `{"value":1.5,"unit":"g"}`, "1.2.3 g": "",
		"5.000 IU": "", "5,000 IU": "", "0.125 mg": `{"value":0.125,"unit":"mg"}`, "٢٫٥ mg": `{"value":2.5,"unit":"mg"}`,
	} {
		s, out := clinictest.New(), &strings.Builder{}
		s.Write(1, "P", "drug_dose", `{"dose":%q}`, dose)
		err := write(t, out, "fhir", s)
		if got := gjson.Get(out.String(), `..#(resourceType=="MedicationAdministration").dosage.dose`).Raw; err != nil || got != want {
			t.Errorf("%s: got %s, %v; want %s", dose, got, err, want)
		}
	}
}

func TestNothingIsLeftToDoOrCountedTwice(t *testing.T) {
	s, out := clinictest.New(), &strings.Builder{}
	give := func(order, dose string) event.ID {
		return s.Write(1, "P", "drug_dose", `{"order":%q,%s}`, s.Write(1, "P", "drug_order", "%s", order), dose)
	}
	give(`{}`, `"given":true`)
	give(`{}`, `"given":false`)
	give(`{"every_h":4}`, `"given":true`)
	s.Write(1, "P", "correction", `{"target":%q}`, give(`{}`, `"given":true`))
	give(`{"every_h":4}`, `"given":false`)
	s.Write(1, "P", "correction", `{"target":%q}`, give(`{}`, `"given":false`))
	delayed := s.Write(1, "P", "drug_order", `{}`)
	s.Write(1, "P", "drug_dose", `{"order":%q,"given":false}`, delayed)
	s.Write(1, "P", "drug_dose", `{"order":%q}`, delayed)
	s.Write(1, "P", "surgery", `{"addendum_to":%q}`, s.Write(1, "P", "surgery", `{"procedure":"laparotomy"}`))
	s.Write(1, "Q P", "merge", `{"into":"P"}`)
	if err := write(t, out, "fhir", s); err != nil {
		t.Fatal(err)
	}
	for resource, want := range map[string]string{
		"MedicationRequest": `["completed","on-hold","active","active","active","active","completed"]`,
		"Procedure":         `["completed"]`,
		"Encounter":         `["in-progress","entered-in-error"]`,
	} {
		if got := gjson.Get(out.String(), `..#(resourceType=="`+resource+`")#.status`).Raw; got != want {
			t.Errorf("%s: got %s, want %s", resource, got, want)
		}
	}
}

// An order whose first stamp died with its server is stamped again, after doses that were given against it.
func TestADoseCountsThoughItsOrderComesLater(t *testing.T) {
	s := clinictest.New()
	for _, order := range []string{`{}`, `{"every_h":4}`} {
		s.Write(2, "P", "drug_dose", `{"order":%q}`, s.NextID(1, 1))
		s.Write(1, "P", "drug_order", "%s", order)
	}
	if got := gjson.Get(exportOf(t, s, "fhir"), `..#(resourceType=="MedicationRequest")#.status`).Raw; got != `["completed","active"]` {
		t.Errorf("got %s", got)
	}
}

type fullDisk struct{}

func (fullDisk) Write([]byte) (int, error) { return 0, io.ErrShortWrite }

// A torn history cannot be read in the middle.
type torn struct{ *clinictest.Story }

func (h torn) Stretches() ([]func() ([]*event.Entry, error), error) {
	stretches, err := h.Story.Stretches()
	stretches[len(stretches)/2] = func() ([]*event.Entry, error) { return nil, io.ErrUnexpectedEOF }
	return stretches, err
}

func TestFailuresAreReported(t *testing.T) {
	for _, name := range []string{"jsonl", "csv", "fhir"} {
		if err := write(t, fullDisk{}, name, story()); !errors.Is(err, io.ErrShortWrite) {
			t.Errorf("%s to a full disk: %v", name, err)
		}
		if err := write(t, io.Discard, name, torn{story()}); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("%s of a torn history: %v", name, err)
		}
	}
	if _, err := export.ParseFormat("xml"); err == nil {
		t.Error("an unknown format was accepted")
	}
}

func BenchmarkExport(b *testing.B) {
	s, one := clinictest.New(), story().Entries
	for len(s.Entries) < 100_000 {
		s.Entries = append(s.Entries, one[3:6]...)
		s.Entries = append(s.Entries, one[9], one[16])
	}
	for _, name := range []string{"jsonl", "csv", "fhir"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if err := write(b, io.Discard, name, s); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.N*len(s.Entries))/b.Elapsed().Seconds(), "events/s")
		})
	}
}
