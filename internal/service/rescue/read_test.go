package rescue

import (
	"crypto/rand"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/store/diskstore"
)

// A store that is opened for writing drops its damaged records, and the next to open it sees no damage.
func TestWritesAreReadAfterTheStoreHasClearedAwayADamagedIdentity(t *testing.T) {
	dir := t.TempDir()
	st, err := folder.OpenPhone(dir, diskstore.Options{})
	must(t, err)
	must(t, phone.Create(st, wire.Invitation{}, rand.Reader))
	identity := maps.Clone(st.List())
	p, err := phone.Open(st, phone.Config{})
	must(t, err)
	_, err = p.Write(clock.Now{}, event.Write{Kind: "note", Entities: []event.Entity{{Type: "patient", Key: "P-1"}}, Body: []byte(`{}`)})
	for key := range identity {
		st.Delete(key)
	}
	must(t, errors.Join(err, st.Sync(), st.Close()))

	history, err := Read([]string{dir}, nil)
	must(t, err)
	if history.Events != 1 {
		t.Errorf("%d writes were rescued, not 1", history.Events)
	}
}

func TestTheFolderOfAPhoneThatHasErasedItselfIsNamedAndPassedOver(t *testing.T) {
	erased, startedAgain, working := t.TempDir(), t.TempDir(), t.TempDir()
	for _, dir := range []string{startedAgain, working} {
		st, err := folder.OpenPhone(dir, diskstore.Options{})
		must(t, err)
		if dir == working {
			must(t, phone.Create(st, wire.Invitation{}, rand.Reader))
		}
		must(t, errors.Join(st.Sync(), st.Close()))
	}
	history, err := Read([]string{erased, working, startedAgain}, nil)
	must(t, err)
	if !slices.Equal(history.Empty, []string{erased, startedAgain}) {
		t.Errorf("it names %v as empty", history.Empty)
	}
	if _, err := Read([]string{erased, startedAgain}, nil); !errors.Is(err, errEmpty) {
		t.Errorf("with no other phone: %v", err)
	}
}

func TestAPhoneThatLostPowerWhileErasingItselfIsPassedOver(t *testing.T) {
	dir := t.TempDir()
	st, err := folder.OpenPhone(dir, diskstore.Options{})
	must(t, err)
	must(t, errors.Join(phone.Create(st, wire.Invitation{}, rand.Reader), st.Sync(), st.Close()))
	for _, pattern := range []string{"[^ks]*", "key-*", "synced"} { // its keys go after its records, and a blank manifest last
		files, err := filepath.Glob(filepath.Join(dir, "phone", pattern))
		must(t, err)
		for _, file := range files {
			must(t, os.RemoveAll(file))
			if _, err = Read([]string{dir}, nil); err != nil && !errors.Is(err, errEmpty) {
				t.Errorf("once %s has gone, it would stop a rescue: %v", filepath.Base(file), err)
			}
		}
		if pattern == "[^ks]*" {
			must(t, diskstore.Empty(filepath.Join(dir, "phone"), func(string) bool { return true }))
			_, err = Read([]string{dir}, nil)
		}
		if !errors.Is(err, errEmpty) {
			t.Errorf("without %v it gives %v", files, err)
		}
	}
}
