package export_test

import (
	"archive/zip"
	"bytes"
	"io"
	"maps"
	"os"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/service/export"
)

func TestTheZipHasTheSameResourcesInOneFileForEachType(t *testing.T) {
	want := map[string]string{}
	for line := range bytes.Lines(exported(t, "fhir")) {
		want[gjson.GetBytes(line, "resourceType").Str+".ndjson"] += string(line)
	}
	format, _ := export.ParseFormat("fhir-zip")
	format.Scratch = t.TempDir()
	var out bytes.Buffer
	if err := format.Write(&out, story(), gaps); err != nil {
		t.Fatal(err)
	}
	files, err := zip.NewReader(bytes.NewReader(out.Bytes()), int64(out.Len()))
	if err != nil {
		t.Fatal(err)
	}
	got := map[string]string{}
	for _, file := range files.File {
		r, err := file.Open()
		if err != nil {
			t.Fatal(err)
		}
		text, err := io.ReadAll(r)
		if err != nil {
			t.Fatal(err)
		}
		got[file.Name] = string(text)
	}
	if len(files.File) != len(want) || !maps.Equal(got, want) {
		t.Errorf("the zip has %d files, of %d, or other resources", len(files.File), len(want))
	}
	if left, _ := os.ReadDir(format.Scratch); len(left) > 0 {
		t.Errorf("%v are left behind", left)
	}
}

func TestEachStayIsADatedEncounter(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"at":"2026-02-01T08:00:00Z"}`)
	s.Write(1, "P", "discharge", `{"outcome":"home","at":"2026-02-03T09:00:00Z"}`)
	s.Write(1, "P", "register", `{"ward":"A","at":"2026-02-10T10:00:00Z"}`)
	var out bytes.Buffer
	if err := write(t, &out, "fhir", s); err != nil {
		t.Fatal(err)
	}
	encounters := gjson.Get(out.String(), `..#(resourceType=="Encounter")#`)
	got := encounters.Get("#.[status,period.start,period.end]").Raw
	const want = `[["finished","2026-02-01T08:00:00Z","2026-02-03T09:00:00Z"],["in-progress","2026-02-10T10:00:00Z"]]`
	if got != want || !strings.HasSuffix(encounters.Get("1.id").Str, "-2") {
		t.Errorf("the encounters are %s", encounters.Raw)
	}
}
