package usbcopy

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run/runtest"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/storage/store/diskstore"
	"lifeboat/internal/storage/store/memstore"
	"lifeboat/internal/storage/store/storetest"
)

var must = storetest.Must

func TestRestoreTakesOnlyWhatIsSealed(t *testing.T) {
	site, dir := runtest.NewSite(t, 1, "amal"), t.TempDir()
	good, forged := site.Stamp(site.Write(0, "a"), site.Write(0, "b")), site.Stamp(site.Write(0, "c"))
	forged.Seal.Time++
	stick, err := open(dir, SiteOf(site.Identity), diskstore.Options{})
	must(t, err)
	defer stick.Close() // it stays locked, as a restore only reads
	site.Fill(stick, good, forged)

	for _, from := range []string{dir, SiteOf(site.Identity).path(dir)} {
		st := memstore.New()
		done, err := Restore(t.Context(), from, site.Identity, nil, st)
		must(t, err)
		if done.Entries != 2 || len(done.Damage) != 1 || st.Dirty() || runstore.Open(st).Len() != 1 || roster.Load(st, site.Kit.Site()).Size() != 1 {
			t.Errorf("from %s: got %+v and %v", from, done, st.List())
		}
	}
	stranger := runtest.NewSite(t, 2)
	if _, err := Restore(t.Context(), dir, stranger.Identity, nil, memstore.New()); !errors.Is(err, ErrNoCopy) {
		t.Errorf("another site: %v", err)
	}
}

func TestAnAbsentFolderIsNeverMade(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "stick")
	_, err := open(dir, Site{}, diskstore.Options{})
	if _, made := os.Stat(dir); !errors.Is(err, ErrAbsent) || made == nil {
		t.Errorf("got %v; the folder: %v", err, made)
	}
}
