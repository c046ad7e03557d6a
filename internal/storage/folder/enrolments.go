package folder

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// laterEnrolments is where the app keeps a phone's folder for each time that it joined a site after the first.
const laterEnrolments = "sites"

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
