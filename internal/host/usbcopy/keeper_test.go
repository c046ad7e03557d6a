package usbcopy

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/host/transport"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store/diskstore"
)

func TestAPulledStickIsAbsentThoughItsFilesStillShow(t *testing.T) {
	dir := t.TempDir()
	v, err := open(dir, Site{}, diskstore.Options{})
	if err != nil || !v.present() {
		t.Fatal("the copy did not open:", err)
	}
	pulled = func(fs.FileInfo) bool { return true }
	t.Cleanup(func() { pulled = deviceGone })
	if v.present() {
		t.Error("it is still present")
	}
	if err := v.Close(); err != nil {
		t.Fatal(err)
	}
	if _, err := open(dir, Site{}, diskstore.Options{}); !errors.Is(err, ErrAbsent) {
		t.Errorf("opening it again gave %v", err)
	}
}

func TestAStickWithAFileThatCannotBeReadIsNotUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		v, err := open(dir, Site{}, diskstore.Options{})
		if err != nil {
			t.Fatal(err)
		}
		v.Put("key", []byte("value"))
		err = errors.Join(v.Sync(), v.Close())
		files, _ := filepath.Glob(filepath.Join(Site{}.path(dir), "*.v1"))
		if err != nil || len(files) != 1 {
			t.Fatal(files, err)
		}
		if err := errors.Join(os.Remove(files[0]), os.Mkdir(files[0], 0o700)); err != nil {
			t.Fatal(err)
		}
		if v, err := open(dir, Site{}, diskstore.Options{}); err == nil {
			t.Error("it opened, and closing it gave", v.Close())
		}
	})
}

func TestAFreshStickDoesNotShowTheLastOnesFigures(t *testing.T) {
	k, errKit := kit.New("Test", nil, time.Now(), rand.Reader)
	id, errID := k.NewIdentity(rand.Reader)
	if err := errors.Join(errKit, errID); err != nil {
		t.Fatal(err)
	}
	keeper := NewKeeper(Config{
		Dir: t.TempDir(), Identity: id, Log: slog.New(slog.DiscardHandler),
		ServerRevoked: func() bool { return false },
		Attach:        func(context.Context, transport.Link) error { return errors.New("no server") },
	})
	keeper.status.Entries, keeper.status.AsOf = 10_000, time.Now()
	ended, end := context.WithCancel(t.Context())
	end() // as when its first write fails
	keeper.Run(ended, nil)
	if got := keeper.Status(); got.Entries != 0 || !got.AsOf.IsZero() {
		t.Errorf("got %+v", got)
	}
}
