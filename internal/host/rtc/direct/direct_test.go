package direct

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"lifeboat/internal/format/wire"
)

func TestABrowserDialsOnlyTheIPAddressesOfAHubWithAnEntry(t *testing.T) {
	entry := Entry{Port: 65535, Fingerprint: Fingerprint{0xff, 0xfe}}
	if len(entry.String()) > wire.MaxAddressBytes {
		t.Errorf("%s does not fit in a list of hubs", entry)
	}
	addresses := []string{"192.0.2.1:7", "phone.invalid:7", "224.0.0.251:7", "[fd00::1%a\r\nb]:7", "[fd00::1]:7", "webrtc=7/short"}
	if urls := URLs(addresses); urls != nil {
		t.Errorf("with no entry, got %q", urls)
	}
	var dialled []string
	for _, url := range URLs(append(addresses, entry.String())) {
		address, fingerprint, err := ParseURL(url)
		if err != nil || fingerprint != entry.Fingerprint {
			t.Errorf("%s gives %v, %v", url, fingerprint, err)
		}
		dialled = append(dialled, address.String())
	}
	if !slices.Equal(dialled, []string{"192.0.2.1:65535", "[fd00::1]:65535"}) {
		t.Errorf("got %q", dialled)
	}
}

type loop struct {
	*bytes.Buffer
	io.Closer
}

func TestAMessageThatIsTooLongOrCutShortIsAnError(t *testing.T) {
	for stream, want := range map[string]error{"\x00\x10\x00\x01": ErrTooLong, "\x00\x00\x00\x03ab": io.EOF} {
		if _, err := NewLink(loop{Buffer: bytes.NewBufferString(stream)}, nil).Read(); !errors.Is(err, want) {
			t.Errorf("%q gives %v, want %v", stream, err, want)
		}
	}
}
