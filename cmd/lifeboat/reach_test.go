package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"lifeboat/internal/service/control"
	"lifeboat/internal/storage/durable"
)

// A stopped server's folder still names its port, which another program may have taken since.
func TestASilentPortIsAHungServerOnlyIfAProcessHasTheFolder(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	dir := t.TempDir()
	ticket := fmt.Appendf(nil, `{"address":%q,"ask":"a","answer":"b"}`, silent.Addr())
	if err := errors.Join(os.Mkdir(filepath.Join(dir, "store"), 0o700), os.WriteFile(filepath.Join(dir, "control"), ticket, 0o600)); err != nil {
		t.Fatal(err)
	}
	ask := func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond) // no answer ever comes, so any time will do
		defer cancel()
		cmd := &cobra.Command{}
		cmd.SetContext(ctx)
		_, err := reach(cmd, dir, 0)
		return err
	}
	if err := ask(); !errors.Is(err, control.ErrNotRunning) {
		t.Errorf("with the folder free: %v", err)
	}
	lock, err := durable.Lock(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer lock.Close()
	if err := ask(); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("with the folder in use: %v", err)
	}
}
