package serverhost

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/clock"
)

func TestALeaderWhoseDiskHasHungIsNoSpare(t *testing.T) {
	t.Parallel()
	first, second, _ := fieldAndHeadquarters(t, false)
	p := first.join(first.URL(), func(string) bool { return true })
	eventually(t, "the phone knows the spare", func() (known bool) {
		p.Do(func(engine *phone.Phone, _ clock.Now) { known = slices.Contains(engine.Addresses(), second.URL()) })
		return known
	})
	first.disk.hang.Lock()
	defer first.disk.hang.Unlock()
	awaitStamp(t, p)
	eventually(t, "it has left its role, and says that its disk has failed", func() bool {
		current, _ := first.currentRole()
		return current == role{} && first.Role().DiskError != ""
	})
	eventually(t, "the new leader lists no spare", func() bool { return len(second.Role().Spares) == 0 })
	if err := first.Peek(t.Context(), func(*server.Server) {}); !errors.Is(err, ErrDiskFull) {
		t.Errorf("a question gets %v", err)
	}
}

func TestASpareWhoseDiskHasHungIsNoSpare(t *testing.T) {
	t.Parallel()
	leader, spare, _ := fieldAndHeadquarters(t, false)
	eventually(t, "the spare is listed", func() bool { return len(leader.Role().Spares) == 1 })
	spare.disk.hang.Lock()
	defer spare.disk.hang.Unlock()
	awaitStamp(t, leader.join(leader.URL(), func(string) bool { return true }))
	eventually(t, "it says so, and is listed no more", func() bool { return spare.Role().DiskError != "" && len(leader.Role().Spares) == 0 })
}

func TestAMirrorWhoseDiskIsFullSaysSoToAReader(t *testing.T) {
	t.Parallel()
	_, mirror, _ := fieldAndHeadquarters(t, true)
	mirror.disk.full.Store(true)
	defer mirror.disk.full.Store(false)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := mirror.ReadCopy(ctx, func(MirrorCopy) error { return nil }); !errors.Is(err, ErrDiskFull) {
		t.Errorf("a reader gets %v", err)
	}
}
