package discovery

import (
	"context"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/net/ipv4"

	"lifeboat/internal/host/lan"
	"lifeboat/internal/model/trust"
)

const (
	listenFor  = 400 * time.Millisecond
	maxServers = 16
)

// Found is a device that has answered.
type Found struct {
	Address string   // host:port
	Text    []string // its TXT fields
}

// Find returns the URLs of the site's servers that answer one query.
func Find(ctx context.Context, site trust.Key) (urls []string) {
	for _, server := range Browse(ctx, Servers, site, maxServers) {
		urls = append(urls, "https://"+server.Address)
	}
	return urls
}

// Browse asks once on every network, and returns the first limit of the site's devices that offer a service. The default
// route alone would not do: at a site it may lead to a satellite link, or not exist.
func Browse(ctx context.Context, service Service, site trust.Key, limit int) (all []Found) {
	conn, err := (&net.ListenConfig{Control: lan.Control}).ListenPacket(ctx, "udp4", ":0")
	if err != nil {
		return nil
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, listenFor)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	askEverywhere(ipv4.NewPacketConn(conn), service)
	packet := make([]byte, maxPacket)
	for len(all) < limit {
		n, _, err := conn.ReadFrom(packet)
		if err != nil {
			break
		}
		found, ok := readAnswer(packet[:n], service, site)
		if ok && !slices.ContainsFunc(all, func(earlier Found) bool { return earlier.Address == found.Address }) {
			all = append(all, found)
		}
	}
	return all
}

// askEverywhere sends a one-shot query, which is answered to the port that it came from.
func askEverywhere(conn *ipv4.PacketConn, service Service) {
	query := dns.Msg{Question: []dns.Question{{Name: string(service), Qtype: dns.TypePTR, Qclass: dns.ClassINET}}}
	packet, _ := query.Pack() // its one name is a constant
	for _, network := range lan.Adapters() {
		const usable = net.FlagUp | net.FlagMulticast
		if network.Flags&usable == usable && conn.SetMulticastInterface(&network.Interface) == nil {
			_, _ = conn.WriteTo(packet, nil, group) // a network that fails has nobody within reach
		}
	}
}

// readAnswer reads a packet, if it is an answer from one of the site's devices about the service.
func readAnswer(packet []byte, service Service, site trust.Key) (found Found, ok bool) {
	var answer dns.Msg
	if answer.Unpack(packet) != nil {
		return found, false
	}
	var host, port string
	for _, record := range slices.Concat(answer.Answer, answer.Extra) {
		switch record := record.(type) {
		case *dns.A:
			host = record.A.String()
		case *dns.SRV:
			if strings.HasSuffix(record.Hdr.Name, "."+string(service)) {
				port = strconv.Itoa(int(record.Port))
			}
		case *dns.TXT:
			found.Text = append(found.Text, record.Txt...)
		}
	}
	found.Address = net.JoinHostPort(host, port)
	return found, host != "" && port != "" && slices.Contains(found.Text, siteField(site))
}
