package folder

import (
	"os"
	"path/filepath"
	"strconv"

	"lifeboat/internal/storage/durable"
)

// portFile has the port on which a phone last listened, which other phones remember.
const portFile = "port"

// PhonePort is the port on which a phone last listened, or 0 if that is not known.
func PhonePort(dir string) int {
	text, _ := os.ReadFile(filepath.Join(dir, portFile)) // a missing file holds no number
	port, err := strconv.ParseUint(string(text), 10, 16)
	if err != nil {
		return 0
	}
	return int(port)
}

// NotePhonePort keeps a port for the phone's next start. If the disk takes no note, others must find the phone again.
func NotePhonePort(dir string, port int) {
	if port != PhonePort(dir) {
		_ = durable.WriteFile(filepath.Join(dir, portFile), []byte(strconv.Itoa(port)))
	}
}
