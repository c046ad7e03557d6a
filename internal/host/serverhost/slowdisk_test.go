package serverhost

import (
	"crypto/rand"
	"sync"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/link"
	"lifeboat/internal/host/phonehost"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store/diskstore"
)

func TestEveryWriteBecomesSafeOnDisksThatTakeATenthToSync(t *testing.T) {
	t.Parallel()
	const writes = 100
	slow := diskstore.Options{SyncDelay: 100 * time.Millisecond}
	dir := t.TempDir()
	check(folder.Init(dir, must(kit.New("Test", nil, time.Now(), rand.Reader))))
	s := run(t, Config{Dir: dir, Disk: slow})
	var safe sync.Map
	var phones []*phonehost.Host
	for range 4 {
		var invitation wire.Invitation
		check(s.Do(t.Context(), func(core *server.Server) { invitation = must(core.Invite(rand.Text(), "", false)) }))
		disk := must(diskstore.Open(t.TempDir(), slow))
		t.Cleanup(func() { check(disk.Close()) })
		check(phone.Create(disk, invitation, rand.Reader))
		p := phonehost.Start(must(phone.Open(disk, phone.Config{})), phonehost.Config{
			Store: disk, Dial: link.Dialer{}.Dial,
			Report: func(out phone.Output) {
				for _, n := range out.Notices {
					if n.State == event.Safe {
						safe.Store(n.ID, true)
					}
				}
			},
		})
		t.Cleanup(p.Close)
		phones = append(phones, p)
	}
	for _, p := range phones {
		check(p.Enrolled(t.Context()))
	}

	var ids []event.ID
	for i := range writes {
		ids = append(ids, must(phones[i%len(phones)].Write(dose)))
		time.Sleep(30 * time.Millisecond)
	}
	for _, id := range ids {
		eventually(t, "each write is safe", func() bool {
			_, ok := safe.Load(id)
			return ok
		})
	}
}
