package folder

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"lifeboat/internal/storage/durable"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store/diskstore"
)

const standbyFile = "standby"

// A Standby is what a folder that was prepared as one remembers, so that it starts with no options.
type Standby struct {
	URL   string   `json:"url"`   // its own
	Peers []string `json:"peers"` // where it has heard the site's server
}

// MakeStandby prepares a blank folder as a standby, or again one that has never been used.
func MakeStandby(dir string, k *kit.Kit, standby Standby) error {
	if !exists(dir, standbyFile) {
		if err := CheckUnused(dir); err != nil {
			return err
		}
		// The mark goes first, so that no crash leaves a server that would take records unasked.
		if err := cmp.Or(durable.MkdirAll(dir), SaveStandby(dir, standby)); err != nil {
			return err
		}
	}
	f, err := OpenServer(dir, k, diskstore.Options{})
	if err != nil {
		return err
	}
	if !f.Blank() {
		err = fmt.Errorf("%s has been used as a server, and holds records; a standby needs an empty folder", dir)
	} else {
		err = SaveStandby(dir, standby)
	}
	return errors.Join(err, f.Close())
}

// SaveStandby replaces what a standby remembers.
func SaveStandby(dir string, standby Standby) error {
	text, err := json.Marshal(standby)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, standbyFile), text)
}

// LoadStandby gives nil for a folder that was not prepared as a standby. Damage does not stop one: on the night it must
// start, and it can do without what it remembers.
func LoadStandby(dir string) *Standby {
	text, err := os.ReadFile(filepath.Join(dir, standbyFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	standby := new(Standby)
	_ = json.Unmarshal(text, standby)
	return standby
}
