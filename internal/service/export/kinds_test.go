package export_test

import (
	"archive/zip"
	"encoding/base64"
	"encoding/csv"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"testing"
	"unicode/utf16"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/model/event"
)

var jpeg = "\xff\xd8\xff" + strings.Repeat("wound", 10_000)

// photograph writes a picture and then its photo, as the app does. It gives the photo.
func photograph(s *clinictest.Story, patient, key string) event.ID {
	s.Write(1, key, "picture", `{"patient":%q,"jpeg":%q}`, patient, base64.StdEncoding.EncodeToString([]byte(jpeg)))
	s.Entries[len(s.Entries)-1].Entities[0].Type = "picture"
	return s.Write(1, patient, "photo", `{"picture":%q,"text":"Left thigh"}`, key)
}

// amendedKinds has each of some kinds three times: as it was written, then corrected, then split off.
func amendedKinds() *clinictest.Story {
	s := clinictest.New()
	for _, fate := range []string{"kept", "corrected", "split"} {
		ids := []event.ID{
			photograph(s, "P", fate),
			s.Write(1, "P", "lab_panel", `{"hb":"5,1 g/dl","malaria":"2+"}`),
			s.Write(0, "P", "lab", `{"resourceType":"Observation","code":{"coding":[{"system":"http://loinc.org","code":"2823-3"}]},"valueQuantity":{"value":6.9,"unit":"mmol/L"}}`),
			s.Write(1, "P", "fluid_balance", `{"urine_ml":120}`),
		}
		for _, id := range ids {
			switch fate {
			case "corrected":
				s.Write(1, "P", "correction", `{"target":%q}`, id)
			case "split":
				s.Write(1, "P Q", "split", `{"into":"Q","records":[%q]}`, id)
			}
		}
	}
	return s
}

func TestResultsAndPicturesAreWhatFHIRExpectsAndFollowCorrectionsAndSplits(t *testing.T) {
	all := exportOf(t, amendedKinds(), "fhir")
	for query, each := range map[string]string{
		`#(code.coding.0.code=="hb")#.[status,subject.display,valueQuantity]`:                                     `{"value":5.1,"unit":"g/dl"}`,
		`#(code.coding.0.code=="malaria")#.[status,subject.display,valueString]`:                                  `"2+"`,
		`#(code.coding.0.code=="2823-3")#.[status,subject.display,valueQuantity.value]`:                           `6.9`,
		`#(component.0.code.coding.0.code=="urine_ml")#.[status,subject.display,component.0.valueQuantity.value]`: `120`,
		`#(content.0.attachment.contentType=="image/jpeg")#.[status,subject.display,content.0.attachment.data]`:   `"` + base64.StdEncoding.EncodeToString([]byte(jpeg)) + `"`,
	} {
		got := strings.ReplaceAll(gjson.Get(all, ".."+query).Raw, `"current"`, `"final"`)
		if want := fmt.Sprintf(`[["final","P",%s],["entered-in-error","P",%[1]s],["final","Q",%[1]s]]`, each); got != want {
			t.Errorf("%s: got %.300s", query, got)
		}
	}
}

func TestAPNGIsExportedAsOne(t *testing.T) {
	s, png := clinictest.New(), "\x89PNG\r\n\x1a\nchest"
	s.Write(1, "k", "picture", `{"patient":"P","png":%q}`, base64.StdEncoding.EncodeToString([]byte(png)))
	s.Entries[0].Entities[0].Type = "picture"
	s.Write(1, "P", "photo", `{"picture":"k"}`)
	attached := gjson.Get(exportOf(t, s, "fhir"), `..#(content.0.attachment.contentType=="image/png").content.0.attachment.data`).Str
	zipped := exportOf(t, s, "csv-zip")
	files, err := zip.NewReader(strings.NewReader(zipped), int64(len(zipped)))
	if err != nil {
		t.Fatal(err)
	}
	beside, err := fs.ReadFile(files, "pictures/"+s.Entries[0].ID.String()+".png")
	if attached != base64.StdEncoding.EncodeToString([]byte(png)) || string(beside) != png {
		t.Errorf("FHIR has %q, and the zip %q: %v", attached, beside, err)
	}
}

func TestNoCellOverflowsAndWhatItLacksIsAFileBesideIt(t *testing.T) {
	s := amendedKinds()
	s.Write(1, "P", "note", `{"text":%q}`, strings.Repeat("🩸", 17_000))
	zipped := exportOf(t, s, "csv-zip")
	files, err := zip.NewReader(strings.NewReader(zipped), int64(len(zipped)))
	if err != nil {
		t.Fatal(err)
	}
	read := func(name string) string {
		contents, err := fs.ReadFile(files, name)
		if err != nil {
			t.Fatal(err)
		}
		return string(contents)
	}
	rows, err := csv.NewReader(strings.NewReader(read("records.csv"))).ReadAll()
	if err != nil || read("records.csv") != exportOf(t, s, "csv") {
		t.Fatal("it is not the CSV export: ", err)
	}
	var pictures []string
	for i, row := range rows[1:] {
		cell := func(name string) string { return row[slices.Index(rows[0], name)] }
		if slices.ContainsFunc(row, func(c string) bool { return len(utf16.Encode([]rune(c))) > 32_767 }) || !gjson.Valid(cell("body")) {
			t.Errorf("the row of a %s does not fit, or its body is not JSON", cell("kind"))
		}
		whole, want := cell("body"), string(s.Entries[i].Body)
		if cell("file") != "" {
			whole = read(cell("file"))
		}
		if cell("kind") == "picture" {
			pictures, want = append(pictures, cell("patient")+" "+cell("struck")), jpeg
		}
		if whole != want {
			t.Errorf("a %s is not whole", cell("kind"))
		}
	}
	if want := []string{"P false", "P true", "Q false"}; !slices.Equal(pictures, want) {
		t.Errorf("the pictures' patients, and whether they are struck: %q", pictures)
	}
}

func TestAnAllergyThatNobodyAskedAboutIsCodedAsThat(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "allergy", `{"substance":"not known"}`)
	inFHIR(t, s, "AllergyIntolerance", "[code.coding.0.code,clinicalStatus.coding.0.code]", `[["1631000175102","inactive"]]`)
}
