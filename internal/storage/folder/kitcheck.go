package folder

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"lifeboat/internal/storage/durable"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store"
)

const kitCheckedFile = "kit-checked"

// CheckKit fails unless k is the kit of the server whose folder is dir.
func CheckKit(dir string, k *kit.Kit) error {
	id, err := LoadIdentity(dir)
	if err != nil {
		return err
	}
	return k.Replaces(id.Server)
}

// A KitCheck fails if a folder's records show that a kit must not give it a new identity. That step has the records encrypted
// for the kit, and cannot be undone.
type KitCheck func(records store.Store, k *kit.Kit) error

func (s *Server) checkRecords(k *kit.Kit) error {
	st, err := decrypt(s.beneath, k.Keys().DiskKey(), k.Keys().EarlierDiskKeys()...)
	if err != nil {
		return s.ofAnotherSite(err)
	}
	for _, check := range s.kitChecks {
		if err := check(st, k); err != nil {
			return fmt.Errorf("%s: %w", s.Dir, err)
		}
	}
	return nil
}

func (s *Server) ofAnotherSite(sign error) error {
	return fmt.Errorf("%s belongs to another site, as %w; if the kit is the right one, give it an empty folder", s.Dir, sign)
}

// NoteKitChecked records that someone has just shown this server a sound copy of the kit.
func NoteKitChecked(dir string, now time.Time) error {
	path := filepath.Join(dir, kitCheckedFile)
	return cmp.Or(durable.WriteFile(path, []byte(now.UTC().Format(time.RFC3339))), durable.HandOver(path))
}

// KitChecked is when NoteKitChecked was last called. It is zero if that cannot be told.
func KitChecked(dir string) time.Time {
	text, _ := os.ReadFile(filepath.Join(dir, kitCheckedFile))
	when, _ := time.Parse(time.RFC3339, string(text))
	return when
}
