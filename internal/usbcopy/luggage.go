package usbcopy

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"runtime"

	"github.com/natefinch/atomic"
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

// pack puts the program and the card beside the copy, so that the stick and the kit are all that a blank machine needs.
func pack(dir string, card []byte) error {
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
		writeIfChanged(filepath.Join(dir, CardName), append([]byte(heading), card...)),
		writeIfChanged(filepath.Join(dir, ProgramName()), program),
	)
}

// writeIfChanged spares the stick, and mends a file that has rotted.
func writeIfChanged(path string, data []byte) error {
	if old, err := os.ReadFile(path); err == nil && bytes.Equal(old, data) {
		return nil
	}
	if err := atomic.WriteFile(path, bytes.NewReader(data)); err != nil {
		return err
	}
	_ = os.Chmod(path, 0o755) // a FAT stick has no modes, and the card copies the program off it
	return nil
}
