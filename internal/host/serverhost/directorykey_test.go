package serverhost

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/link"
	"lifeboat/internal/host/phonehost"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store/diskstore"
	"lifeboat/internal/storage/store/memstore"
)

func TestARunningServerLocksTheDirectoryWithItsKitsKey(t *testing.T) {
	t.Parallel()
	dir, k := t.TempDir(), must(kit.New("Test", nil, time.Now(), rand.Reader))
	check(folder.Init(dir, k))
	s := run(t, Config{Dir: dir, Server: server.Config{PageSize: 4, Care: clinic.Care{}}})
	var invitation wire.Invitation
	check(s.Do(t.Context(), func(core *server.Server) { invitation = must(core.Invite("amal", "", false)) }))
	disk := memstore.New()
	check(phone.Create(disk, invitation, rand.Reader))
	p := phonehost.Start(must(phone.Open(disk, phone.Config{})), phonehost.Config{Store: disk, Dial: link.Dialer{}.Dial})
	t.Cleanup(p.Close)
	check(p.Enrolled(t.Context()))
	for range 160 {
		must(p.Write(dose))
	}

	var locked []directory.Part
	eventually(t, "the phone has a part that is locked", func() bool {
		p.SyncNow()
		kept := directory.Open(disk.Clone()) // Read deletes what it cannot find, such as a part that the phone is replacing
		locked = slices.DeleteFunc(kept.Read(kept.Holding()), func(part directory.Part) bool {
			return bytes.Equal(directory.Key{}.Unlock(part)[0].Data, part.Data)
		})
		return len(locked) > 0
	})
	replacement := must(folder.OpenServer(t.TempDir(), k, diskstore.Options{}))
	defer replacement.Close()
	for _, part := range locked {
		if len(directory.Key{}.Unlock(part)[0].Data) > 0 {
			t.Error("a part opens with no key")
		}
		if len(directory.Key(replacement.Identity.DirectoryKey()).Unlock(part)[0].Data) == 0 {
			t.Error("a replacement cannot open a part")
		}
	}
}
