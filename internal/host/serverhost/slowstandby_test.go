package serverhost

import (
	"crypto/rand"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store"
)

// A slowDisk takes a set time over each sync.
type slowDisk struct {
	store.Store
	takes atomic.Int64
}

func (d *slowDisk) Sync() error {
	time.Sleep(time.Duration(d.takes.Load()))
	return d.Store.Sync()
}

func TestASlowDiskSavesWritesThoughAStandbyHasBeenMet(t *testing.T) {
	t.Parallel()
	dir, k, disk := t.TempDir(), must(kit.New("Test", nil, time.Now(), rand.Reader)), new(slowDisk)
	check(folder.Init(dir, k))
	h := must(Open(Config{Dir: dir, Listen: "127.0.0.1:0", Workers: 1, WrapStore: func(st store.Store) store.Store { disk.Store = st; return disk }}))
	var running sync.WaitGroup
	running.Go(func() { check(h.Run(t.Context())) })
	t.Cleanup(running.Wait)
	s := testServer{Host: h, t: t}
	p := s.enrol()

	box := t.TempDir()
	check(folder.MakeStandby(box, k, folder.Standby{Peers: []string{s.URL()}}))
	run(t, Config{Dir: box, Trial: true})
	eventually(t, "the server has met the standby", s.hasPeers)

	disk.takes.Store(int64(stallAfter + stallAfter/10))
	defer disk.takes.Store(0)
	for n := range int32(3) {
		must(p.Write(dose))
		eventually(t, "the write is stamped", func() bool { return p.stamped.Load() > n })
	}
}
