package usbcopy

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"runtime"

	"lifeboat/internal/storage/durable"
)

// CardName is the file on the stick that says what to do with it.
const CardName = "THE SERVER HAS DIED.txt"

// ProgramName is the file on the stick that is the program, for the system of the server that wrote it.
func ProgramName() string {
	if runtime.GOOS == "windows" {
		return "lifeboat.exe"
	}
	return "lifeboat"
}

// scratchName is where the program and the card are written first. It is inside the copy's folder, which one server
// has locked and where nobody looks for a program. Whatever a crash leaves of it is replaced by the next try.
const scratchName = "unfinished"

// pack puts the program and the card beside a copy's folder, so that the stick and the kit are all that a blank machine needs.
func pack(copyDir string, card []byte) error {
	dir := filepath.Dir(copyDir)
	scratch := filepath.Join(copyDir, scratchName)
	self, err := os.Executable()
	if err != nil {
		return err
	}
	program, err := os.ReadFile(self)
	if err != nil {
		return err
	}
	heading := "The program in this folder is for " + runtime.GOOS + " on " + runtime.GOARCH + ".\n\n"
	return errors.Join(
		writeIfChanged(filepath.Join(dir, CardName), scratch, append([]byte(heading), card...)),
		writeIfChanged(filepath.Join(dir, ProgramName()), scratch, program),
	)
}

// writeIfChanged spares the stick, and mends a file that has rotted.
func writeIfChanged(path, scratch string, data []byte) error {
	if old, err := os.ReadFile(path); err == nil && bytes.Equal(old, data) {
		return nil
	}
	return durable.WriteVia(path, scratch, data, 0o755)
}
