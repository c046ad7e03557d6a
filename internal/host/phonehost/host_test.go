package phonehost

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

var dose = event.Write{Entities: []event.Entity{{Type: "patient", Key: "P-1"}}, Kind: "dose", Body: []byte("{}")}

// A slowDisk takes 10 ms over a sync that has anything to do.
type slowDisk struct {
	*memstore.Store
	syncs atomic.Int32
}

func (d *slowDisk) Sync() error {
	if d.Dirty() {
		d.syncs.Add(1)
		time.Sleep(10 * time.Millisecond)
	}
	return d.Store.Sync()
}

// A network has servers that take links and never speak, and keeps a record of every dial.
type network struct {
	mu     sync.Mutex
	dials  map[string]int
	links  []*muteLink
	answer func(ctx context.Context, url string) error
}

func (n *network) dial(ctx context.Context, url string) (transport.Link, error) {
	n.mu.Lock()
	n.dials[url]++
	n.mu.Unlock()
	if err := n.answer(ctx, url); err != nil {
		return nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	link := &muteLink{url: url}
	link.open, link.close = context.WithCancel(context.Background())
	if url == "rude" {
		link.close()
	}
	n.links = append(n.links, link)
	return link, nil
}

func (n *network) count(url string) int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.dials[url]
}

// linked returns the open link, if there is one.
func (n *network) linked() *muteLink {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, link := range n.links {
		if link.open.Err() == nil {
			return link
		}
	}
	return nil
}

type muteLink struct {
	url    string
	open   context.Context
	close  context.CancelFunc
	writes atomic.Int32
}

func (*muteLink) Binding() []byte { return nil }

func (l *muteLink) Read() ([]byte, error) {
	<-l.open.Done()
	return nil, io.EOF
}

func (l *muteLink) Write(...[]byte) error {
	l.writes.Add(1)
	return nil
}

func (l *muteLink) Close() error {
	l.close()
	return nil
}

type fixture struct {
	*Host
	*network
	disk  *slowDisk
	local atomic.Int32
}

// newFixture makes a phone that knows the address "home". Only the addresses in up answer, and "hung" hangs.
func newFixture(t *testing.T, up ...string) (*fixture, *phone.Phone) {
	f := &fixture{disk: &slowDisk{Store: memstore.New()}, network: &network{dials: map[string]int{}}}
	f.answer = func(ctx context.Context, url string) error {
		if url == "hung" {
			<-ctx.Done()
		}
		if slices.Contains(up, url) {
			return nil
		}
		return errors.New("connection refused")
	}
	err := phone.Create(f.disk, wire.Invitation{URL: "home"}, rand.Reader)
	engine, errOpen := phone.Open(f.disk, phone.Config{})
	if err := errors.Join(err, errOpen); err != nil {
		t.Fatal(err)
	}
	return f, engine
}

func (f *fixture) start(t *testing.T, engine *phone.Phone, cfg Config) {
	cfg.Store, cfg.Dial = f.disk, f.dial
	cfg.Report = func(out phone.Output) { f.local.Add(int32(len(out.Notices))) }
	f.Host = Start(engine, cfg)
	t.Cleanup(f.Close)
}

func (f *fixture) write(t *testing.T) {
	if _, err := f.Write(dose); err != nil {
		t.Fatal(err)
	}
}

func TestNothingIsToldOrSentUntilTheDiskHasIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, engine := newFixture(t, "home")
		f.disk.SetFull(true)
		f.start(t, engine, Config{})
		f.write(t)
		time.Sleep(5 * time.Second)
		if f.local.Load() != 0 || f.linked().writes.Load() != 0 {
			t.Fatal("the phone spoke with its disk full")
		}
		f.disk.SetFull(false)
		time.Sleep(time.Second)
		if f.local.Load() != 1 || f.linked().writes.Load() != 1 {
			t.Errorf("with room again: %d notices, %d messages", f.local.Load(), f.linked().writes.Load())
		}
	})
}

func TestWritesDuringASyncShareTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, engine := newFixture(t)
		f.start(t, engine, Config{})
		for range 1000 {
			f.write(t)
		}
		if err := f.Flush(t.Context()); err != nil || f.local.Load() != 1000 || f.disk.syncs.Load() > 2 {
			t.Errorf("%d local after %d syncs: %v", f.local.Load(), f.disk.syncs.Load(), err)
		}
	})
}

