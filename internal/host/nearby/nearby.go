// Package nearby puts a native phone within reach of the site's other phones, on the machine's own networks. It
// listens for them, announces itself, finds them, and dials them.
//
// Nothing here is trusted, and nothing here can stop a phone: one that cannot listen still dials others. A phone that
// knows its servers only at loopback addresses stays on loopback, and sends nothing to any network.
package nearby

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/discovery"
	"lifeboat/internal/host/lan"
	"lifeboat/internal/host/link"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/model/trust"
)

// mostFound bounds the answers that are taken from one search.
const mostFound = 256

// noKeepAlive turns off TCP's probes of idle links. They take airtime, and the engine notices a silent peer by itself.
const noKeepAlive = -1

// Network is one phone's place among the others. Set its fields before use, and do not copy it afterwards.
type Network struct {
	Site    trust.Key
	Key     trust.Key      // the phone's own
	Powered bool           // the device is always on
	Port    int            // to listen on if it is free; any other will do
	OnPort  func(port int) // is told the port that was taken
	NoMDNS  bool           // neither announce nor search
	Log     *slog.Logger
	// Charging, if set, reports whether the device is plugged in. It stays awake then, so it ranks as a powered one.
	Charging func() bool

	beyondLoopback atomic.Bool
}

// Dial opens a link to another phone.
func (n *Network) Dial(ctx context.Context, url string) (transport.Link, error) {
	if !n.mayDial(url) {
		return nil, fmt.Errorf("%s is not on this phone's network", url)
	}
	return link.Dialer{Connect: (&net.Dialer{KeepAlive: noKeepAlive, Control: lan.Control}).DialContext, Once: true}.Dial(ctx, url)
}

// mayDial checks an address that came from another device. It must be a plain IP address, and a loopback one for a
// phone that stays on loopback.
func (n *Network) mayDial(url string) bool {
	address, err := netip.ParseAddrPort(strings.TrimPrefix(url, "https://"))
	return err == nil && (address.Addr().IsLoopback() || address.Addr().IsGlobalUnicast() && n.beyondLoopback.Load())
}

// Find returns the site's phones that are announced just now.
func (n *Network) Find(ctx context.Context) []wire.Hub {
	switch {
	case n.NoMDNS:
		return nil
	case n.beyondLoopback.Load():
		return hubsIn(discovery.Browse(ctx, discovery.Phones, n.Site, mostFound))
	}
	return hubsIn(discovery.BrowseLocally(discovery.Phones, n.Site))
}
