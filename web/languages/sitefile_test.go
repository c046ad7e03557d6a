package languages

import (
	"bytes"
	"maps"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestAnEditedFileGivesOnlyWhatWasChanged(t *testing.T) {
	own := map[string]string{"tabs.ward": "Unité <A & B>"}
	file := bytes.ReplaceAll(SiteFile("fr", own), []byte("\n"), []byte("\r\n"))
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(file)
	for _, saved := range [][]byte{file, append([]byte("\ufeff"), file...), utf16} {
		if got, err := ReadSiteFile("fr", saved); err != nil || !maps.Equal(got, own) {
			t.Errorf("got %v, %v", got, err)
		}
	}
}

func TestABadFileIsRefusedWithItsCause(t *testing.T) {
	for _, c := range []struct{ tag, file, want string }{
		{"French", `{}`, "not a language's tag"},
		{"fr", "", "line 1 is not JSON"},
		{"fr", "{\n\"tabs.ward\": \"Salle\"\n\"tabs.find\": \"x\"}", "line 3 is not JSON"},
		{"fr", `null`, "one JSON object"},
		{"fr", `{"tabs": {"ward": "Salle"}}`, "one JSON object"},
		{"fr", "{\"tabs.ward\": \"Unit\xe9\"}", "save it as UTF-8"},
		{"fr", strings.Repeat(" ", LargestFile+1), "at most"},
		{"fr", `{"tabs.wrad": "Salle"}`, `"tabs.wrad": no message has this key`},
		{"fr", `{"tabs.ward": " "}`, "it is empty"},
		{"fr", `{"patient.allergic": "Allergique"}`, "leaves out {substances}"},
		{"fr", `{"patient.bed": "Lit {lit}"}`, "it has {lit}"},
		{"fr", `{"patient.bed": "Lit {bed"}`, "braces"},
		{"fr", `{"patient.allergic": "Pas d'{substances}"}`, "apostrophe"},
		{"fr", `{"list.records": "{n, plural, one {# saisie}}"}`, "a case named other"},
		{"sw", `{"tabs.ward": "Wodi"}`, "needs its own name"},
		{"fa", `{"language.name": "فارسی", "language.direction": "right"}`, "ltr or rtl"},
		{"fr", `{"language.dates": "fr_FR"}`, "not a language's tag"},
	} {
		if got, err := ReadSiteFile(c.tag, []byte(c.file)); got != nil || err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%.60s: got %v, want %q", c.file, err, c.want)
		}
	}
}
