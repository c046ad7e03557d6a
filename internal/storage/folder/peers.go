package folder

import (
	"cmp"
	"os"
	"path/filepath"
	"strings"

	"lifeboat/internal/storage/durable"
)

// peersFile has other servers' addresses, one on a line. A locked server cannot read its roster to find them.
const peersFile = "peers"

// Peers is the addresses that were last noted.
func (s *Server) Peers() []string {
	text, _ := os.ReadFile(filepath.Join(s.Dir, peersFile)) // without it, the server waits to be called
	return strings.Fields(string(text))
}

// NotePeers keeps addresses for the next start.
func (s *Server) NotePeers(urls []string) error {
	path := filepath.Join(s.Dir, peersFile)
	return cmp.Or(durable.WriteFile(path, []byte(strings.Join(urls, "\n"))), durable.HandOver(path))
}
