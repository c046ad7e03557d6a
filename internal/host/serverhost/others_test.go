package serverhost

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/host/link"
	"lifeboat/internal/host/phonehost"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store/memstore"
)

// Each of two replacements has one phone, and a roster that does not name the other.
func TestOneOfTwoReplacementsYields(t *testing.T) {
	for name, announced := range map[string]bool{"they find each other": true, "a phone knows of both": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir, k := t.TempDir(), must(kit.New("Test", nil, time.Now(), rand.Reader))
			check(folder.Init(dir, k))
			old := run(t, Config{Dir: dir})
			eventually(t, "the first server stamps", old.stamping)
			var disks []*memstore.Store
			for range 2 {
				st := memstore.New()
				check(old.Do(t.Context(), func(core *server.Server) {
					check(phone.Create(st, must(core.Invite(rand.Text(), "", false)), rand.Reader))
				}))
				disks = append(disks, st)
			}
			start := func(st *memstore.Store, only string, addresses ...string) *phonehost.Host {
				p := phonehost.Start(must(phone.Open(st, phone.Config{})), phonehost.Config{
					Store: st, Addresses: addresses, Dial: func(ctx context.Context, url string) (transport.Link, error) {
						if url != only {
							return nil, errors.New("no route")
						}
						return link.Dialer{}.Dial(ctx, url)
					},
				})
				t.Cleanup(p.Close)
				return p
			}
			first, second := start(disks[0], old.URL()), start(disks[1], old.URL())
			eventually(t, "each phone knows the other", func() bool { return first.Status().Phones == 2 && second.Status().Phones == 2 })
			for _, p := range []*phonehost.Host{first, second} {
				check(p.Flush(t.Context()))
				p.Close()
			}

			line := new(cable)
			line.pull(true)
			connect := func(ctx context.Context, network, address string) (net.Conn, error) {
				if address == old.Address() {
					return nil, errors.New("it has been destroyed")
				}
				return line.connect(ctx, network, address)
			}
			var twins []testServer
			var onNetwork atomic.Pointer[[]string]
			onNetwork.Store(new([]string))
			find := func(context.Context) []string { return *onNetwork.Load() }
			for range 2 {
				twins = append(twins, run(t, Config{Dir: t.TempDir(), Kit: k, FindServers: find, Dialer: link.Dialer{Connect: connect}}))
			}
			known := []string{twins[0].URL()}
			if announced {
				onNetwork.Store(&[]string{twins[0].URL(), twins[1].URL()})
			} else {
				known = append(known, twins[1].URL())
			}
			first, second = start(disks[0], twins[0].URL(), known...), start(disks[1], twins[1].URL(), twins[1].URL())
			awaitStamp(t, first)
			awaitStamp(t, second)
			line.pull(false)
			eventually(t, "one leads, and has both writes", func() bool {
				return twins[0].Role().Spare && twins[1].stamping() && twins[1].events() == 2 || twins[1].Role().Spare && twins[0].stamping() && twins[0].events() == 2
			})
		})
	}
}

func TestAServerOnANetworkIsNotSentToItsOwnLoopback(t *testing.T) {
	h := &Host{}
	h.urls.Store(&[]string{"https://192.0.2.1:7443"})
	got := h.plausible([]string{"https://127.0.0.1:7443", "https://localhost", "http://192.0.2.2", "https://192.0.2.2/path", "https://192.0.2.2:7443/"})
	if len(got) != 1 || got[0] != "https://192.0.2.2:7443" {
		t.Errorf("it would ask at %q", got)
	}
}
