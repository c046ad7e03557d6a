package folder

import (
	"os"
	"path/filepath"

	"lifeboat/internal/storage/durable"
)

// runningFile is in a phone's folder from each start until a clean stop. It has the folder's mark.
const runningFile = "running"

// NoteRunning notes that a phone has started, and returns what to call when it stops. A disk that takes no note only
// leaves a copy unnoticed.
func NoteRunning(dir string) (stopped func()) {
	path := filepath.Join(dir, runningFile)
	if mark, err := markOf(dir); err == nil {
		_ = durable.WriteFile(path, []byte(mark))
	}
	return func() {
		_ = os.Remove(path)
		_ = os.Remove(filepath.Join(dir, originalFile))
	}
}

// CopiedWhileRunning reports whether a phone's folder is a copy of one whose phone had not stopped.
func CopiedWhileRunning(dir string) bool {
	noted, err := os.ReadFile(filepath.Join(dir, runningFile))
	if err != nil {
		return false
	}
	mark, err := markOf(dir)
	return err == nil && mark != string(noted)
}
