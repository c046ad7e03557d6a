package truth

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"sync"

	"lifeboat/internal/clinic/topics"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/host/link/pipe"
	"lifeboat/internal/host/phonehost"
	"lifeboat/internal/host/rtc/direct"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/storage/store/memstore"
)

// hubNames are two native phones in the office, which write nothing.
var hubNames = []Writer{"hub1", "hub2"}

const firstHubPort = 7000

// An air carries links between phones, in memory. Two phones can reach each other while they are in the same group.
type air struct {
	mu    sync.Mutex
	hubs  []*phonehost.Host
	group map[Writer]int
	links []peerLink
}

type peerLink struct {
	pipe.End
	from, to Writer
}

// Admit lets a hub treat the link as one that it has accepted.
func (peerLink) Admit() {}

func (a *air) dialer(from Writer) transport.Dialer {
	return func(_ context.Context, url string) (transport.Link, error) {
		const depth = 1 << 12
		address, _, err := direct.ParseURL(url)
		hub := int(address.Port()) - firstHubPort
		a.mu.Lock()
		defer a.mu.Unlock()
		if err != nil || a.group[from] != a.group[hubNames[hub]] {
			return nil, cmp.Or(err, errors.New("that hub is out of reach"))
		}
		near, far := pipe.New(context.Background(), depth)
		link := peerLink{far, from, hubNames[hub]}
		a.links = append(a.links, link)
		go a.hubs[hub].Answer(link)
		return near, nil
	}
}

// regroup breaks the links between different groups. A phone that is not listed is in group 0.
func (a *air) regroup(group map[Writer]int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.group = group
	for _, link := range a.links {
		if group[link.from] != group[link.to] {
			link.Close()
		}
	}
}

// groups gives who can reach whom as the outage begins.
func (o Outage) groups() map[Writer]int {
	group := map[Writer]int{}
	for i, name := range slices.Concat(hubNames, o.Phones) {
		switch o.Reach {
		case Alone:
			group[name] = i + 1
		case Split:
			group[name] = i % len(hubNames)
		case Together:
		}
	}
	return group
}

func (s *site) startHub(name Writer) {
	records := memstore.New()
	check(s.host.do(func(srv *server.Server) {
		check(phone.Create(records, must(srv.Invite(string(name), "office", true)), s.host.keys))
	}))
	hub := phonehost.Start(must(phone.Open(records, phone.Config{})), phonehost.Config{
		Store: records, Dial: s.host.dialer(name), DialPeer: s.air.dialer(name), PeerURLs: direct.URLs, Topics: topics.Of, Clock: s.now,
	})
	s.air.mu.Lock()
	port := firstHubPort + len(s.air.hubs)
	s.air.hubs = append(s.air.hubs, hub)
	s.air.mu.Unlock()
	anyCertificate := base64.RawURLEncoding.EncodeToString(make([]byte, sha256.Size))
	hub.Listening([]string{fmt.Sprint("127.0.0.1:", port), fmt.Sprintf("webrtc=%d/%s", port, anyCertificate)}, true)
}
