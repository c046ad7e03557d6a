package serverhost

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"lifeboat/internal/host/discovery"
	"lifeboat/internal/host/lan"
	"lifeboat/internal/host/wake"
)

const addressEvery = time.Second

// DefaultURL is the address that phones are given for a listener, unless the operator names another.
func DefaultURL(listening *net.TCPAddr) string {
	return urlOf(reachableIP(listening.IP, net.InterfaceAddrs, nil), listening.Port)
}

func urlOf(ip net.IP, port int) string {
	return "https://" + net.JoinHostPort(ip.String(), strconv.Itoa(port))
}

// reachableIP is the address at which others can reach a listener. For one on every interface, it is the one in use
// while the machine still has that, and otherwise its first IPv4 address. With no network it stays as it is, or is loopback.
func reachableIP(listening net.IP, interfaces func() ([]net.Addr, error), inUse net.IP) net.IP {
	if !listening.IsUnspecified() {
		return listening
	}
	var first net.IP
	addresses, _ := interfaces() // none is the same as no network
	for _, address := range addresses {
		network, ok := address.(*net.IPNet)
		switch {
		case !ok || network.IP.To4() == nil || !network.IP.IsGlobalUnicast():
		case network.IP.Equal(inUse):
			return inUse
		case first == nil:
			first = network.IP
		}
	}
	switch {
	case first != nil:
		return first
	case inUse != nil:
		return inUse
	}
	return net.IPv4(127, 0, 0, 1)
}

// followAddress keeps up with the machine's address until ctx ends. After a power cut, a server is often up before
// the router that gives it one.
func (h *Host) followAddress(ctx context.Context) {
	for wake.After(ctx, addressEvery) {
		if ip := h.machineIP(); !ip.Equal(h.web.ip) && h.listenAt(ip) == nil { // if that fails, it is tried again
			h.useAddress(ip)
			h.cfg.Log.Info("the machine has a new address", "ip", ip, "url", h.URL())
		}
		h.network.reach(h.web.ip, h.web.listening.Port, h.machineHas(h.web.ip), h.cfg.Log)
	}
}

// machineIP is the address at which the server should be now.
func (h *Host) machineIP() net.IP {
	if h.web.pin.adapter == "" {
		return reachableIP(h.web.listening.IP, h.cfg.Interfaces, h.web.ip)
	}
	return h.web.pin.follow(addrOf(h.web.ip), lan.Adapters()).AsSlice()
}

func addrOf(ip net.IP) netip.Addr {
	addr, _ := netip.AddrFromSlice(ip) // none is the zero address
	return addr.Unmap()
}

func (h *Host) listenAt(ip net.IP) error {
	if h.web.listening.IP.IsUnspecified() {
		return nil
	}
	return h.web.port.move((&net.TCPAddr{IP: ip, Port: h.web.listening.Port}).String())
}

func (h *Host) machineHas(ip net.IP) bool {
	addresses, _ := h.cfg.Interfaces() // none is the same as no network
	return ip.IsLoopback() || slices.ContainsFunc(addresses, func(address net.Addr) bool {
		network, ok := address.(*net.IPNet)
		return ok && network.IP.Equal(ip)
	})
}

// preparedURL is the address that a standby was prepared with, unless that names an IP address that the machine lacks.
func (h *Host) preparedURL() string {
	if h.prepared == nil {
		return ""
	}
	u, err := url.Parse(h.prepared.URL)
	if err != nil {
		return ""
	}
	if ip := net.ParseIP(u.Hostname()); ip == nil || h.machineHas(ip) {
		return h.prepared.URL
	}
	return ""
}

// useAddress has phones given an address, unless the operator has named another. It announces the server on every network
// where it listens, since it cannot know which one the phones are on.
func (h *Host) useAddress(ip net.IP) {
	h.web.ip = ip
	urls := h.web.pin.moved(h.cfg.URLs, addrOf(ip))
	if len(urls) == 0 {
		urls = []string{cmp.Or(h.preparedURL(), urlOf(ip, h.web.listening.Port))}
	}
	h.urls.Store(&urls)
	h.web.stopAnnouncing()
	if !h.cfg.MDNS {
		return
	}
	if ip.IsLoopback() {
		here := discovery.Found{Address: strings.TrimPrefix(urls[0], "https://")}
		h.web.unannounce, _ = discovery.AnnounceLocally(discovery.Servers, h.Identity().Site, here) // without it, a standby needs --peer
		return
	}
	id := h.Identity()
	server := discovery.Instance{Service: discovery.Servers, Site: id.Site, Key: id.Cert.Key, IP: h.web.port.Addr().(*net.TCPAddr).IP, Port: h.web.listening.Port}
	h.web.unannounce = discovery.Announce(server, h.cfg.Log)
}
