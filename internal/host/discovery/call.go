package discovery

import (
	"bytes"
	"context"
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"time"

	"lifeboat/internal/host/lan"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/trust"
)

// Some routers pass no multicast. There a server can call instead: it sends one small datagram to each address of its own
// subnet, and any of the site's phones that hears one dials its sender. One server's round costs what one phone's would,
// and a site has hundreds of phones.
//
// A call is callOpening, the first eight bytes of the site's key, and the server's port in two bytes.

const (
	// CallPort is the UDP port at which phones hear calls.
	CallPort    = 7447
	callOpening = "lifeboat call 1\n"
	// callEvery paces a round. Each address that is unused costs a few broadcasts, at the Wi-Fi's slowest rate.
	callEvery = 20 * time.Millisecond
	// widestCall is the length of the largest prefix that is called: 1,024 addresses.
	widestCall = 22
)

func callFor(site trust.Key) []byte { return append([]byte(callOpening), site[:8]...) }

// Call makes one round of the subnet in which this machine has a server's address. It sends nothing unless that is private.
func Call(ctx context.Context, site trust.Key, server netip.AddrPort) error {
	from := netip.AddrPortFrom(server.Addr(), 0)
	conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(from))
	if err != nil {
		return err
	}
	defer conn.Close()
	call := binary.BigEndian.AppendUint16(callFor(site), server.Port())
	for _, to := range neighbours(server.Addr(), lan.Subnets()) {
		_, _ = conn.WriteToUDPAddrPort(call, netip.AddrPortFrom(to, CallPort)) // most have nobody at them
		if !wake.After(ctx, callEvery) {
			break
		}
	}
	return nil
}

// neighbours lists the addresses of the private subnet in which a machine has an address, or of its own part of a large one.
// The machine's own is among them, since it may run a hub too.
func neighbours(own netip.Addr, subnets []netip.Prefix) (all []netip.Addr) {
	i := slices.IndexFunc(subnets, func(subnet netip.Prefix) bool { return subnet.Addr() == own })
	if i < 0 || !own.Is4() {
		return nil
	}
	subnet := subnets[i].Masked()
	part := netip.PrefixFrom(own, max(subnet.Bits(), widestCall)).Masked()
	for to := part.Addr(); part.Contains(to); to = to.Next() {
		isHost := to != subnet.Addr() && subnet.Contains(to.Next())
		if isHost && to.IsPrivate() {
			all = append(all, to)
		}
	}
	return all
}

// HearCalls gives the URL of each server that calls the site's phones, until stop is called. Like all that is found, it is
// only a hint. It hears nothing if the port is taken, as by a second phone on this machine.
func HearCalls(ctx context.Context, site trust.Key, heard func(url string)) (stop func()) {
	conn, err := (&net.ListenConfig{Control: lan.Control}).ListenPacket(ctx, "udp4", (&net.UDPAddr{Port: CallPort}).String())
	if err != nil {
		return func() {}
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		packet := make([]byte, maxPacket)
		for n, from, err := conn.ReadFrom(packet); err == nil; n, from, err = conn.ReadFrom(packet) {
			if url, ok := readCall(packet[:n], from.(*net.UDPAddr).AddrPort().Addr().Unmap(), site, lan.Subnets); ok {
				heard(url)
			}
		}
	}()
	return func() {
		conn.Close()
		<-done
	}
}

// readCall reads a packet, if it is a call to the site's phones from one of this machine's subnets.
func readCall(packet []byte, from netip.Addr, site trust.Key, subnets func() []netip.Prefix) (url string, ok bool) {
	port, ours := bytes.CutPrefix(packet, callFor(site))
	if !ours || len(port) != 2 || !slices.ContainsFunc(subnets(), func(subnet netip.Prefix) bool { return subnet.Contains(from) }) {
		return "", false
	}
	return "https://" + netip.AddrPortFrom(from, binary.BigEndian.Uint16(port)).String(), true
}
