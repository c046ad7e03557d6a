package grow

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/harness/drill/drilltime"
	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store/diskstore"
)

// NewSite founds a site at a time before the mission's first write, in seconds from its epoch. It makes dir the folder of
// the site's server, which phones are told to find at url, and grows the mission there.
func NewSite(ctx context.Context, dir, url string, founded float64, m Mission) (*kit.Kit, error) {
	clock := drilltime.New(m.Epoch, founded)
	k, err := kit.New("Drill", nil, time.UnixMilli(clock.Now().Wall), rand.Reader)
	if err != nil {
		return nil, err
	}
	if err := folder.Init(dir, k); err != nil {
		return nil, err
	}
	cfg := serverhost.Config{Dir: dir, Listen: "127.0.0.1:0", URLs: []string{url}, Clock: clock.Now, Server: server.Config{PageSize: m.PageSize}}
	if err := openFirstTerm(ctx, cfg); err != nil {
		return nil, err
	}
	opened, err := folder.OpenServer(dir, nil, diskstore.Options{NoSync: true})
	if err != nil {
		return nil, err
	}
	return k, errors.Join(Grow(ctx, opened, m), opened.Close())
}

// openFirstTerm serves a new site until its first term is on the disk.
func openFirstTerm(ctx context.Context, cfg serverhost.Config) error {
	host, err := serverhost.Open(cfg)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		defer stop()
		for folder.NeverServed(cfg.Dir) {
			if !wake.After(ctx, 10*time.Millisecond) {
				return
			}
		}
	}()
	return host.Run(ctx)
}
