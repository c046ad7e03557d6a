package discovery

import (
	"net"
	"testing"

	"github.com/hashicorp/mdns"
	"github.com/miekg/dns"

	"lifeboat/internal/model/trust"
)

func TestOnlyOwnSitesAnswersCount(t *testing.T) {
	ours := trust.Key{1}
	answer := func(site trust.Key, ip string) []byte {
		zone, err := mdns.NewMDNSService("box", service, "", "box.local.", 7443, []net.IP{net.ParseIP(ip)}, []string{"v=1", siteField(site)})
		if err != nil {
			t.Fatal(err)
		}
		packet, err := (&dns.Msg{Answer: zone.Records(dns.Question{Name: service + ".local.", Qtype: dns.TypePTR})}).Pack()
		if err != nil {
			t.Fatal(err)
		}
		return packet
	}
	sound := answer(ours, "192.0.2.2")
	if url, ok := urlIn(sound, ours); !ok || url != "https://192.0.2.2:7443" {
		t.Errorf("found %q, %v", url, ok)
	}
	for what, packet := range map[string][]byte{
		"another site's":       answer(trust.Key{2}, "192.0.2.1"),
		"with no IPv4 address": answer(ours, "2001:db8::1"),
		"cut short":            sound[:len(sound)-3],
	} {
		if url, ok := urlIn(packet, ours); ok {
			t.Errorf("an answer that is %s gave %s", what, url)
		}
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

func TestAnAddressIsAnnouncedOnItsOwnInterface(t *testing.T) {
	if got := interfaceOf(net.IPv4(127, 0, 0, 1)); got == nil || got.Flags&net.FlagLoopback == 0 {
		t.Errorf("got %+v", got)
	}
}
