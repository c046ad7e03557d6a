package kit

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"lifeboat/internal/storage/durable"
)

const page = `# LIFEBOAT KIT FOR %s
# Site code %s, %s
#
# Keep this page locked away, and not in the same tent as the server.
# Whoever has it can make a server that the phones will hand their records to.

%s
# THE SITE'S NETWORK. Fill in what is blank, and correct it when it changes.
#
%s#
# If the router is lost, give the new one this Wi-Fi name and password, and have it give the server
# this address. Phones then come back by themselves. The server's console says just what to set.

# TO REPLACE A DEAD SERVER FROM THIS PAGE
#
# If the site has a standby, switch that on instead. Otherwise, the program is on the site's USB copy, and in a
# release's archive. In its folder, type ./lifeboat for lifeboat, or on Windows .\lifeboat.exe
#
# 1. Type the rows of code above into a text file, kit.txt.
#    Capitals and spaces do not matter. The code has no letter I, L, O or U.
# 2. Check it. A mistake is named by its row.
#        lifeboat kit check --kit kit.txt
# 3. Give the new machine the old server's address, and start it:
#        lifeboat serve --data NEW-FOLDER --listen :PORT --kit kit.txt
# 4. Ask the staff to open the app. Then delete kit.txt.
`

// Printable returns the kit as a page for paper, with the steps to use it. Parse reads it too.
func (k *Kit) Printable() []byte {
	return fmt.Appendf(nil, page, k.Name, Code(k.Site()), k.Origin(), k.rows(), k.Network.lines(unwritten))
}

// Origin tells a kit from the others of its site.
func (k *Kit) Origin() string {
	if k.Heritage != nil {
		return fmt.Sprintf("kit number %d, agreed to as %s", k.Lineage().Changes()+1, k.ChangeCode())
	}
	return "made on " + time.Unix(k.Founded, 0).UTC().Format(time.DateOnly)
}

// PrintablePath is where Save puts the printable copy of a kit's file.
func PrintablePath(path string) string { return path + ".print.txt" }

// Save writes the kit's file and its printable copy, or neither. It overwrites nothing.
func (k *Kit) Save(path string) error {
	if err := durable.MkdirAll(filepath.Dir(path)); err != nil {
		return err
	}
	if err := create(path, k.Marshal()); err != nil {
		return err
	}
	if err := create(PrintablePath(path), k.Printable()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

func create(path string, text []byte) error {
	err := durable.CreateFile(path, text)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s: %w, and a kit is never overwritten", path, fs.ErrExist)
	}
	return err
}
