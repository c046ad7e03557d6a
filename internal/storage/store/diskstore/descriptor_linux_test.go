package diskstore

import (
	"bytes"
	"errors"
	"syscall"
	"testing"
	"time"
)

func TestAReadOutlastsAShortageOfOpenFiles(t *testing.T) {
	s, err := Open(t.TempDir(), Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	s.Put("key", value(1))
	var usual syscall.Rlimit
	if err := errors.Join(s.Sync(), syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual)); err != nil {
		t.Fatal(err)
	}
	restore := func() { _ = syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual) }
	defer restore()
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: usual.Max}); err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(100*time.Millisecond, restore)
	if got, err := s.Get("key"); err != nil || !bytes.Equal(got, value(1)) {
		t.Errorf("read %x, %v", got, err)
	}
}
