package internal_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func readMap(t *testing.T) string {
	t.Helper()
	text, err := os.ReadFile("../docs/internals/code-map.md")
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestTheMapNamesEveryPackage(t *testing.T) {
	text := readMap(t)
	files, _ := filepath.Glob("*/*/*.go")
	seen := map[string]bool{"clinictest": true}
	for _, file := range files {
		name := filepath.Base(filepath.Dir(file))
		if !seen[name] && !strings.Contains(text, "`"+name+"`") && !strings.Contains(text, "/"+name+"`") {
			t.Errorf("docs/internals/code-map.md does not name %s", filepath.Dir(file))
		}
		seen[name] = true
	}
}

func TestEveryFileOnTheMapExists(t *testing.T) {
	for _, quoted := range regexp.MustCompile("`(\\w+/\\w+\\.go)`").FindAllStringSubmatch(readMap(t), -1) {
		found := false
		for _, folder := range []string{"..", ".", "*", "*/*", "core/*/*"} {
			matches, _ := filepath.Glob(filepath.Join(folder, quoted[1]))
			found = found || len(matches) > 0
		}
		if !found {
			t.Errorf("docs/internals/code-map.md names %s, which does not exist", quoted[1])
		}
	}
}
