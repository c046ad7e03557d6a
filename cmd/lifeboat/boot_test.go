package main

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"testing"

	"lifeboat/internal/storage/folder"
)

// stopper ends a server once it has printed its address.
type stopper context.CancelFunc

func (stop stopper) Write(p []byte) (int, error) {
	stop()
	return len(p), nil
}

func TestAServerStartsAtBootAsItLastRan(t *testing.T) {
	root := t.TempDir()
	t.Chdir(root)
	leader := httptest.NewTLSServer(http.NotFoundHandler())
	defer leader.Close()
	for _, args := range [][]string{
		{"init", "--data", "first", "--kit", "kit", "--name", "Test"},
		{"serve", "--data", "mirror", "--kit", "kit", "--listen", "127.0.0.1:0", "--peer", leader.URL, "--mirror", "--copy", "stick", "--no-mdns"},
	} {
		ctx, stop := context.WithCancel(t.Context())
		cmd := newRootCommand()
		cmd.SetArgs(args)
		cmd.SetOut(stopper(stop))
		cmd.SetErr(io.Discard)
		if err := cmd.ExecuteContext(ctx); err != nil {
			t.Fatal(err)
		}
	}
	server, err := bootServer("mirror", folder.Launch{"listen": {":7443"}})
	want := []string{"--copy=" + filepath.Join(root, "stick"), "--listen=:7443", "--mirror=true", "--no-mdns=true", "--peer=" + leader.URL}
	if err != nil || !slices.Equal(server.Flags, want) {
		t.Errorf("got %q, %v", server.Flags, err)
	}
}
