package rtc

import (
	"context"
	"crypto/sha256"
	"io"
	"net"
	"time"

	"github.com/pion/ice/v4"
	"github.com/pion/interceptor"
	"github.com/pion/logging"
	"github.com/pion/transport/v5/stdnet"
	"github.com/pion/webrtc/v4"

	"lifeboat/internal/host/rtc/direct"
	"lifeboat/internal/host/transport"
)

const (
	// A browser checks its link every few seconds. After so long without a packet, it is gone.
	silenceLimit = 15 * time.Second
	// The hub sends no checks of its own, which would only take airtime.
	noKeepAlive = 0
	// receiveWindow is how far one browser may send ahead of what the engine has read.
	receiveWindow = 256 << 10
)

var noLogs = &logging.DefaultLoggerFactory{Writer: io.Discard}

// runSession answers one browser, and calls serve once its data channel is open. It closes conn before it returns.
func runSession(ctx context.Context, conn net.Conn, own identity, serve func(transport.Link)) error {
	ctx, end := context.WithCancel(ctx)
	defer end()
	defer conn.Close()
	first := make([]byte, maxPacket)
	n, err := conn.Read(first)
	if err != nil {
		return err
	}
	names, _ := credentialsIn(first[:n]) // the listener accepts no other first packet
	// That first check goes unanswered. The browser repeats it within about 50 ms, and the agent is ready by then.
	caller := &packets{Conn: conn, ended: end}
	go caller.awaitHandshake()
	mux := webrtc.NewICEUDPMux(noLogs.NewLogger(""), caller)
	defer mux.Close()
	connection, err := newConnection(mux, names, own)
	if err != nil {
		return err
	}
	defer connection.Close()
	context.AfterFunc(ctx, func() { connection.Close() })
	connection.OnDataChannel(func(*webrtc.DataChannel) { end() }) // the app opens no channel but the agreed one
	connection.OnConnectionStateChange(func(state webrtc.PeerConnectionState) {
		if state == webrtc.PeerConnectionStateFailed || state == webrtc.PeerConnectionStateClosed {
			end()
		}
	})
	channel, err := openChannel(ctx, connection, names)
	if err != nil {
		return err
	}
	browser := sha256.Sum256(connection.SCTP().Transport().GetRemoteCertificate())
	serve(direct.NewLink(sessionChannel{channel, end}, direct.Binding(browser, own.fingerprint)))
	return nil
}

func newConnection(mux ice.UDPMux, names credentials, own identity) (*webrtc.PeerConnection, error) {
	settings := webrtc.SettingEngine{LoggerFactory: noLogs}
	settings.SetLite(true)
	settings.SetICEUDPMux(mux)
	settings.SetNet(new(stdnet.Net)) // the default lists the machine's interfaces, which Android forbids and the mux does not need
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	settings.SetICECredentials(names.hub, names.hub)
	settings.SetICETimeouts(silenceLimit/2, silenceLimit/2, noKeepAlive)
	// Any certificate will do. DTLS still checks that the browser has its key, and the binding then covers it.
	settings.DisableCertificateFingerprintVerification(true)
	settings.SetSCTPMaxReceiveBufferSize(receiveWindow)
	settings.DetachDataChannels()
	settings.EnableDataChannelBlockWrite(true) // so that a slow browser fills the host's queue, which has a limit
	if err := settings.SetAnsweringDTLSRole(webrtc.DTLSRoleServer); err != nil {
		return nil, err
	}
	noCodecs, noInterceptors := webrtc.WithMediaEngine(&webrtc.MediaEngine{}), webrtc.WithInterceptorRegistry(&interceptor.Registry{})
	api := webrtc.NewAPI(webrtc.WithSettingEngine(settings), noCodecs, noInterceptors)
	return api.NewPeerConnection(webrtc.Configuration{Certificates: []webrtc.Certificate{own.certificate}})
}

// openChannel answers the browser's offer, and waits for the handshakes.
func openChannel(ctx context.Context, connection *webrtc.PeerConnection, names credentials) (io.ReadWriter, error) {
	channel, err := connection.CreateDataChannel("", &webrtc.DataChannelInit{Negotiated: new(true), ID: new(uint16(0))})
	if err != nil {
		return nil, err
	}
	opened := make(chan struct{})
	channel.OnOpen(func() { close(opened) })
	if err := connection.SetRemoteDescription(names.offer()); err != nil {
		return nil, err
	}
	answer, err := connection.CreateAnswer(nil)
	if err != nil {
		return nil, err
	}
	if err := connection.SetLocalDescription(answer); err != nil {
		return nil, err
	}
	select {
	case <-opened:
		return channel.Detach()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// A sessionChannel is a data channel whose Close ends the whole session, without waiting for that.
type sessionChannel struct {
	io.ReadWriter
	end func()
}

func (c sessionChannel) Close() error {
	c.end()
	return nil
}
