package nearby

import (
	"cmp"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/lan"
)

// mostNetworks is how many IP addresses a hub gives out. One more place is kept for what browsers need.
const mostNetworks = wire.MaxAddresses - 1

// bestAddresses picks those at which other phones are most likely to reach this one. A laptop may also be on the
// networks of its containers and tunnels, so a server's network comes first, and then IPv4.
func bestAddresses(networks []netip.Prefix, servers []string, port int) (addresses []string) {
	rank := func(network netip.Prefix) int {
		for _, url := range servers {
			if server, err := netip.ParseAddrPort(strings.TrimPrefix(url, "https://")); err == nil && network.Contains(server.Addr()) {
				return 0
			}
		}
		return network.Addr().BitLen()
	}
	slices.SortStableFunc(networks, func(a, b netip.Prefix) int { return cmp.Compare(rank(a), rank(b)) })
	for _, network := range networks {
		if network.Addr().IsGlobalUnicast() && len(addresses) < mostNetworks {
			addresses = append(addresses, netip.AddrPortFrom(network.Addr(), uint16(port)).String())
		}
	}
	return addresses
}

// cableName matches what Linux, Android and Windows call an Ethernet adapter. A Mac's en0 may be either kind.
var cableName = regexp.MustCompile(`^(eth\d|en[a-z]|Ethernet)`)

// onCable reports whether the first of a phone's addresses is on an Ethernet adapter.
func onCable(adapters []lan.Adapter, addresses []string) bool {
	if len(addresses) == 0 {
		return false
	}
	first, _ := netip.ParseAddrPort(addresses[0])
	return slices.ContainsFunc(adapters, func(a lan.Adapter) bool {
		return cableName.MatchString(a.Name) && slices.ContainsFunc(a.Addresses, func(p netip.Prefix) bool { return p.Addr() == first.Addr() })
	})
}
