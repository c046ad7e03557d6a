package boot

import (
	"os"
	"path/filepath"
)

const asAdministrator = `run it in a terminal that was opened with "Run as administrator"`

func programPath() string {
	return filepath.Join(os.Getenv("ProgramFiles"), "Lifeboat", "lifeboat.exe")
}

// ownerOf leaves the service to the system's own account, since any other would need its password.
func ownerOf(string) (string, error) { return "", nil }
