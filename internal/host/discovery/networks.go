package discovery

import (
	"net"
	"net/netip"
	"slices"

	"lifeboat/internal/host/lan"
)

// network is one of the machine's IPv4 addresses, on an adapter that is connected and can multicast.
type network struct {
	adapter int // the interface's index
	address netip.Prefix
}

// networksWith lists the networks on which the machine has the given address, or all of them if it is nil or unspecified.
func networksWith(ip net.IP) (networks []network) {
	const usable = net.FlagUp | net.FlagRunning | net.FlagMulticast
	for _, adapter := range lan.Adapters() {
		if adapter.Flags&usable != usable {
			continue
		}
		for _, prefix := range adapter.Addresses {
			if !prefix.Addr().Is4() || prefix.Addr().IsLoopback() {
				continue
			}
			if ip == nil || ip.IsUnspecified() || ip.Equal(prefix.Addr().AsSlice()) {
				networks = append(networks, network{adapter.Index, prefix})
			}
		}
	}
	return networks
}

// faces reports whether an asker may be on a network: it is in that network's subnet, or in none of the machine's.
func faces(on network, all []network, asker netip.Addr) bool {
	contains := func(n network) bool { return n.address.Contains(asker) }
	return contains(on) || !slices.ContainsFunc(all, contains)
}
