package nearby

import (
	"net"
	"net/netip"
	"reflect"
	"slices"
	"testing"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/discovery"
	"lifeboat/internal/host/lan"
	"lifeboat/internal/host/rtc/direct"
)

func TestAnAnnouncementGivesBackTheHub(t *testing.T) {
	hub := wire.Hub{Phone: 0xfe00002a, Addresses: []string{"192.0.2.1:7000", "198.51.100.1:7000"}, Powered: true, Wired: true}
	hub.Addresses = append(hub.Addresses, direct.Entry{Port: 7000, Fingerprint: direct.Fingerprint{1}}.String())
	found := []discovery.Found{{Address: "192.0.2.9:1", Text: []string{"phone=x", "powered=1"}}}
	for _, address := range slices.Repeat(hub.Addresses[:2], 2) {
		found = append(found, discovery.Found{Address: address, Text: append([]string{"v=1"}, textOf(hub)...)})
	}
	if got := hubsIn(found); !reflect.DeepEqual(got, []wire.Hub{hub}) {
		t.Errorf("got %+v", got)
	}
}

func TestTheServersNetworkIsNeverCrowdedOut(t *testing.T) {
	var networks []netip.Prefix
	for _, text := range []string{"127.0.0.1/8", "fe80::1/64", "fd00::1/64", "172.17.0.1/16", "172.18.0.1/16", "172.19.0.1/16", "172.20.0.1/16", "192.0.2.7/24"} {
		networks = append(networks, netip.MustParsePrefix(text))
	}
	got := bestAddresses(networks, []string{"https://clinic.local:7443", "https://192.0.2.1:7443"}, 9)
	if !slices.Equal(got, []string{"192.0.2.7:9", "172.17.0.1:9", "172.18.0.1:9", "172.19.0.1:9"}) {
		t.Errorf("got %v", got)
	}
}

func TestAPhoneOnLoopbackDialsNothingElse(t *testing.T) {
	for address, want := range map[string]bool{"127.0.0.1:9": true, "192.0.2.1:9": false, "phone.invalid:9": false} {
		if got := new(Network).mayDial("https://" + address); got != want {
			t.Errorf("mayDial(%s) = %v", address, got)
		}
	}
}

func TestAHubIsWiredOnlyIfItsFirstAddressIsOnACable(t *testing.T) {
	for name, want := range map[string]bool{
		"eth0": true, "enp3s0": true, "enx00e04c680001": true, "Ethernet 2": true,
		"wlan0": false, "wlp2s0": false, "Wi-Fi": false, "en0": false, "vEthernet (WSL)": false,
	} {
		adapters := []lan.Adapter{
			{Interface: net.Interface{Name: "eth9"}, Addresses: []netip.Prefix{netip.MustParsePrefix("198.51.100.1/24")}},
			{Interface: net.Interface{Name: name}, Addresses: []netip.Prefix{netip.MustParsePrefix("192.0.2.7/24")}},
		}
		if got := onCable(adapters, []string{"192.0.2.7:9", "198.51.100.1:9"}); got != want {
			t.Errorf("%s is a cable: %v", name, got)
		}
	}
}
