package discovery

import (
	"encoding/hex"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"
)

const (
	// lifetime is how many seconds an answer may be cached. It is the most that section 6.7 allows for a one-shot
	// query, and suits the others too, since a server that is destroyed cannot withdraw its records.
	lifetime = 10
	// topBit in a question's class asks for a unicast answer. In a record's class, it replaces cached records of that name.
	topBit = 1 << 15
)

// responder decides the answers for one instance on one network. The sections named here are those of RFC 6762.
type responder struct {
	records     []dns.RR
	multicastAt map[dns.RR]time.Time
}

func newResponder(instance Instance, ip netip.Addr) *responder {
	label := "lifeboat-" + hex.EncodeToString(instance.Key[:4])
	service := string(instance.Service)
	name, host := label+"."+service, label+".local."
	header := func(name string, kind uint16) dns.RR_Header {
		return dns.RR_Header{Name: name, Rrtype: kind, Class: dns.ClassINET, Ttl: lifetime}
	}
	return &responder{multicastAt: map[dns.RR]time.Time{}, records: []dns.RR{
		&dns.PTR{Hdr: header(service, dns.TypePTR), Ptr: name},
		&dns.SRV{Hdr: header(name, dns.TypeSRV), Target: host, Port: uint16(instance.Port)},
		&dns.TXT{Hdr: header(name, dns.TypeTXT), Txt: append([]string{"v=1", siteField(instance.Site)}, instance.Text...)},
		&dns.A{Hdr: header(host, dns.TypeA), A: ip.AsSlice()},
	}}
}

// answer returns the reply to a packet and where to send it, or nil if the packet needs none.
func (r *responder) answer(packet []byte, asker *net.UDPAddr, now time.Time) (reply []byte, to *net.UDPAddr) {
	var query dns.Msg
	if query.Unpack(packet) != nil || query.Response || query.Opcode != dns.OpcodeQuery || query.Rcode != dns.RcodeSuccess {
		return nil, nil
	}
	oneShot := asker.Port != group.Port
	to = asker
	if !oneShot && slices.ContainsFunc(query.Question, func(q dns.Question) bool { return q.Qclass&topBit == 0 }) {
		to = group
	}

	message := dns.Msg{MsgHdr: dns.MsgHdr{Response: true, Authoritative: true}, Compress: true}
	if oneShot { // the asker is an ordinary DNS client (section 6.7)
		message.Id, message.Question = query.Id, query.Question
	}
	for _, record := range r.records {
		sent := dns.Copy(record)
		if !oneShot && record.Header().Rrtype != dns.TypePTR { // only the PTR's name is shared with other devices
			sent.Header().Class |= topBit
		}
		switch {
		case to == group && now.Sub(r.multicastAt[record]) < time.Second: // at most once a second (section 6)
		case asksFor(&query, record):
			message.Answer = append(message.Answer, sent)
			if to == group {
				r.multicastAt[record] = now
			}
		case record.Header().Rrtype != dns.TypePTR:
			message.Extra = append(message.Extra, sent)
		}
	}
	reply, err := message.Pack()
	if err != nil || len(message.Answer) == 0 {
		return nil, nil
	}
	return reply, to
}

// asksFor reports whether a query asks for a record, and does not list it as an answer that it knows (section 7.1).
func asksFor(query *dns.Msg, record dns.RR) bool {
	header := record.Header()
	asked := slices.ContainsFunc(query.Question, func(q dns.Question) bool {
		return strings.EqualFold(q.Name, header.Name) && (q.Qtype == header.Rrtype || q.Qtype == dns.TypeANY)
	})
	known := slices.ContainsFunc(query.Answer, func(cached dns.RR) bool {
		return dns.IsDuplicate(cached, record) && cached.Header().Ttl >= lifetime/2
	})
	return asked && !known
}
