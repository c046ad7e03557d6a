package usbcopy

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// What the stick holds at any moment is what a server that was killed then would leave.
func TestTheStickNeverShowsHalfAProgram(t *testing.T) {
	stick := t.TempDir()
	copyDir := filepath.Join(stick, "copy")
	leftover := filepath.Join(copyDir, scratchName)
	if os.Mkdir(copyDir, 0o700) != nil || os.WriteFile(leftover, []byte("from a crash"), 0o600) != nil {
		t.Fatal("cannot prepare the stick")
	}
	self, err := os.Stat(os.Args[0])
	if err != nil {
		t.Fatal(err)
	}
	done := make(chan error, 1)
	go func() { done <- pack(copyDir, []byte("card")) }()
	for packing := true; packing; {
		packing = len(done) == 0
		files, _ := os.ReadDir(stick)
		for _, file := range files {
			if !slices.Contains([]string{"copy", CardName, ProgramName()}, file.Name()) {
				t.Errorf("the stick shows %q", file.Name())
			}
		}
		program, err := os.Stat(filepath.Join(stick, ProgramName()))
		if err == nil && program.Size() != self.Size() || err != nil && !packing {
			t.Errorf("the program is not all there: %v", err)
		}
	}
	if err := <-done; err != nil {
		t.Fatal(err)
	}
	if left, _ := os.ReadDir(copyDir); len(left) > 0 {
		t.Errorf("%q is left over", left[0].Name())
	}
}
