package nearby

import (
	"cmp"
	"net"
	"net/netip"
	"slices"
	"strings"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/lan"
)

// mostNetworks is how many IP addresses a hub gives out. One more place is kept for what browsers need.
const mostNetworks = wire.MaxAddresses - 1

// machineNetworks lists the machine's address on each network that it is connected to.
func machineNetworks() (networks []netip.Prefix) {
	for _, adapter := range lan.Adapters() {
		if adapter.Flags&net.FlagRunning != 0 {
			networks = append(networks, adapter.Addresses...)
		}
	}
	return networks
}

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
