// Package lan is this process's view of the local network: which adapters it has, and how a socket is tied to one.
//
// Ordinarily the system says. Android forbids a child process to list adapters or to choose a network, so there the
// app's shell does both. Either way it is a fact about the whole process, and so it is kept in package variables.
package lan

import (
	"net"
	"net/netip"
	"sync/atomic"
)

// An Adapter is one of the machine's network interfaces, with its addresses.
type Adapter struct {
	net.Interface
	Addresses []netip.Prefix
}

var (
	given      atomic.Pointer[[]Adapter]
	generation atomic.Uint64
)

// SetAdapters replaces the system's list from now on.
func SetAdapters(adapters []Adapter) {
	given.Store(&adapters)
	generation.Add(1)
}

// Generation changes whenever the shell names another network. A socket that was tied before then is dead, even if the
// addresses are the same, and its owner must open another.
func Generation() uint64 { return generation.Load() }

// Adapters lists the machine's adapters. An error is the same as having none.
func Adapters() (adapters []Adapter) {
	if list := given.Load(); list != nil {
		return *list
	}
	interfaces, _ := net.Interfaces()
	for _, one := range interfaces {
		adapter := Adapter{Interface: one}
		addresses, _ := one.Addrs()
		for _, address := range addresses {
			if prefix, err := netip.ParsePrefix(address.String()); err == nil {
				adapter.Addresses = append(adapter.Addresses, prefix)
			}
		}
		adapters = append(adapters, adapter)
	}
	return adapters
}

// Subnets lists the machine's address on each network that it is connected to.
func Subnets() (subnets []netip.Prefix) {
	for _, adapter := range Adapters() {
		if adapter.Flags&net.FlagRunning != 0 {
			subnets = append(subnets, adapter.Addresses...)
		}
	}
	return subnets
}
