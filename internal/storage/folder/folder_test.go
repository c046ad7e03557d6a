package folder

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lifeboat/internal/storage/durable"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store/diskstore"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newSite(t *testing.T) (dir string, k *kit.Kit) {
	dir, k = filepath.Join(t.TempDir(), "server"), must(kit.New("Test", nil, time.Now(), rand.Reader))
	if err := Init(dir, k); err != nil {
		t.Fatal(err)
	}
	return dir, k
}

func TestOnlyInitMakesANewSiteAndOnlyOnce(t *testing.T) {
	dir, k := newSite(t)
	if Init(dir, k) == nil {
		t.Error("a second Init overwrote the site")
	}
	s := must(OpenServer(dir, nil, diskstore.Options{}))
	defer s.Close()
	if !s.New() || s.Founded() != nil || s.New() {
		t.Error("the folder should be new until it is founded")
	}
	replacement := must(OpenServer(t.TempDir(), k, diskstore.Options{}))
	defer replacement.Close()
	if replacement.New() || replacement.Identity.Server.Site != k.Site() {
		t.Error("a replacement should be of the same site, and not new")
	}
}

func TestRefusals(t *testing.T) {
	dir, _ := newSite(t)
	_, other := newSite(t)
	if _, err := OpenServer(dir, other, diskstore.Options{}); !errors.Is(err, kit.ErrWrongSite) {
		t.Errorf("another site's kit: %v", err)
	}
	defer must(OpenServer(dir, nil, diskstore.Options{})).Close()
	if _, err := OpenServer(dir, nil, diskstore.Options{}); !errors.Is(err, durable.ErrLocked) {
		t.Errorf("a second server: %v", err)
	}
	if _, err := OpenPhone(dir, diskstore.Options{}); err == nil {
		t.Error("a phone took a server's folder")
	}
	empty := t.TempDir()
	if _, err := OpenServer(empty, nil, diskstore.Options{}); !errors.Is(err, ErrNoSite) || len(must(os.ReadDir(empty))) > 0 {
		t.Errorf("an empty folder should be refused, and left empty: %v", err)
	}
}

func TestKitMendsADamagedIdentity(t *testing.T) {
	dir, k := newSite(t)
	if err := os.Truncate(filepath.Join(dir, identityFile), 40); err != nil {
		t.Fatal(err)
	}
	if _, err := OpenServer(dir, nil, diskstore.Options{}); !errors.Is(err, kit.ErrIdentityDamaged) {
		t.Errorf("without the kit: %v", err)
	}
	defer must(OpenServer(dir, k, diskstore.Options{})).Close()
	if err := k.Matches(must(LoadIdentity(dir)).Server); err != nil {
		t.Error(err)
	}
}

func TestAPhoneKeptInsideLeavesTheFolderAServers(t *testing.T) {
	dir, _ := newSite(t)
	defer must(OpenPhone(filepath.Join(dir, "phone"), diskstore.Options{})).Close()
	s, err := OpenServer(dir, nil, diskstore.Options{})
	if err != nil {
		t.Fatal(err)
	}
	s.Close()
}

func TestReadingAFolderLeavesItsOwnersDraftsAlone(t *testing.T) {
	dir, _ := newSite(t)
	defer must(OpenServer(dir, nil, diskstore.Options{})).Close()
	draft := must(os.CreateTemp(filepath.Join(dir, fileCacheDir, ".drafts"), ""))
	defer draft.Close()
	defer must(ReadServer(dir, nil)).Close()
	if _, err := os.Stat(draft.Name()); err != nil {
		t.Error(err)
	}
}

func TestACopyOfANewSitesFolderIsToldFromTheOriginal(t *testing.T) {
	dir, _ := newSite(t)
	original := must(OpenServer(dir, nil, diskstore.Options{}))
	defer original.Close()
	if !original.MadeHere() {
		t.Error("the original is taken for a copy")
	}
	if copied := (&Server{Dir: copyOf(t, dir)}); !copied.New() || copied.MadeHere() {
		t.Error("a copy passes for the original")
	}
}

// copyOf copies a folder, once the file system's clock has moved on.
func copyOf(t *testing.T, dir string) string {
	for {
		copied := t.TempDir()
		if err := os.CopyFS(copied, os.DirFS(dir)); err != nil {
			t.Fatal(err)
		}
		if must(markOf(copied)) != must(markOf(dir)) {
			return copied
		}
	}
}

func TestOnlyACopyOfARunningPhoneIsTakenForOne(t *testing.T) {
	dir := t.TempDir()
	stopped := NoteRunning(dir)
	if CopiedWhileRunning(dir) || !CopiedWhileRunning(copyOf(t, dir)) {
		t.Error("a phone that was killed is not told from a copy")
	}
	stopped()
	if CopiedWhileRunning(copyOf(t, dir)) {
		t.Error("a stopped phone cannot be moved")
	}
}
