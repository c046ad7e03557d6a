package discovery

import (
	"net/netip"
	"testing"

	"lifeboat/internal/model/trust"
)

func TestCallsStayOnTheMachinesOwnPrivateSubnet(t *testing.T) {
	for subnet, want := range map[string]struct {
		count       int
		first, last string
	}{
		"192.168.1.7/24": {254, "192.168.1.1", "192.168.1.254"},
		"172.20.10.2/28": {14, "172.20.10.1", "172.20.10.14"},
		"10.3.5.9/8":     {1024, "10.3.4.0", "10.3.7.255"},
		"192.168.1.7/32": {},
		"203.0.113.7/24": {},
		"169.254.3.4/16": {},
		"127.0.0.1/8":    {},
		"fd00::7/64":     {},
	} {
		own := netip.MustParsePrefix(subnet)
		all := neighbours(own.Addr(), []netip.Prefix{netip.MustParsePrefix("10.99.0.2/24"), own})
		if len(all) != want.count || len(all) > 0 && (all[0].String() != want.first || all[len(all)-1].String() != want.last) {
			t.Errorf("from %s it calls %d addresses, and should call %v", subnet, len(all), want)
		}
	}
}

func TestACallIsHeededOnlyFromTheSiteAndTheSubnet(t *testing.T) {
	site, near := trust.Key{1}, netip.MustParseAddr("192.168.1.2")
	subnets := func() []netip.Prefix { return []netip.Prefix{netip.MustParsePrefix("192.168.1.7/24")} }
	call := append(callFor(site), 0x1d, 0x13)
	if url, _ := readCall(call, near, site, subnets); url != "https://192.168.1.2:7443" {
		t.Errorf("it read %q", url)
	}
	for name, packet := range map[string][]byte{"another site's": append(callFor(trust.Key{2}), 1, 1), "short": callFor(site), "empty": nil} {
		if _, ok := readCall(packet, near, site, subnets); ok {
			t.Errorf("it heeded a call that is %s", name)
		}
	}
	if _, ok := readCall(call, netip.MustParseAddr("192.168.2.2"), site, subnets); ok {
		t.Error("it heeded a call from another subnet")
	}
}
