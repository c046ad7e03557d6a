package serverhost

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/link"
	"lifeboat/internal/host/phonehost"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/memstore"
)

var dose = event.Write{Entities: []event.Entity{{Type: "patient", Key: "P-1"}}, Kind: "dose", Body: []byte("{}")}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// A faultyDisk can be made to hang in Sync, to be slow in it, or to fail it.
type faultyDisk struct {
	store.Store
	hang sync.RWMutex
	full atomic.Bool
	slow atomic.Int64 // nanoseconds
}

func (d *faultyDisk) Sync() error {
	d.hang.RLock()
	defer d.hang.RUnlock()
	time.Sleep(time.Duration(d.slow.Load()))
	if d.full.Load() {
		return errors.New("no space left on device")
	}
	return d.Store.Sync()
}

type testServer struct {
	*Host
	t    *testing.T
	disk *faultyDisk
}

func run(t *testing.T, cfg Config) testServer {
	disk := new(faultyDisk)
	cfg.Listen, cfg.Workers = "127.0.0.1:0", 1
	cfg.WrapStore = func(st store.Store) store.Store { disk.Store = st; return disk }
	h := must(Open(cfg))
	var running sync.WaitGroup
	running.Go(func() { check(h.Run(t.Context())) })
	t.Cleanup(running.Wait)
	return testServer{Host: h, t: t, disk: disk}
}

func newSite(t *testing.T) (testServer, *kit.Kit) {
	dir, k := t.TempDir(), must(kit.New("Test", nil, time.Now(), rand.Reader))
	check(folder.Init(dir, k))
	return run(t, Config{Dir: dir}), k
}

func (s testServer) events() (n int) {
	_ = s.Peek(s.t.Context(), func(core *server.Server) { n = core.Status().Events }) // a spare has none
	return n
}

type testPhone struct {
	*phonehost.Host
	stamped *atomic.Int32
}

func (s testServer) enrol() testPhone {
	var invitation wire.Invitation
	check(s.Do(s.t.Context(), func(core *server.Server) { invitation = must(core.Invite(rand.Text(), "", false)) }))
	st, stamped := memstore.New(), new(atomic.Int32)
	check(phone.Create(st, invitation, rand.Reader))
	host := phonehost.Start(must(phone.Open(st, phone.Config{})), phonehost.Config{
		Store: st, Dial: link.Dialer{}.Dial,
		Report: func(out phone.Output) {
			for _, n := range out.Notices {
				if n.State == event.Stamped {
					stamped.Add(1)
				}
			}
		},
	})
	s.t.Cleanup(host.Close)
	check(host.Enrolled(s.t.Context()))
	return testPhone{host, stamped}
}

func TestNobodyHearsOfAStampBeforeTheDiskHasIt(t *testing.T) {
	t.Parallel()
	s, _ := newSite(t)
	p := s.enrol()
	s.disk.hang.Lock()
	must(p.Write(dose))
	eventually(t, "the server stamps, with its disk hung", func() bool { return s.events() == 1 })
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if err := s.Do(ctx, func(*server.Server) {}); !errors.Is(err, context.DeadlineExceeded) || p.stamped.Load() != 0 {
		t.Errorf("with the disk hung, Do gave %v and the phone had %d receipts", err, p.stamped.Load())
	}
	s.disk.hang.Unlock()
	eventually(t, "the receipt comes", func() bool { return p.stamped.Load() == 1 })
}

func TestFullDiskAcknowledgesNothingAndLosesNothing(t *testing.T) {
	t.Parallel()
	s, _ := newSite(t)
	p := s.enrol()
	s.disk.full.Store(true)
	must(p.Write(dose))
	eventually(t, "the phone is sent away", func() bool { return s.Role().DiskError != "" && !p.Status().Online })
	if err := s.Do(t.Context(), func(*server.Server) {}); !errors.Is(err, ErrDiskFull) || p.stamped.Load() != 0 {
		t.Errorf("with the disk full, Do gave %v and the phone had %d receipts", err, p.stamped.Load())
	}
	s.disk.full.Store(false)
	eventually(t, "the receipt comes", func() bool { return p.stamped.Load() > 0 })
	if n := s.events(); n != 1 {
		t.Errorf("%d events", n)
	}
}

