package app

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing/synctest"
	"time"

	"lifeboat/internal/clinic/topics"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/link/pipe"
	"lifeboat/internal/host/phonehost"
	"lifeboat/internal/host/rtc/direct"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/storage/store/memstore"
)

// testHubs is a site's native phones, which apps reach over links in memory.
type testHubs struct {
	mu     sync.Mutex
	byPort map[uint16]*phonehost.Host
	disks  []*memstore.Store
	// stingy has every request for missed runs get lost.
	stingy atomic.Bool
}

const firstHubPort = 7000

type pipeCaller struct{ pipe.End }

func (pipeCaller) Admit() {}

// startHub enrols a native phone, and has it listen.
func (s *testSite) startHub(name, ward string) *phonehost.Host {
	records := memstore.New()
	s.do(func(srv *server.Server) {
		must(0, phone.Create(records, must(srv.Invite(name, ward, true)), rand.Reader))
	})
	s.hubs.disks = append(s.hubs.disks, records)
	return s.runHub(len(s.hubs.disks) - 1)
}

// restartHub starts a hub again from its disk.
func (s *testSite) restartHub(old *phonehost.Host) *phonehost.Host {
	old.Close()
	for port, host := range s.hubs.byPort {
		if host == old {
			return s.runHub(int(port - firstHubPort))
		}
	}
	panic("it is no hub")
}

func (s *testSite) runHub(nth int) *phonehost.Host {
	records, port := s.hubs.disks[nth], uint16(firstHubPort+nth)
	host := phonehost.Start(must(phone.Open(records, phone.Config{})), phonehost.Config{
		Store: records, Dial: s.dial, DialPeer: s.hubs.dial, PeerURLs: direct.URLs, Topics: topics.Of,
	})
	s.t.Cleanup(host.Close)
	s.hubs.mu.Lock()
	if s.hubs.byPort == nil {
		s.hubs.byPort = map[uint16]*phonehost.Host{}
	}
	s.hubs.byPort[port] = host
	s.hubs.mu.Unlock()
	host.Listening([]string{fmt.Sprint("127.0.0.1:", port), fmt.Sprintf("webrtc=%d/%s", port, strings.Repeat("A", 43))}, true)
	time.Sleep(5 * time.Second)
	return host
}

func (h *testHubs) dial(ctx context.Context, url string) (transport.Link, error) {
	address, _, err := direct.ParseURL(url)
	h.mu.Lock()
	host := h.byPort[address.Port()]
	h.mu.Unlock()
	if host == nil {
		return nil, errors.Join(err, errors.New("no hub is there"))
	}
	near, far := pipe.New(context.WithoutCancel(ctx), 1<<14)
	go host.Answer(pipeCaller{far})
	return hubLink{near, h}, nil
}

type hubLink struct {
	pipe.End
	hubs *testHubs
}

func (l hubLink) Write(messages ...[]byte) error {
	return l.End.Write(slices.DeleteFunc(slices.Clone(messages), func(data []byte) bool {
		if !l.hubs.stingy.Load() {
			return false
		}
		_, asks := must(wire.Decode(data)).(*wire.AskMissed)
		return asks
	})...)
}

// useAll keeps several apps on their screens for a while.
func useAll(d time.Duration, apps ...offline) {
	var using sync.WaitGroup
	for _, a := range apps {
		using.Go(func() { a.keepWorking(d, onScreen) })
	}
	using.Wait()
	synctest.Wait()
}
