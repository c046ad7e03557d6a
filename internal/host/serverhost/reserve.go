package serverhost

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"lifeboat/internal/host/wake"
	"lifeboat/internal/storage/folder"
)

// A read must itself write: it shows only what is durable, and goes in the access log. So a server whose disk is filling sets
// some room aside. When a sync fails it frees that room, and keeps it for reads. It takes no phone and no change until the room
// can be set aside again.

const (
	// mostReserved is enough for thousands of reads. A small disk gives a sixteenth of itself.
	mostReserved = 16 << 20
	// A disk with more than reserveBelow free needs none yet.
	reserveBelow = 4 << 30
	reserveEvery = time.Second
)

var errReserveSpent = fmt.Errorf("%w: it is full, so it answers only reads until some room is made", ErrDiskFull)

// A reserve is that room. Its methods may be called on nil, which is none.
type reserve struct {
	mu    sync.Mutex
	file  folder.ServerReserve
	spent atomic.Bool
}

func (h *Host) openReserve() *reserve {
	r := &reserve{file: folder.ReserveOfServer(h.Dir())}
	r.spent.Store(r.file.Spent())
	if r.spent.Load() {
		r.renew(h.diskSpace())
	}
	return r
}

// spend frees the room, and reports whether there was any.
func (r *reserve) spend() bool {
	if r == nil {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.file.Bytes() == 0 {
		return false
	}
	r.spent.Store(r.file.Spend() == nil)
	return r.spent.Load()
}

// failure is an ErrDiskFull from when the room is freed until it is set aside again.
func (r *reserve) failure() error {
	if r != nil && r.spent.Load() {
		return errReserveSpent
	}
	return nil
}

// renew sets the room aside, if that leaves some over for writes. It is given the bytes of the disk.
func (r *reserve) renew(free, total uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	bytes := min(mostReserved, total/16)
	wanted := r.spent.Load() || free < reserveBelow && uint64(r.file.Bytes()) < bytes
	if wanted && total > 0 && free >= bytes+bytes/4 && r.file.Fill(int64(bytes)) == nil {
		r.spent.Store(false)
	}
}

func (h *Host) keepReserve(ctx context.Context) {
	r := h.store.reserve
	for wasSpent, going := false, true; going; going = wake.After(ctx, reserveEvery) {
		r.renew(h.diskSpace())
		switch spent := r.spent.Load(); {
		case spent && !wasSpent:
			h.cfg.Log.Error("the disk is full; reads are answered, and phones keep their writes until there is room")
		case wasSpent && !spent:
			h.cfg.Log.Info("the disk has room again")
		}
		wasSpent = r.spent.Load()
	}
}

type readingKey struct{}

// OnlyReading marks a context whose caller changes nothing but the access log. Do goes on answering it once the disk is full.
func OnlyReading(ctx context.Context) context.Context {
	return context.WithValue(ctx, readingKey{}, true)
}

func onlyReading(ctx context.Context) bool { return ctx.Value(readingKey{}) != nil }
