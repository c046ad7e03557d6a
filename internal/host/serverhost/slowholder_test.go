package serverhost

import (
	"crypto/rand"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/link"
	"lifeboat/internal/host/phonehost"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/memstore"
)

// slowReads takes a set time over each run that is read.
type slowReads struct {
	store.Store
	takes atomic.Int64
}

func (s *slowReads) Get(key string) ([]byte, error) {
	if runstore.IsKey(key) {
		time.Sleep(time.Duration(s.takes.Load()))
	}
	return s.Store.Get(key)
}

func TestAPhoneWhoseDiskIsSlowStillHandsOverAPage(t *testing.T) {
	t.Parallel()
	first, k := newSite(t)
	var invitation wire.Invitation
	check(first.Do(t.Context(), func(core *server.Server) { invitation = must(core.Invite("slow", "", false)) }))
	disk := &slowReads{Store: memstore.New()}
	check(phone.Create(disk, invitation, rand.Reader))
	p := phonehost.Start(must(phone.Open(disk, phone.Config{})), phonehost.Config{Store: disk, Dial: link.Dialer{}.Dial})
	check(p.Enrolled(t.Context()))
	writers := []testPhone{first.enrol(), first.enrol()}
	const photos = 40
	for range photos {
		scan := make([]byte, 20_000)
		_, _ = rand.Read(scan)
		must(writers[0].Write(event.Write{Entities: dose.Entities, Kind: "photo", Body: fmt.Appendf(nil, `{"scan":"%x"}`, scan)}))
	}
	eventually(t, "the photos are safe", func() bool { st := writers[0].Status(); return st.Local+st.Stamped == 0 })
	p.Close()
	first.disk.full.Store(true) // so that it leads no more

	disk.takes.Store(int64(200 * time.Millisecond))
	for _, w := range writers {
		w.SetAwake(false)
	}
	second := run(t, Config{Dir: t.TempDir(), Kit: k})
	p = phonehost.Start(must(phone.Open(disk, phone.Config{})), phonehost.Config{
		Store: disk, Dial: link.Dialer{}.Dial, Addresses: []string{second.URL()}, Skip: func(url string) bool { return url != second.URL() },
	})
	t.Cleanup(p.Close)
	defer disk.takes.Store(0)
	eventually(t, "the replacement has them all", func() bool { return second.events() == photos })
}
