package zones

import (
	"archive/zip"
	"io/fs"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestEveryNameIsOneThatGoItselfHas(t *testing.T) {
	root, err := exec.CommandContext(t.Context(), "go", "env", "GOROOT").Output()
	if err != nil {
		t.Fatal(err)
	}
	own, err := zip.OpenReader(filepath.Join(strings.TrimSpace(string(root)), "lib", "time", "zoneinfo.zip"))
	if err != nil {
		t.Fatal(err)
	}
	defer own.Close()
	for name := range strings.FieldsSeq(names) {
		if _, err := fs.Stat(own, name); err != nil || Load(name) == nil {
			t.Errorf("%s cannot be loaded everywhere: %v", name, err)
		}
	}
}

func TestAMachinesOwnNameIsReadAsTheSharedOneOrNotAtAll(t *testing.T) {
	for text, want := range map[string]string{
		"posix/Africa/Nairobi": "Africa/Nairobi", "right/UTC": "UTC", "africa//nairobi": "Africa/Nairobi",
		"localtime": "", "posixrules": "", "Local": "", "": "",
	} {
		if got := Name(text); got != want {
			t.Errorf("%q is read as %q", text, got)
		}
	}
}
