package serverhost

import (
	"crypto/rand"
	"slices"
	"sync"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/host/link"
	"lifeboat/internal/host/phonehost"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store/diskstore"
)

func TestWritesAreSafeWithinASecondOnDisksThatTakeATenthToSync(t *testing.T) {
	t.Parallel()
	const writes = 100
	slow := diskstore.Options{SyncDelay: 100 * time.Millisecond}
	dir := t.TempDir()
	check(folder.Init(dir, must(kit.New("Test", nil, time.Now(), rand.Reader))))
	s := run(t, Config{Dir: dir, Disk: slow})
	var safeAt sync.Map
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
						safeAt.Store(n.ID, time.Now())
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

	madeAt := map[event.ID]time.Time{}
	for i := range writes {
		madeAt[must(phones[i%len(phones)].Write(dose))] = time.Now()
		time.Sleep(30 * time.Millisecond)
	}
	var waits []time.Duration
	for id, made := range madeAt {
		eventually(t, "each write is safe", func() bool {
			safe, ok := safeAt.Load(id)
			if ok {
				waits = append(waits, safe.(time.Time).Sub(made))
			}
			return ok
		})
	}
	slices.Sort(waits)
	knownbug.Expect(t, "K49", waits[98] < time.Second, "half were safe in %v, and 99 of 100 in %v", waits[49], waits[98])
}
