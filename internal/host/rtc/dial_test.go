package rtc

import (
	"encoding/hex"
	"fmt"
	"io"
	"net"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/pion/ice/v4"
	"github.com/pion/webrtc/v4"

	"lifeboat/internal/host/rtc/direct"
	"lifeboat/internal/host/transport"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func receive[T any](t *testing.T, from <-chan T) T {
	t.Helper()
	select {
	case value := <-from:
		return value
	case <-time.After(15 * time.Second):
		t.Fatal("nothing came")
		panic("unreachable")
	}
}

// A testHub listens on loopback, and hands its callers to the test.
type testHub struct {
	direct.Entry
	callers chan transport.Caller
}

func listen(t *testing.T) testHub {
	callers := make(chan transport.Caller, 8)
	entry, stop, err := AnswerBrowsers(&net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}, [32]byte{1}, func(c transport.Caller) {
		callers <- c
		<-t.Context().Done()
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(stop)
	return testHub{entry, callers}
}

// A testBrowser dials as web/app/hub-link.js does.
type testBrowser struct {
	transport.Link
	connection *webrtc.PeerConnection
	channel    io.Writer
}

// dial opens a link, and returns both of its ends.
func (h testHub) dial(t *testing.T) (testBrowser, transport.Caller) {
	settings := webrtc.SettingEngine{LoggerFactory: noLogs}
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetIPFilter(net.IP.IsLoopback)
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	settings.DetachDataChannels()
	connection := must(webrtc.NewAPI(webrtc.WithSettingEngine(settings)).NewPeerConnection(webrtc.Configuration{}))
	t.Cleanup(func() { connection.Close() })
	channel := must(connection.CreateDataChannel("", &webrtc.DataChannelInit{Negotiated: new(true), ID: new(uint16(0))}))
	opened := make(chan io.ReadWriteCloser, 1)
	channel.OnOpen(func() { opened <- must(channel.Detach()) })
	offer := must(connection.CreateOffer(nil))
	must(0, connection.SetLocalDescription(offer))
	attribute := func(name string) string { return regexp.MustCompile(name + `(\S+)`).FindStringSubmatch(offer.SDP)[1] }
	must(0, connection.SetRemoteDescription(h.answer(attribute("ice-pwd:"))))
	own := must(hex.DecodeString(strings.ReplaceAll(attribute("sha-256 "), ":", "")))
	raw := receive(t, opened)
	link := direct.NewLink(raw, direct.Binding(direct.Fingerprint(own), h.Fingerprint))
	return testBrowser{link, connection, raw}, receive(t, h.callers)
}

func (h testHub) answer(password string) webrtc.SessionDescription {
	text := fmt.Sprintf(`v=0
o=- 0 0 IN IP4 0.0.0.0
s=-
t=0 0
a=ice-lite
m=application 9 UDP/DTLS/SCTP webrtc-datachannel
c=IN IP4 0.0.0.0
a=mid:0
a=ice-ufrag:%[1]s
a=ice-pwd:%[1]s
a=fingerprint:sha-256 %s
a=setup:passive
a=sctp-port:5000
a=candidate:1 1 udp 1 127.0.0.1 %d typ host
`, password, strings.ReplaceAll(fmt.Sprintf("% X", h.Fingerprint[:]), " ", ":"), h.Port)
	return webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: text}
}
