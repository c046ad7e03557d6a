package discovery

import (
	"errors"
	"os"
	"path/filepath"

	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/kit"
)

// A server that listens only on loopback opens no multicast port. It leaves its address in a temporary file instead,
// for a standby that is tried out on the same machine.

func hintPattern(site trust.Key) string { return "lifeboat-" + kit.Code(site) + "-*.address" }

// AnnounceLocally leaves a server's address for FindLocally, until stop is called.
func AnnounceLocally(site trust.Key, url string) (stop func() error, err error) {
	file, err := os.CreateTemp("", hintPattern(site))
	if err != nil {
		return nil, err
	}
	_, err = file.WriteString(url)
	return func() error { return os.Remove(file.Name()) }, errors.Join(err, file.Close())
}

// FindLocally returns the addresses that the site's servers have left on this machine.
func FindLocally(site trust.Key) (urls []string) {
	paths, _ := filepath.Glob(filepath.Join(os.TempDir(), hintPattern(site)))
	for _, path := range paths {
		if url, err := os.ReadFile(path); err == nil && !OnNetwork([]string{string(url)}) {
			urls = append(urls, string(url))
		}
	}
	return urls
}
