package rtc

import (
	"regexp"
	"strings"

	"github.com/pion/stun/v4"
	"github.com/pion/webrtc/v4"
)

// credentials are the ICE user names of a session's two ends. The browser invents both, and takes the hub's name to be the
// hub's password too. So they keep nobody out, and only tell sessions apart.
type credentials struct{ hub, browser string }

// userNames allows ICE's own alphabet and no more, since the browser's name goes into a session description.
var userNames = regexp.MustCompile(`^([A-Za-z0-9+/]{22,256}):([A-Za-z0-9+/]{4,256})$`)

// credentialsIn reads the connectivity check with which a browser begins a session.
func credentialsIn(packet []byte) (_ credentials, ok bool) {
	var check stun.Message
	var user stun.Username
	if len(packet) > maxPacket || stun.Decode(packet, &check) != nil || check.Type != stun.BindingRequest || user.GetFrom(&check) != nil {
		return credentials{}, false
	}
	names := userNames.FindStringSubmatch(user.String())
	if names == nil {
		return credentials{}, false
	}
	return credentials{hub: names[1], browser: names[2]}, true
}

// offer is what the browser would have sent through a signalling server. Its fingerprint is not known yet, so this has zeros.
func (c credentials) offer() webrtc.SessionDescription {
	lines := []string{
		"v=0",
		"o=- 0 0 IN IP4 0.0.0.0",
		"s=-",
		"t=0 0",
		"m=application 9 UDP/DTLS/SCTP webrtc-datachannel",
		"c=IN IP4 0.0.0.0",
		"a=mid:0",
		"a=ice-ufrag:" + c.browser,
		"a=ice-pwd:" + c.hub,
		"a=fingerprint:sha-256 00" + strings.Repeat(":00", 31),
		"a=setup:actpass",
		"a=sctp-port:5000",
	}
	return webrtc.SessionDescription{Type: webrtc.SDPTypeOffer, SDP: strings.Join(lines, "\r\n") + "\r\n"}
}
