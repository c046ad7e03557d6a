package handset

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// segmentPattern matches the names of the files of a store's log, which sort from the oldest to the newest.
const segmentPattern = "*.v[0-9]*"

// Share makes dir a phone's folder with the same content as another, in almost no time or room. The files of the log
// are hard links. A store only ever changes its newest one, and Boot gives the phone its own copy of that.
func Share(dir, from string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		source, target := filepath.Join(from, path), filepath.Join(dir, path)
		if entry.IsDir() {
			return os.MkdirAll(target, 0o700)
		}
		if isSegment, _ := filepath.Match(segmentPattern, entry.Name()); isSegment {
			return os.Link(source, target)
		}
		return copyFile(target, source)
	})
}

// segments is the paths of the files of the phone's log, the oldest first.
func (h *Handset) segments() ([]string, error) {
	return filepath.Glob(filepath.Join(h.cfg.Dir, "*", segmentPattern))
}

// ownNewestSegment makes sure that no other folder has the file which the store will append to.
func (h *Handset) ownNewestSegment() error {
	paths, err := h.segments()
	if err != nil || len(paths) == 0 {
		return err
	}
	newest := paths[len(paths)-1]
	return copyFile(newest, newest)
}

func copyFile(target, source string) error {
	data, err := os.ReadFile(source)
	if err != nil {
		return err
	}
	return replaceFile(target, data)
}

// replaceFile writes a new file, and leaves any other link to the old one as it was.
func replaceFile(path string, data []byte) error {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}
