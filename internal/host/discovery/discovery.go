// Package discovery announces and finds a site's devices on the local network, by multicast DNS (RFC 6762) and DNS
// service discovery (RFC 6763), over IPv4. Where multicast is blocked, a server can call each address of its subnet instead.
//
// What it finds is only a hint: a device must still prove who it is once connected. An announcement outlives changes
// to the machine's networks, such as an adapter that is unplugged and plugged in again.
package discovery

import (
	"encoding/hex"
	"net"
	"net/url"
	"slices"

	"lifeboat/internal/model/trust"
)

// Service is a kind of device, by its DNS name.
type Service string

const (
	// Servers are the site's servers, whether or not they lead.
	Servers Service = "_lifeboat._tcp.local."
	// Phones are the phones that accept connections from other phones.
	Phones Service = "_lifeboat-phone._tcp.local."
)

// group is where multicast DNS is sent.
var group = &net.UDPAddr{IP: net.IPv4(224, 0, 0, 251), Port: 5353}

// siteField is the TXT field that tells one site's devices from another's.
func siteField(site trust.Key) string { return "site=" + hex.EncodeToString(site[:8]) }

// OnNetwork reports whether any of the URLs names something other than this machine's loopback.
// A site that lives only on loopback has nothing to announce or to find.
func OnNetwork(urls []string) bool {
	return slices.ContainsFunc(urls, func(address string) bool {
		u, err := url.Parse(address)
		return err == nil && u.Hostname() != "localhost" && !net.ParseIP(u.Hostname()).IsLoopback()
	})
}
