package serverhost

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"lifeboat/internal/discovery"
	"lifeboat/internal/link"
	"lifeboat/internal/peer"
	"lifeboat/internal/stock"
)

const (
	headerTimeout  = 30 * time.Second
	idleTimeout    = 2 * time.Minute
	maxHeaderBytes = 32 << 10 // anyone on the network can make the server hold this much for each connection
	// holdLinks is how long a server that cannot take a phone yet leaves its request unanswered. When the server
	// takes over, the phone is linked at once, and meanwhile it spends no airtime on new handshakes.
	holdLinks = link.DialTimeout - 2*time.Second
)

// web is the server's one listener, and its announcement.
type web struct {
	address    string
	server     *http.Server
	unannounce func() error
}

func (w *web) close() {
	w.server.Close()
	if w.unannounce != nil {
		_ = w.unannounce() // only closes sockets
	}
}

func (h *Host) listen() error {
	listener, err := net.Listen("tcp", h.cfg.Listen)
	if err != nil {
		return fmt.Errorf("cannot listen on %q: %w", h.cfg.Listen, err)
	}
	address := listener.Addr().(*net.TCPAddr)
	ip := reachableIP(address.IP, net.InterfaceAddrs)
	if len(h.cfg.URLs) == 0 {
		h.cfg.URLs = []string{DefaultURL(address)}
	}
	secure, err := h.tlsConfig()
	if err != nil {
		listener.Close()
		return err
	}
	h.peers = peer.NewWatcher(peer.Config{
		Identity: h.Identity(), URL: h.URL(), Standing: h.standing, Dialer: h.cfg.Dialer, Log: h.cfg.Log,
	})
	h.web = &web{address: address.String(), server: &http.Server{
		Handler: h.routes(), ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderBytes,
		ErrorLog: slog.NewLogLogger(h.cfg.Log.Handler(), slog.LevelDebug),
	}}
	go h.web.server.Serve(link.Secure(sparingFiles(listener), secure)) //nolint:errcheck // it ends only when it is closed
	if h.cfg.MDNS && !ip.IsLoopback() {
		if h.web.unannounce, err = discovery.Announce(h.Identity(), []net.IP{ip}, address.Port); err != nil {
			h.cfg.Log.Warn("cannot announce the server by mDNS; phones need its address", "error", err)
		}
	}
	return nil
}

// DefaultURL is the address that phones are given for a listener, unless the operator names another.
func DefaultURL(listening *net.TCPAddr) string {
	return "https://" + net.JoinHostPort(reachableIP(listening.IP, net.InterfaceAddrs).String(), strconv.Itoa(listening.Port))
}

// reachableIP is the address at which others can reach a listener. For one on every interface, it is the
// machine's first IPv4 address, or loopback if it has no network.
func reachableIP(listening net.IP, interfaces func() ([]net.Addr, error)) net.IP {
	if !listening.IsUnspecified() {
		return listening
	}
	addresses, _ := interfaces() // none is the same as no network
	for _, address := range addresses {
		if network, ok := address.(*net.IPNet); ok && network.IP.To4() != nil && network.IP.IsGlobalUnicast() {
			return network.IP
		}
	}
	return net.IPv4(127, 0, 0, 1)
}

func (h *Host) tlsConfig() (*tls.Config, error) {
	var hosts []string
	for _, address := range h.cfg.URLs {
		u, err := url.Parse(address)
		if err != nil {
			return nil, err
		}
		hosts = append(hosts, u.Hostname())
	}
	leaves, err := h.folder.Identity.Leaves(hosts, h.believedTime)
	if err != nil {
		return nil, err
	}
	now := time.UnixMilli(h.Now().Wall)
	if founded := time.Unix(h.Identity().Founded, 0); now.Before(founded) {
		h.cfg.Log.Warn("this machine's clock is earlier than the kit; if it is wrong, set it, or iPhones may refuse the server", "clock", now, "kit", founded)
	}
	for _, host := range hosts {
		if !leaves.Covers(host) {
			h.cfg.Log.Warn("browsers will refuse this address, which the kit does not cover; use a private one", "host", host)
		}
	}
	return link.ServerTLS(leaves.GetCertificate), nil
}

// believedTime is the wall clock, unless that is before the site was founded. Then it is that of the newest stamp,
// if there is one.
func (h *Host) believedTime() time.Time {
	latest := time.UnixMilli(h.Now().Wall).Unix()
	if latest < h.Identity().Founded {
		for _, it := range stock.Open(h.store).Items() {
			latest = max(latest, it.Time)
		}
	}
	return time.Unix(latest, 0)
}

func (h *Host) routes() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+link.Path, h.acceptLink)
	mux.Handle("POST "+peer.Path, h.peers)
	if h.cfg.Mount != nil {
		mux.Handle("/", h.cfg.Mount(h))
	}
	return mux
}

func (h *Host) acceptLink(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), holdLinks)
	defer cancel()
	current, err := h.awaitRole(ctx, func(r role) bool { return r.core != nil && r.core.commits.failure() == nil })
	if err != nil {
		http.Error(w, "not taking phones now", http.StatusServiceUnavailable)
		return
	}
	if conn, err := link.Accept(w, r); err == nil {
		go current.core.serve(conn)
	}
}
