package folder

import (
	"os"
	"path/filepath"
)

const (
	originalFile = "original"
	// notServedYet begins a new site's newSiteFile. The folder's mark follows.
	notServedYet = "This site has not been served yet.\n"
)

// Mark names this very folder: it stays the same across restarts, and differs in any copy or restored backup.
// It is what the file system, and no copying program, says of an empty file that is made for the purpose.
func (s *Server) Mark() (string, error) { return markOf(s.Dir) }

// MadeHere reports whether a new site's folder is known to be the one that Init made. A copy may have been served already.
func (s *Server) MadeHere() bool {
	mark, errMark := s.Mark()
	text, errText := os.ReadFile(filepath.Join(s.Dir, newSiteFile))
	return errMark == nil && errText == nil && string(text) == notServedYet+mark
}

func markOf(dir string) (string, error) {
	file, err := os.OpenFile(filepath.Join(dir, originalFile), os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return "", err
	}
	defer file.Close()
	return birthOf(file)
}
