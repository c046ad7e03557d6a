package usbcopy

import (
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/kit"
)

// Every server of a site has the key of its shared copy, so that any can read another's. A stolen one has it too.
// So once a server has been revoked or the kit changed, each writes a private copy instead, which only it and the kit can open.

// privateMark comes between a site's folder name and the key of the server that writes a private copy.
const privateMark = "-by-"

// kitMark follows that key, with the kit's number, if the server is not of the site's first kit.
const kitMark = "-kit-"

var errServerRevoked = errors.New("a server has been revoked, so the copy starts again under a key that it lacks")

// privateOf is the copy that one server writes for itself.
func privateOf(id *kit.Identity) (Site, error) {
	secret, err := agree(id.Server.Secret, id.Server.Cert.Lineage.Kit(id.Server.Site))
	return Site{Key: id.Server.Site, Secret: secret, writer: id.Server.Cert.Key, kitChanges: id.Server.Cert.Lineage.Changes()}, err
}

// A foundCopy is one of the site's folders on a stick.
type foundCopy struct {
	Site
	locked bool // it is another server's private one, and its kit is not at hand
}

// copiesIn lists the site's folders in dir, the private ones first. The kit's root secret, if given, opens all that
// its own servers wrote.
func copiesIn(dir string, id *kit.Identity, root trust.Secret) (copies []foundCopy) {
	shared := SiteOf(id)
	folder, prefix := filepath.Split(shared.path(dir) + privateMark)
	entries, _ := os.ReadDir(folder)
	for _, entry := range entries {
		name, isPrivate := strings.CutPrefix(entry.Name(), prefix)
		name, kitNumber, _ := strings.Cut(name, kitMark)
		key, err := hex.DecodeString(name)
		if !isPrivate || err != nil || len(key) != len(trust.Key{}) {
			continue
		}
		private := foundCopy{Site: Site{Key: shared.Key, writer: trust.Key(key)}}
		if number, err := strconv.Atoi(kitNumber); err == nil {
			private.kitChanges = number - 1
		}
		switch {
		case private.kitChanges != id.Server.Cert.Lineage.Changes():
			private.locked = true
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

// isRivals opens a copy to see whether it is that of a kit from a change that was made apart. Its name does not show that.
func isRivals(dir string, found foundCopy) bool {
	if found.locked || found.kitChanges == 0 {
		return false
	}
	v, err := Read(dir, found.Site)
	if err == nil {
		defer v.Close()
	}
	return errors.Is(err, errRivals)
}

func rivalKit(found foundCopy) string {
	return fmt.Sprintf("the other kit number %d, from a change that was made apart", found.kitChanges+1)
}

// Copies lists the copies in dir that a server can open, the private ones first. With the kit's root secret that is all
// but other kits' private ones. If there are none it lists the shared one, so that opening it gives the reason.
func Copies(dir string, id *kit.Identity, root trust.Secret) (copies []Site) {
	for _, found := range copiesIn(dir, id, root) {
		if !found.locked && !isRivals(dir, found) {
			copies = append(copies, found.Site)
		}
	}
	if len(copies) == 0 {
		return []Site{SiteOf(id)}
	}
	return copies
}

// Unopened names each copy of the site's in dir that a kit cannot open, with the kit that can. The identity is of that kit.
// They are stale if all are earlier kits', and a server of this kit has written a copy beside them.
func Unopened(dir string, id *kit.Identity, root trust.Secret) (copies []string, stale bool) {
	own := id.Server.Cert.Lineage.Changes()
	var latest int
	var rival bool
	for _, found := range copiesIn(dir, id, root) {
		latest = max(latest, found.kitChanges)
		if found.locked {
			copies = append(copies, fmt.Sprintf("%s, which needs kit number %d", found.path(dir), found.kitChanges+1))
		} else if isRivals(dir, found) {
			copies, rival = append(copies, found.path(dir)+", which needs "+rivalKit(found)), true
		}
	}
	return copies, latest == own && !rival
}

// hasPrivate reports whether any server has written a private copy in dir, and so has known of a revocation.
func hasPrivate(dir string, id *kit.Identity) bool {
	return slices.ContainsFunc(copiesIn(dir, id, nil), func(found foundCopy) bool { return found.writer != trust.Key{} })
}
