package discovery

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/kit"
)

// A device that listens only on loopback opens no multicast port. It leaves a hint in a temporary file instead, for
// standbys and phones that are tried out on the same machine. The hint's first line is the address, and each further
// line is a TXT field.

var hintExtensions = map[Service]string{Servers: ".address", Phones: ".phone"}

func hintPattern(service Service, site trust.Key) string {
	return "lifeboat-" + kit.Code(site) + "-*" + hintExtensions[service]
}

// AnnounceLocally leaves a hint for BrowseLocally, until stop is called.
func AnnounceLocally(service Service, site trust.Key, hint Found) (stop func() error, err error) {
	file, err := os.CreateTemp("", hintPattern(service, site))
	if err != nil {
		return nil, err
	}
	_, err = file.WriteString(strings.Join(append([]string{"https://" + hint.Address}, hint.Text...), "\n"))
	return func() error { return os.Remove(file.Name()) }, errors.Join(err, file.Close())
}

// BrowseLocally returns the hints that the site's devices have left on this machine. A device that was killed leaves its hint behind.
func BrowseLocally(service Service, site trust.Key) (all []Found) {
	paths, _ := filepath.Glob(filepath.Join(os.TempDir(), hintPattern(service, site)))
	for _, path := range paths {
		hint, _ := os.ReadFile(path) // one that has just been deleted reads as empty
		lines := strings.Split(string(hint), "\n")
		if address, ok := strings.CutPrefix(lines[0], "https://"); ok && !OnNetwork(lines[:1]) {
			all = append(all, Found{Address: address, Text: lines[1:]})
		}
	}
	return all
}

// FindLocally returns the URLs that the site's servers have left on this machine.
func FindLocally(site trust.Key) (urls []string) {
	for _, server := range BrowseLocally(Servers, site) {
		urls = append(urls, "https://"+server.Address)
	}
	return urls
}