func TestSpareTakesOverFromAFailedDisk(t *testing.T) {
	for name, fail := range map[string]func(*faultyDisk) (mend func()){
		"full": func(d *faultyDisk) func() { d.full.Store(true); return func() { d.full.Store(false) } },
		"hung": func(d *faultyDisk) func() { d.hang.Lock(); return d.hang.Unlock },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first, k := newSite(t)
			p := first.enrol()
			second := run(t, Config{Dir: t.TempDir(), Kit: k, Peers: []string{first.URL()}})
			eventually(t, "the phone knows the spare", func() (known bool) {
				p.Do(func(engine *phone.Phone, _ clock.Now) { known = slices.Contains(engine.Addresses(), second.URL()) })
				return known && second.Role().Spare
			})
			mend := sync.OnceFunc(fail(first.disk))
			defer mend()
			must(p.Write(dose))
			eventually(t, "the spare stamps the write", func() bool { return p.stamped.Load() > 0 && second.events() == 1 })
			mend()
			eventually(t, "one leads with one event", func() bool {
				return first.Role().Spare != second.Role().Spare && first.events()+second.events() == 1
			})
		})
	}
}

func TestASpareWithAFullDiskIsNotPassedOffAsReady(t *testing.T) {
	t.Parallel()
	first, k := newSite(t)
	first.enrol()
	second := run(t, Config{Dir: t.TempDir(), Kit: k, Peers: []string{first.URL()}})
	for _, full := range []bool{false, true, false} {
		second.disk.full.Store(full)
		eventually(t, "both servers say how the spare's disk is", func() bool {
			own := second.Role()
			return own.Spare && (own.DiskError != "") == full && (len(first.Role().Spares) == 0) == full
		})
	}
}

func TestAnOldSiteThatRestartsIn1970ServesACurrentCertificate(t *testing.T) {
	t.Parallel()
	dir, system := t.TempDir(), clock.System()
	check(folder.Init(dir, must(kit.New("Test", nil, time.Now().AddDate(-4, 0, 0), rand.Reader))))
	var unset atomic.Bool
	s := run(t, Config{Dir: dir, Clock: func() clock.Now {
		now := system()
		if unset.Load() {
			now.Wall = 0
		}
		return now
	}})
	p := s.enrol()
	must(p.Write(dose))
	eventually(t, "the write is stamped", func() bool { return p.stamped.Load() > 0 })
	warned := func() bool {
		return slices.ContainsFunc(s.Role().Warnings, func(text string) bool { return strings.Contains(text, "clock") })
	}
	if eventually(t, "it has judged itself", func() bool { return s.protection.Load() != nil }); warned() {
		t.Errorf("with a right clock, it warns %q", s.Role().Warnings)
	}
	unset.Store(true)
	eventually(t, "it warns of its clock", warned)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(s.Folder().Identity.AuthorityPEM())
	conn, err := tls.Dial("tcp", s.Address(), &tls.Config{RootCAs: roots})
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
}

func TestReachableIP(t *testing.T) {
	on := func(ips ...string) func() ([]net.Addr, error) {
		return func() (addresses []net.Addr, err error) {
			for _, ip := range ips {
				addresses = append(addresses, &net.IPNet{IP: net.ParseIP(ip)})
			}
			return addresses, nil
		}
	}
	lan := on("127.0.0.1", "fe80::1", "169.254.3.3", "192.168.1.10", "172.17.0.1")
	for _, c := range []struct {
		listening  string
		interfaces func() ([]net.Addr, error)
		want       string
	}{
		{"0.0.0.0", lan, "192.168.1.10"},
		{"::", lan, "192.168.1.10"},
		{"10.0.0.5", lan, "10.0.0.5"},
		{"0.0.0.0", on("127.0.0.1"), "127.0.0.1"},
	} {
		if got := reachableIP(net.ParseIP(c.listening), c.interfaces, nil); got.String() != c.want {
			t.Errorf("listening on %s gave %s, want %s", c.listening, got, c.want)
		}
	}
}
