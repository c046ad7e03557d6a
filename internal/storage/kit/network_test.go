package kit_test

import (
	"bytes"
	"strings"
	"testing"

	"lifeboat/internal/storage/kit"
)

func TestTheNetworkIsNotedBesideTheCode(t *testing.T) {
	k := newKit(t, 1)
	reads := func(text []byte, want kit.Network) {
		t.Helper()
		if got, err := kit.Parse(text); err != nil || got.Network != want || got.Seed != k.Seed {
			t.Errorf("%+v was read as %+v, %v, from\n%s", want, got, err, text)
		}
	}
	reads(append(k.Marshal(), "# Server's address: javascript:1\n# Wi-Fi name: "+strings.Repeat("x", 33)...), kit.Network{})
	for _, k.Network = range []kit.Network{
		{},
		{Address: "https://192.168.1.10:7443"},
		{Address: "https://[fd00::1]:443", WiFi: "Відділення; 2", Password: " # Lifeboat kit 2 "},
	} {
		reads(k.Marshal(), k.Network)
		reads(k.Printable(), k.Network)
		reads(bytes.ReplaceAll(k.Printable(), []byte("\n"), []byte("\r\n")), k.Network)
	}
}
