package serverhost_test

import (
	"context"
	"crypto/rand"
	"io"
	"log/slog"
	"testing"
	"time"

	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
)

// A rehearsal writes in the data folder, so the server must not unlock the folder while one is running.
func TestAServerThatIsStoppingWaitsForItsRehearsal(t *testing.T) {
	aboutToSave, maySave := make(chan struct{}), make(chan struct{})
	pauseBeforeSaving := func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.MessageKey && a.Value.String() == "rehearsed" {
			close(aboutToSave)
			<-maySave
		}
		return a
	}
	log := slog.New(slog.NewTextHandler(io.Discard, &slog.HandlerOptions{ReplaceAttr: pauseBeforeSaving}))
	cfg := serverhost.Config{Dir: t.TempDir(), Listen: "127.0.0.1:0", Log: log}
	siteKit, err := kit.New("Ridge", nil, time.Now(), rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	if err := folder.Init(cfg.Dir, siteKit); err != nil {
		t.Fatal(err)
	}
	host, err := serverhost.Open(cfg)
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan error, 1)
	go func() { stopped <- host.Run(ctx) }()

	host.StartRehearsal(t.Context())
	<-aboutToSave
	stop()
	time.Sleep(500 * time.Millisecond)
	if len(stopped) > 0 {
		t.Error("the server let go of its folder, and the rehearsal has yet to write there")
	}
	close(maySave)
	if err := <-stopped; err != nil {
		t.Error(err)
	}
	if _, err := host.Rehearse(t.Context()); err == nil {
		t.Error("a server that has stopped made a rehearsal")
	}
}