func TestHungAddressDelaysNoRedial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, engine := newFixture(t)
		f.start(t, engine, Config{Addresses: []string{"hung"}})
		time.Sleep(time.Minute)
		if home, hung := f.count("home"), f.count("hung"); home < 120 || home > 201 || hung != 2 {
			t.Errorf("in a minute: %d dials home, %d to the hung address", home, hung)
		}
	})
}

func TestUselessServerDoesNotCrowdOutASlowerOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, engine := newFixture(t)
		f.answer = func(ctx context.Context, url string) error {
			if url == "home" {
				wake.After(ctx, 2*time.Second)
			}
			return ctx.Err()
		}
		f.start(t, engine, Config{Addresses: []string{"rude"}})
		time.Sleep(10 * time.Second)
		if link := f.linked(); link == nil || link.url != "home" {
			t.Errorf("linked to %+v after %d dials to the other", link, f.count("rude"))
		}
	})
}

func TestDiscoveredServerIsDialled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, engine := newFixture(t, "found")
		f.start(t, engine, Config{Discover: func(context.Context) []string { return []string{"found"} }})
		time.Sleep(time.Second)
		if link := f.linked(); link == nil || link.url != "found" {
			t.Errorf("linked to %+v", link)
		}
	})
}

func TestSleepingPhoneTakesWritesAndHasNoLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, engine := newFixture(t, "home")
		f.start(t, engine, Config{Asleep: true})
		f.write(t)
		time.Sleep(time.Minute)
		if f.local.Load() != 1 || f.count("home") != 0 {
			t.Fatalf("asleep: %d local, %d dials", f.local.Load(), f.count("home"))
		}
		f.SetAwake(true)
		synctest.Wait()
		if f.linked() == nil {
			t.Fatal("a phone that wakes should dial at once")
		}
		f.SetAwake(false)
		time.Sleep(time.Minute)
		if f.linked() != nil || f.count("home") != 1 {
			t.Errorf("asleep again: linked to %+v after %d dials", f.linked(), f.count("home"))
		}
	})
}

func TestOneHungHandshakeDoesNotKeepAPhoneFromALiveServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, engine := newFixture(t)
		f.answer = func(ctx context.Context, _ string) error {
			if f.count("home") == 1 {
				wake.After(ctx, 10*time.Second) // as long as a dial may take
				return context.DeadlineExceeded
			}
			return nil
		}
		f.start(t, engine, Config{})
		time.Sleep(5 * time.Second)
		if f.linked() == nil {
			t.Errorf("after 5 s it has dialled %d times", f.count("home"))
		}
	})
}

func TestASecondHungHandshakeCostsNoMoreThanItsTenSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, engine := newFixture(t)
		f.answer = func(ctx context.Context, _ string) error {
			if f.count("home") <= 2 {
				wake.After(ctx, 10*time.Second)
				return context.DeadlineExceeded
			}
			return nil
		}
		f.start(t, engine, Config{})
		time.Sleep(15 * time.Second)
		if f.linked() == nil {
			t.Errorf("after 15 s it has dialled %d times", f.count("home"))
		}
	})
}

func TestASlowHandshakeIsBegunAgainOnlyOnceAndNotAfterAnOutage(t *testing.T) {
	for outage, want := range map[time.Duration]int32{0: 2, time.Minute: 1} {
		synctest.Test(t, func(t *testing.T) {
			f, engine := newFixture(t)
			back := time.Now().Add(outage)
			var handshakes atomic.Int32
			f.answer = func(ctx context.Context, _ string) error {
				if time.Now().Before(back) {
					return errors.New("connection refused")
				}
				handshakes.Add(1)
				wake.After(ctx, 7*time.Second)
				return ctx.Err()
			}
			f.start(t, engine, Config{})
			time.Sleep(outage + 10*time.Second)
			if f.linked() == nil || handshakes.Load() != want {
				t.Errorf("after an outage of %v, %d handshakes gave the link %v", outage, handshakes.Load(), f.linked())
			}
		})
	}
}
