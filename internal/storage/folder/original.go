package folder

import (
	"os"
	"path/filepath"
)

const originalFile = "original"

// Mark names this very folder: it stays the same across restarts, and differs in any copy or restored backup.
// It is what the file system, and no copying program, says of an empty file that is made for the purpose.
func (s *Server) Mark() (string, error) {
	file, err := os.OpenFile(filepath.Join(s.Dir, originalFile), os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return "", err
	}
	defer file.Close()
	return birthOf(file)
}
