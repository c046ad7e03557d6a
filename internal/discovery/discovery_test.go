package discovery

import (
	"net"
	"slices"
	"testing"

	"github.com/hashicorp/mdns"

	"lifeboat/internal/trust"
)

func TestOnlyOwnSitesAnswersCount(t *testing.T) {
	ours, theirs := trust.Key{1}, trust.Key{2}
	answers := make(chan *mdns.ServiceEntry, 4)
	answers <- &mdns.ServiceEntry{AddrV4: net.IPv4(192, 0, 2, 1), Port: 1, InfoFields: []string{"v=1", siteField(theirs)}}
	answers <- &mdns.ServiceEntry{AddrV4: net.IPv4(192, 0, 2, 2), Port: 7443, InfoFields: []string{"v=1", siteField(ours)}}
	answers <- &mdns.ServiceEntry{AddrV4: net.IPv4(192, 0, 2, 3), Port: 9100}
	answers <- &mdns.ServiceEntry{Port: 7443, InfoFields: []string{siteField(ours)}}
	close(answers)
	if got, want := urlsOf(ours, answers), []string{"https://192.0.2.2:7443"}; !slices.Equal(got, want) {
		t.Errorf("found %q, want %q", got, want)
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
