package serverhost

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"lifeboat/internal/host/lan"
)

// A pin is one of the machine's own addresses that the operator named, in --listen or --url. It stands for the network at
// that adapter. So when a new router gives the adapter another address the server follows, and it never strays onto another
// adapter, such as a satellite link's.
type pin struct {
	ip      netip.Addr
	adapter string // by name, which outlasts being unplugged; empty if nothing is pinned
}

// pinOf finds the pin of a server that is starting.
func pinOf(listening *net.TCPAddr, urls []string, adapters []lan.Adapter) pin {
	ip := listening.AddrPort().Addr().Unmap()
	if ip.IsUnspecified() && len(urls) > 0 {
		named, _ := netip.ParseAddrPort(strings.TrimPrefix(urls[0], "https://"))
		ip = named.Addr()
	}
	for _, adapter := range adapters {
		if !ip.IsLoopback() && has(adapter, ip) {
			return pin{ip, adapter.Name}
		}
	}
	return pin{}
}

func has(adapter lan.Adapter, ip netip.Addr) bool {
	return slices.ContainsFunc(adapter.Addresses, func(own netip.Prefix) bool { return own.Addr() == ip })
}

// follow is the address to use now: the pinned one, or the one in use, or else a private one of the same adapter.
func (p pin) follow(inUse netip.Addr, adapters []lan.Adapter) netip.Addr {
	for _, ip := range []netip.Addr{p.ip, inUse} {
		if slices.ContainsFunc(adapters, func(adapter lan.Adapter) bool { return has(adapter, ip) }) {
			return ip
		}
	}
	for _, adapter := range adapters {
		for _, own := range adapter.Addresses {
			if adapter.Name == p.adapter && own.Addr().IsPrivate() && own.Addr().Is4() == p.ip.Is4() {
				return own.Addr()
			}
		}
	}
	return inUse
}

// moved gives some URLs with another address in place of the pinned one.
func (p pin) moved(urls []string, to netip.Addr) []string {
	urls = slices.Clone(urls)
	for i, url := range urls {
		if named, err := netip.ParseAddrPort(strings.TrimPrefix(url, "https://")); err == nil && named.Addr() == p.ip {
			urls[i] = "https://" + netip.AddrPortFrom(to, named.Port()).String()
		}
	}
	return urls
}

// A port is a listener that can move to another of the machine's addresses.
type port struct{ current atomic.Pointer[net.Listener] }

func openPort(listen func(network, address string) (net.Listener, error), address string) (*port, error) {
	listener, err := listen("tcp", address)
	if _, number, _ := net.SplitHostPort(address); errors.Is(err, syscall.EADDRNOTAVAIL) {
		return nil, fmt.Errorf("cannot listen on %q, since this machine does not have that address. "+
			"Have the router give it that one, or use --listen :%s for whichever it has", address, number)
	} else if err != nil {
		return nil, fmt.Errorf("cannot listen on %q: %w", address, err)
	}
	p := new(port)
	p.current.Store(&listener)
	return p, nil
}

// move leaves connections that are open as they are. It must not be called during or after Close.
func (p *port) move(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return (*p.current.Swap(&listener)).Close()
}

func (p *port) Accept() (net.Conn, error) {
	for {
		listener := p.current.Load()
		if conn, err := (*listener).Accept(); err == nil || listener == p.current.Load() {
			return conn, err
		}
	}
}

func (p *port) Close() error   { return (*p.current.Load()).Close() }
func (p *port) Addr() net.Addr { return (*p.current.Load()).Addr() }
