package serverhost

import (
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/memstore"
)

// A badSector hangs the next read once it is armed.
type badSector struct {
	store.FileCache
	armed atomic.Bool
	end   chan struct{}
}

func (b *badSector) Read(name string, off, n int) ([]byte, error) {
	if b.armed.Swap(false) {
		<-b.end
	}
	return b.FileCache.Read(name, off, n)
}

func TestAReadThatHangsInTheLoopIsGivenUpAndNothingIsStampedTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random, st, source := rand.NewChaCha8([32]byte{1}), memstore.New(), clock.System()
		cfg := server.Config{Identity: must(trust.NewServer(must(trust.NewSecret(random)), "test", 0, random)), New: true, PageSize: 16}
		files := &badSector{FileCache: memstore.NewFileCache(), end: make(chan struct{})}
		start := func() *core {
			turns := new(turnWatch)
			s := must(server.Open(loopStore{st, turns}, loopCache{files, turns}, cfg, source()))
			c := startCore(s, st, source, 1, alone(turns), slog.New(slog.DiscardHandler))
			time.Sleep(time.Minute) // in which it opens a term, and ends its jobs
			return c
		}
		stamp := func(c *core, n int) (at event.Position, err error) {
			e := event.Event{
				ID: event.ID{Phone: event.PhoneID(7 + n%2), Boot: 1, Counter: uint32(n/2 + 1)}, Time: 1, Kind: "note",
				Entities: []event.Entity{{Type: "patient", Key: "P"}}, Body: []byte(`{}`),
			}
			err = c.await(t.Context(), func(s *server.Server) {
				at = must(s.Import(e, 0))
				files.armed.Store(false)
			})
			return at, err
		}
		c := start()
		var stamped []event.Position
		for n := range 64 {
			stamped = append(stamped, must(stamp(c, n)))
		}
		time.Sleep(time.Minute)
		c.stop()

		cfg.New = false
		c = start()
		defer c.stop()
		defer close(files.end)
		var held time.Duration
		for n, first := range stamped { // some first stamps must be looked up in their pages' files
			synctest.Wait() // so that no job's read is the one to hang
			files.armed.Store(true)
			began := time.Now()
			if again, err := stamp(c, n); err != nil || again != first {
				t.Fatalf("an event that is at %v was put at %v: %v", first, again, err)
			}
			held = max(held, time.Since(began))
			time.Sleep(10 * time.Since(began)) // a server that has paused opens a new term
		}
		if held < readPatience || held >= stuckAfter {
			t.Errorf("a read held the loop for %v", held)
		}
		if _, err := stamp(c, 64); err != nil {
			t.Errorf("a new event gets %v", err)
		}
	})
}

func TestASlowReadThatHoldsNobodyUpIsWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		value, err := new(turnWatch).read(func() ([]byte, error) {
			time.Sleep(time.Minute)
			return []byte("page"), nil
		})
		if string(value) != "page" || err != nil {
			t.Errorf("it gave %q, %v", value, err)
		}
	})
}
