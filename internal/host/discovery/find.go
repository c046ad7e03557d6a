package discovery

import (
	"context"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/net/ipv4"

	"lifeboat/internal/model/trust"
)

const (
	listenFor  = 400 * time.Millisecond
	maxAnswers = 16
)

var group = &net.UDPAddr{IP: net.IPv4(224, 0, 0, 251), Port: 5353}

// Find asks once on every network, and returns the URLs of the site's servers that answer. The announcing library's own
// client asks only along the default route, which at a site may lead to a satellite link, or not exist.
func Find(ctx context.Context, site trust.Key) (urls []string) {
	conn, err := net.ListenPacket("udp4", ":0")
	if err != nil {
		return nil
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, listenFor)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	askEverywhere(ipv4.NewPacketConn(conn))
	packet := make([]byte, dns.MaxMsgSize)
	for len(urls) < maxAnswers {
		n, _, err := conn.ReadFrom(packet)
		if err != nil {
			break
		}
		if url, ok := urlIn(packet[:n], site); ok && !slices.Contains(urls, url) {
			urls = append(urls, url)
		}
	}
	return urls
}

// askEverywhere sends a one-shot query, which is answered to the port that it came from.
func askEverywhere(conn *ipv4.PacketConn) {
	query := dns.Msg{Question: []dns.Question{{Name: service + ".local.", Qtype: dns.TypePTR, Qclass: dns.ClassINET}}}
	packet, _ := query.Pack() // its one name is a constant
	networks, _ := net.Interfaces()
	for _, network := range networks {
		const usable = net.FlagUp | net.FlagMulticast
		if network.Flags&usable == usable && conn.SetMulticastInterface(&network) == nil {
			_, _ = conn.WriteTo(packet, nil, group) // a network that fails has no server within reach
		}
	}
}

// urlIn reads an answer, if it is from one of the site's servers.
func urlIn(packet []byte, site trust.Key) (url string, ok bool) {
	var answer dns.Msg
	if answer.Unpack(packet) != nil {
		return "", false
	}
	var host, port string
	var ours bool
	for _, record := range slices.Concat(answer.Answer, answer.Extra) {
		switch record := record.(type) {
		case *dns.A:
			host = record.A.String()
		case *dns.SRV:
			port = strconv.Itoa(int(record.Port))
		case *dns.TXT:
			ours = ours || slices.Contains(record.Txt, siteField(site))
		}
	}
	return "https://" + net.JoinHostPort(host, port), ours && host != "" && port != ""
}
