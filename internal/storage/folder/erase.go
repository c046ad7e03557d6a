package folder

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"lifeboat/internal/storage/store/diskstore"
)

// ChartsOf is where the app keeps the chart cache of the phone whose folder is dir. It is laid out as a phone's folder is.
func ChartsOf(dir string) string { return filepath.Join(dir, "charts") }

// ErasePhone deletes all that a phone which has retired has of its site, whichever program wrote it. The stores must be closed.
// The records go last, so that a phone that is stopped halfway still knows that it has retired.
func ErasePhone(dir string) error {
	if err := EraseCharts(dir); err != nil {
		return err
	}
	unmarkEnrolment(dir)
	return errors.Join(eraseStore(dir), os.RemoveAll(filepath.Join(dir, portFile)))
}

// EraseCharts deletes a phone's chart cache, if it has one. That must be closed.
func EraseCharts(dir string) error {
	if err := eraseStore(ChartsOf(dir)); err != nil {
		return err
	}
	_ = os.Remove(ChartsOf(dir)) // there may be none, or somebody may keep other files in it
	return nil
}

// eraseStore destroys the key last, so that a power cut never leaves records that the phone cannot open to erase again.
func eraseStore(dir string) error {
	path := filepath.Join(dir, phoneDir)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	isKey := func(name string) bool { return strings.HasPrefix(name, "key-") }
	return errors.Join(diskstore.Empty(path, isKey), KeyFilesOf(dir).Destroy(), os.RemoveAll(path))
}
