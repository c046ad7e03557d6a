package languages

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"testing"
)

// A mistyped key would reach the screen as it is.
func TestTheAppNamesOnlyKeysThatExist(t *testing.T) {
	key := regexp.MustCompile(`(\bt\(\s*)?"(([a-z]+)\.[\w.]+)"`)
	app := os.DirFS("../app")
	found := 0
	err := fs.WalkDir(app, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".js" || path.Dir(name) == "built" {
			return err
		}
		script, err := fs.ReadFile(app, name)
		for _, m := range key.FindAllStringSubmatch(string(script), -1) {
			if _, noArea := fs.Stat(folders, "en/"+m[3]+".json"); noArea != nil && m[1] == "" {
				continue
			}
			found++
			if Builtin(English).messages[m[2]] == "" {
				t.Errorf("%s names %s, which is not in the English catalogue", name, m[2])
			}
		}
		return err
	})
	if err != nil || found == 0 {
		t.Fatalf("found %d keys: %v", found, err)
	}
}
