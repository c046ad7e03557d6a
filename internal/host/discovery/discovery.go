// Package discovery finds a site's servers on the local network by multicast DNS.
//
// What it finds is only a hint: a server must still prove itself inside the link.
package discovery

import (
	"encoding/hex"
	"log/slog"
	"net"
	"net/url"
	"slices"

	"github.com/hashicorp/mdns"

	"lifeboat/internal/model/trust"
)

const service = "_lifeboat._tcp"

// quiet takes the library's complaints about other devices' packets.
var quiet = slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug)

// Announce answers queries for the site with the given addresses and port, until stop is called.
func Announce(id trust.Server, ips []net.IP, port int) (stop func() error, err error) {
	name := "lifeboat-" + hex.EncodeToString(id.Cert.Key[:4])
	zone, err := mdns.NewMDNSService(name, service, "", name+".local.", port, ips, []string{"v=1", siteField(id.Site)})
	if err != nil {
		return nil, err
	}
	responder, err := mdns.NewServer(&mdns.Config{Zone: zone, Iface: interfaceOf(ips[0]), Logger: quiet})
	if err != nil {
		return nil, err
	}
	return responder.Shutdown, nil
}

// interfaceOf is the interface that has an address, or else nil. Left to choose, the system takes that of the
// default route, which may be another, and on a network with no gateway it joins no IPv4 group at all.
func interfaceOf(ip net.IP) *net.Interface {
	all, _ := net.Interfaces()
	for _, candidate := range all {
		addresses, _ := candidate.Addrs()
		for _, address := range addresses {
			if network, ok := address.(*net.IPNet); ok && network.IP.Equal(ip) {
				return &candidate
			}
		}
	}
	return nil
}

func siteField(site trust.Key) string { return "site=" + hex.EncodeToString(site[:8]) }

// OnNetwork reports whether any of the URLs names something other than this machine's loopback.
// A site that lives only on loopback has nothing to announce or to find.
func OnNetwork(urls []string) bool {
	return slices.ContainsFunc(urls, func(address string) bool {
		u, err := url.Parse(address)
		return err == nil && u.Hostname() != "localhost" && !net.ParseIP(u.Hostname()).IsLoopback()
	})
}
