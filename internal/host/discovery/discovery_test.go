package discovery

import (
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/miekg/dns"

	"lifeboat/internal/model/trust"
)

var (
	ourSite  = trust.Key{1}
	here     = netip.MustParseAddr("192.0.2.2")
	resolver = &net.UDPAddr{IP: net.IPv4(192, 0, 2, 9), Port: 5353}
	oneShot  = &net.UDPAddr{IP: net.IPv4(192, 0, 2, 9), Port: 40000}
	noon     = time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC)
)

func queryFor(t *testing.T, service Service, class uint16, known ...dns.RR) []byte {
	t.Helper()
	query := dns.Msg{MsgHdr: dns.MsgHdr{Id: 0x1234}, Answer: known}
	query.Question = []dns.Question{{Name: string(service), Qtype: dns.TypePTR, Qclass: class}}
	packet, err := query.Pack()
	if err != nil {
		t.Fatal(err)
	}
	return packet
}

func TestOnlyOwnSitesAnswersCount(t *testing.T) {
	answer := func(service Service, site trust.Key) []byte {
		r := newResponder(Instance{Service: service, Site: site, Port: 7443, Text: []string{"powered=1"}}, here)
		packet, _ := r.answer(queryFor(t, service, dns.ClassINET), oneShot, noon)
		return packet
	}
	sound := answer(Servers, ourSite)
	if found, ok := readAnswer(sound, Servers, ourSite); !ok || found.Address != "192.0.2.2:7443" || !slices.Contains(found.Text, "powered=1") {
		t.Errorf("found %+v, %v", found, ok)
	}
	noAddress := newResponder(Instance{Service: Servers, Site: ourSite, Port: 7443}, here)
	noAddress.records = noAddress.records[:3]
	addressless, _ := noAddress.answer(queryFor(t, Servers, dns.ClassINET), oneShot, noon)
	for what, packet := range map[string][]byte{
		"another site's":       answer(Servers, trust.Key{2}),
		"another service's":    answer(Phones, ourSite),
		"with no IPv4 address": addressless,
		"cut short":            sound[:len(sound)-3],
	} {
		if found, ok := readAnswer(packet, Servers, ourSite); ok || len(packet) == 0 {
			t.Errorf("an answer that is %s gave %+v", what, found)
		}
	}
}

func TestAnswersGoWhereRFC6762SendsThem(t *testing.T) {
	for name, c := range map[string]struct {
		from, to  *net.UDPAddr
		class, id uint16
		questions int
		flush     uint16
	}{
		"a one-shot query":            {oneShot, oneShot, dns.ClassINET, 0x1234, 1, 0},
		"a multicast query":           {resolver, group, dns.ClassINET, 0, 0, topBit},
		"one that asks for a unicast": {resolver, resolver, dns.ClassINET | topBit, 0, 0, topBit},
	} {
		packet, to := newResponder(Instance{Service: Servers}, here).answer(queryFor(t, Servers, c.class), c.from, noon)
		var got dns.Msg
		if err := got.Unpack(packet); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if to != c.to || got.Id != c.id || len(got.Question) != c.questions || got.Extra[0].Header().Class&topBit != c.flush {
			t.Errorf("%s was answered to %v with\n%v", name, to, &got)
		}
	}
}

func TestNeedlessAnswersAreNotSent(t *testing.T) {
	r := newResponder(Instance{Service: Servers}, here)
	answered := func(packet []byte, after time.Duration) bool {
		reply, _ := r.answer(packet, resolver, noon.Add(after))
		return reply != nil
	}
	query := queryFor(t, Servers, dns.ClassINET)
	reply, _ := r.answer(query, oneShot, noon)
	for what, packet := range map[string][]byte{
		"a query for another service":   queryFor(t, Phones, dns.ClassINET),
		"a query that knows the answer": queryFor(t, Servers, dns.ClassINET, r.records[0]),
		"an answer":                     reply,
		"noise":                         {1, 2, 3},
	} {
		if answered(packet, 0) {
			t.Errorf("%s was answered", what)
		}
	}
	if !answered(query, 0) || answered(query, time.Second/2) || !answered(query, time.Second) {
		t.Error("a record should be multicast once a second, and no more often")
	}
}

func TestOnNetwork(t *testing.T) {
	for url, want := range map[string]bool{
		"https://127.0.0.1:1":    false,
		"https://127.8.0.2:1":    false,
		"https://[::1]:1":        false,
		"https://localhost:1":    false,
		"https://192.0.2.1:1":    true,
		"https://clinic.local:1": true,
	} {
		if got := OnNetwork([]string{"https://127.0.0.1:2", url}); got != want {
			t.Errorf("OnNetwork(%s) = %v", url, got)
		}
	}
}
