package serverhost

import (
	"context"
	"slices"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/host/discovery"
	"lifeboat/internal/host/link"
	"lifeboat/internal/host/wake"
)

const (
	// A leader looks for others this often while a phone is unheard.
	lookAroundEvery = 1500 * time.Millisecond
	// On an ordinary day phones are only away, and it takes one look in so many. Each query may wake every listening phone.
	looksWhileAway = 4
)

// lookForOthers has a leader find any other server of the site, until ctx ends. Once two have met, one yields.
func (h *Host) lookForOthers(ctx context.Context, c *core) {
	for look := 0; wake.After(ctx, lookAroundEvery); look++ {
		var search server.Search
		_ = c.peek(ctx, func(s *server.Server) { search = s.Search() }) // if it is stuck, it could not yield
		if search.Unheard || search.Away && look%looksWhileAway == 0 {
			h.peers.Try(slices.Concat(h.announced(ctx), h.plausible(search.Rumours))...)
		}
	}
}

// announced is the addresses of the site's servers that answer one query.
func (h *Host) announced(ctx context.Context) []string {
	switch {
	case h.cfg.FindServers != nil:
		return h.cfg.FindServers(ctx)
	case h.cfg.MDNS && discovery.OnNetwork([]string{h.URL()}):
		return discovery.Find(ctx, h.Identity().Site)
	}
	return nil
}

// plausible is those of some phones' addresses that this machine could share. A phone's loopback is not the server's,
// unless the whole site is on one machine.
func (h *Host) plausible(rumours []string) (urls []string) {
	for _, rumour := range rumours {
		if url, err := link.CleanURL(rumour); err == nil && (discovery.OnNetwork([]string{url}) || !discovery.OnNetwork([]string{h.URL()})) {
			urls = append(urls, url)
		}
	}
	return urls
}
