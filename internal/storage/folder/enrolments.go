package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"lifeboat/internal/storage/durable"
)

// laterEnrolments is where the app keeps a phone's folder for each time that it joined a site after the first.
const laterEnrolments = "sites"

// A device's folder has an empty file with this prefix for each of those. It sorts before the stores, so a copy that was stopped
// after the first enrolment still names the others.
const enrolmentMark = "also-"

// enrolmentMarkOf gives the folder and the name of that file, and whether a folder lies where a later enrolment's would.
func enrolmentMarkOf(dir string) (device, name string, isLater bool) {
	dir, _ = filepath.Abs(dir)
	return filepath.Dir(filepath.Dir(dir)), enrolmentMark + filepath.Base(dir), filepath.Base(filepath.Dir(dir)) == laterEnrolments
}

// markEnrolment leaves a disk that is too full for a later start.
func markEnrolment(dir string) {
	if device, name, isLater := enrolmentMarkOf(dir); isLater && IsPhone(device) && !exists(device, name) {
		_ = durable.WriteFile(filepath.Join(device, name), nil)
	}
}

// unmarkEnrolment comes before an erasure, so that no copy is taken to lack what has gone.
func unmarkEnrolment(dir string) {
	if device, name, isLater := enrolmentMarkOf(dir); isLater {
		_ = os.Remove(filepath.Join(device, name)) // there may be none
	}
}

// AbsentEnrolments says, of each later enrolment that a device's folder names and lacks, that it does.
func AbsentEnrolments(dir string) (lines []string) {
	files, _ := os.ReadDir(dir) // whoever reads the folder meets any error
	for _, file := range files {
		name, isMark := strings.CutPrefix(file.Name(), enrolmentMark)
		if enrolment := filepath.Join(dir, laterEnrolments, name); isMark && !IsPhone(enrolment) {
			lines = append(lines, fmt.Sprintf("the enrolment in %s is not there, as in a copy that was stopped partway; if it was deleted on purpose, delete %s too",
				enrolment, file.Name()))
		}
	}
	return lines
}

// Enrolments gives the folder of each enrolment that a device has: its own, and then any that its app made later. Whatever
// reads a device must read them all.
func Enrolments(dir string) (dirs []string, _ error) {
	if parent := filepath.Dir(filepath.Clean(dir)); filepath.Base(dir) == phoneDir && Alone(parent) != parent && IsPhone(parent) && !IsPhone(dir) {
		return []string{parent}, nil
	}
	later, err := os.ReadDir(filepath.Join(dir, laterEnrolments))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	slices.SortStableFunc(later, func(a, b fs.DirEntry) int { return len(a.Name()) - len(b.Name()) }) // so 10 is after 9
	dirs = []string{dir}
	for _, entry := range later {
		dirs = append(dirs, filepath.Join(dir, laterEnrolments, entry.Name()))
	}
	return slices.DeleteFunc(dirs, func(d string) bool { return IsServer(dir) || !IsPhone(d) }), nil
}

// Alone is a path for which Enrolments gives only one of them. For the first, that is the path of its store.
func Alone(enrolment string) string {
	if exists(enrolment, laterEnrolments) {
		return filepath.Join(enrolment, phoneDir)
	}
	return enrolment
}
