package usbcopy

import (
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/kit"
)

// Every server of a site has the key of its shared copy, so that any can read another's. A stolen one has it too.
// So once a server has been revoked, each writes a private copy instead, which only it and the kit can open.

// privateMark comes between a site's folder name and the key of the server that writes a private copy.
const privateMark = "-by-"

var errServerRevoked = errors.New("a server has been revoked, so the copy starts again under a key that it lacks")

// privateOf is the copy that one server writes for itself.
func privateOf(id *kit.Identity) (Site, error) {
	secret, err := agree(id.Server.Secret, id.Server.Site)
	return Site{Key: id.Server.Site, Secret: secret, writer: id.Server.Cert.Key}, err
}

// A foundCopy is one of the site's folders on a stick.
type foundCopy struct {
	Site
	locked bool // it is another server's private one, and there is no kit to open it with
}

// copiesIn lists the site's folders in dir, the private ones first. The kit's root secret, if given, opens all of them.
func copiesIn(dir string, id *kit.Identity, root trust.Secret) (copies []foundCopy) {
	shared := SiteOf(id)
	folder, prefix := filepath.Split(shared.path(dir) + privateMark)
	entries, _ := os.ReadDir(folder)
	for _, entry := range entries {
		name, isPrivate := strings.CutPrefix(entry.Name(), prefix)
		key, err := hex.DecodeString(name)
		if !isPrivate || err != nil || len(key) != len(trust.Key{}) {
			continue
		}
		private := foundCopy{Site: Site{Key: shared.Key, writer: trust.Key(key)}}
		switch {
		case root != nil:
			private.Secret, err = agree(root, private.writer)
		case private.writer == id.Server.Cert.Key:
			private.Site, err = privateOf(id)
		default:
			private.locked = true
		}
		if err == nil {
			copies = append(copies, private)
		}
	}
	if _, err := os.Stat(shared.path(dir)); err == nil {
		copies = append(copies, foundCopy{Site: shared})
	}
	return copies
}

// Copies lists the copies in dir that a server can open, the private ones first. With the kit's root secret that is all
// of the site's. If there are none it lists the shared one, so that opening it gives the reason.
func Copies(dir string, id *kit.Identity, root trust.Secret) (copies []Site) {
	for _, found := range copiesIn(dir, id, root) {
		if !found.locked {
			copies = append(copies, found.Site)
		}
	}
	if len(copies) == 0 {
		return []Site{SiteOf(id)}
	}
	return copies
}

// hasPrivate reports whether any server has written a private copy in dir, and so has known of a revocation.
func hasPrivate(dir string, id *kit.Identity) bool {
	return slices.ContainsFunc(copiesIn(dir, id, nil), func(found foundCopy) bool { return found.writer != trust.Key{} })
}
