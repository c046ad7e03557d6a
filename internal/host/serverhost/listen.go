package serverhost

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"time"

	"lifeboat/internal/format/runstore"
	"lifeboat/internal/host/lan"
	"lifeboat/internal/host/link"
	"lifeboat/internal/host/peer"
	"lifeboat/internal/storage/kit"
)

const (
	headerTimeout  = 30 * time.Second
	requestTimeout = time.Minute
	idleTimeout    = 2 * time.Minute
	maxHeaderBytes = 32 << 10 // anyone on the network can make the server hold this much for each connection
	// holdLinks is how long a server that cannot take a phone yet leaves its request unanswered. When the server
	// takes over, the phone is linked at once, and meanwhile it spends no airtime on new handshakes.
	holdLinks = link.DialTimeout - 2*time.Second
)

// web is the server's one listener, and its announcement.
type web struct {
	port       *port
	listening  *net.TCPAddr // where it began
	pin        pin
	ip         net.IP // at which others reach it
	server     *http.Server
	limit      *connectionLimit
	unannounce func() error
}

func (w *web) close() {
	w.server.Close()
	w.stopAnnouncing()
}

func (w *web) stopAnnouncing() {
	if w.unannounce != nil {
		_ = w.unannounce() // only closes sockets
		w.unannounce = nil
	}
}

func (h *Host) listen() error {
	listener, err := openPort(h.cfg.TakePort, h.cfg.Listen)
	if err != nil {
		return err
	}
	h.web = &web{port: listener, listening: listener.Addr().(*net.TCPAddr), limit: limitConnections(listener, openFileLimit(), h.cfg.Log)}
	h.web.pin = pinOf(h.web.listening, h.cfg.URLs, lan.Adapters())
	h.useAddress(h.machineIP())
	leaves, err := h.leaves()
	if err != nil {
		h.web.stopAnnouncing()
		listener.Close()
		return err
	}
	if h.folder.Locked == nil {
		h.useDisk()
	}
	h.web.server = boundedServer(h.routes())
	h.web.server.ErrorLog = slog.NewLogLogger(h.cfg.Log.Handler(), slog.LevelDebug)
	h.web.server.ConnState = link.WatchHandshakes(leaves.NoteHandshake, leaves.NoteClosed)
	secure := link.ServerTLS(leaves.GetCertificate)
	go h.web.server.Serve(link.Secure(h.web.limit, secure)) //nolint:errcheck // it ends only when it is closed
	return nil
}

// boundedServer waits for no caller without limit. A handler that reads a body may give its sender longer.
func boundedServer(routes http.Handler) *http.Server {
	return &http.Server{
		Handler: routes, ReadHeaderTimeout: headerTimeout, ReadTimeout: requestTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderBytes,
	}
}

func (h *Host) leaves() (*kit.Leaves, error) {
	var hosts []string // those that the operator has named come first
	for _, address := range *h.urls.Load() {
		u, err := url.Parse(address)
		if err != nil {
			return nil, err
		}
		hosts = append(hosts, u.Hostname())
	}
	// A leaf gains the address that its client reached, so it need not list the machine's own. That can differ at the next
	// start, and a browser that has gone past its warning accepts only the leaf that it saw then.
	leaves, err := h.folder.Public.Leaves(hosts[:len(h.cfg.URLs)], h.believedTime)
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
	return leaves, nil
}

// believedTime is the wall clock, unless that is before the site was founded. Then it is that of the newest stamp,
// if there is one.
func (h *Host) believedTime() time.Time {
	latest := time.UnixMilli(h.Now().Wall).Unix()
	if latest < h.Identity().Founded && !h.Locked() {
		for _, it := range runstore.Open(h.store).Items() {
			latest = max(latest, it.Time)
		}
	}
	return time.Unix(latest, 0)
}

func (h *Host) routes() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+link.Path, h.acceptLink)
	mux.HandleFunc("POST "+peer.Path, h.answerPeer)
	mux.HandleFunc("GET "+peer.CallPath, h.acceptCall)
	mux.Handle("POST "+peer.KeyPath, peer.KeyHandler(h.giveKey))
	if h.cfg.Mount != nil {
		mux.Handle("/", h.cfg.Mount(h))
	}
	return mux
}

func (h *Host) acceptLink(w http.ResponseWriter, r *http.Request) {
	if !h.web.limit.hasRoomForPhones() {
		w.Header().Set("Connection", "close")
		http.Error(w, h.web.limit.advice(), http.StatusServiceUnavailable)
		return
	}
	if h.Locked() {
		if conn, err := link.Accept(w, r); err == nil {
			h.askPhone(conn)
		}
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), holdLinks)
	defer cancel()
	began := time.Now()
	var leader string
	current, err := h.awaitRole(ctx, func(r role) bool {
		leader = h.leaderFor(r, began)
		return leader != "" || h.isNeeded(r, began) || r.core != nil && r.core.commits.failure() == nil
	})
	if err != nil {
		http.Error(w, "not taking phones now", http.StatusServiceUnavailable)
		return
	}
	conn, err := link.Accept(w, r)
	if err != nil {
		return
	}
	if leader == "" && current.standby != nil {
		h.answerCall(conn, current.standby)
	} else if leader == "" {
		go current.core.serve(conn)
	} else if err := h.sendOn(conn, current, leader); err != nil {
		h.cfg.Log.Debug("a phone could not be sent on to the leader", "error", err)
	}
}
