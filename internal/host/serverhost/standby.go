package serverhost

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/discovery"
	"lifeboat/internal/host/peer"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/unlock"
	"lifeboat/internal/storage/folder"
)

// A standby does not take over because the leader is silent, as a spare does: it may be the standby that is cut off, and
// it would then draw phones away from a sound server. It takes over when a phone shows that it has nowhere else to go.

const (
	// yieldFor is how long a standby leaves the lead to a server that has records, and is starting or about to take over.
	yieldFor    = 15 * time.Second
	searchEvery = time.Second
)

// StandbyAlone is the state of a standby that hears no server, and has not been called by any phone.
const StandbyAlone server.StandbyState = "alone"

// Standby is what a standby knows of itself.
type Standby struct {
	State  server.StandbyState `json:"state"`
	URL    string              `json:"url"`
	Server string              `json:"server,omitempty"` // the leader's address
	Advice string              `json:"advice"`           // the state in words
}

var standbyAdvice = map[server.StandbyState]string{
	server.StandbyReady:    "This standby is ready. Switch it off, and keep it away from the server.",
	server.StandbyPending:  "Too few phones know this standby's address yet. Open the app on three.",
	server.StandbyUntried:  "The server has not reached this standby at its address. Check that address, and this machine's firewall.",
	server.StandbyOutdated: "This standby will not work, as it has another release than the server. Give both the same one.",
	server.StandbyUnlocked: "This standby would work, but its key is on its disk, and opens the server and the USB stick. Guard it as you would the kit, and switch it on again when the console asks.",
	server.StandbyFull:     "This standby cannot be relied on, as its disk has too little room for the site's records, or is failing. Make room, and switch it on again.",
	server.StandbyUsed:     "This standby's key has been used by a server. Prepare it again, in an empty folder.",
	server.StandbyRevoked:  "This standby has been revoked, and phones refuse it. Prepare it again, in an empty folder.",
	StandbyAlone:           "This standby hears no server. It takes over as soon as a phone needs it: open the app on one.",
}

// A standby is the role of a server that waits to be needed.
type standby struct {
	called atomic.Bool
	vigil  vigil

	mu    sync.Mutex
	shown *roster.Roster // what callers have shown, by which it tells the site's phones from others; it is not stored
}

// standsBy reports whether the folder was prepared as a standby, and no phone has given it anything since.
func (h *Host) standsBy() bool {
	if h.prepared == nil || h.cfg.Mirror {
		return false
	}
	return roster.Load(h.store, h.Identity().Site).Highest() == 0 && runstore.Open(h.store).Len() == 0
}

// standBy waits until ctx ends or phones need this server: one that has no leader to be sent on to, or more that
// cannot reach the leader than it has.
func (h *Host) standBy(ctx context.Context) (called, stranded bool) {
	r := role{standby: &standby{shown: h.emptyRoster()}, callers: &callers{}}
	r.standby.vigil.look(time.Now(), true)
	h.waiting.Store(true)
	h.setRole(r)
	defer h.setRole(role{})
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	h.peers.Watch(h.prepared.Peers...)
	if len(h.prepared.Peers)+len(h.cfg.Peers) == 0 && h.cfg.MDNS {
		go h.search(ctx)
	}
	var said string
	for !called && wake.After(ctx, reviewEvery/4) {
		leader, led := h.leaderSince(fresh)
		r.standby.vigil.look(time.Now(), led)
		if led {
			h.rememberLeader(leader.Address)
			stranded = r.callers.stranded(time.Now()) > leader.Phones && leader.Verdict != string(server.StandbyRevoked)
		}
		if advice := h.standbyStatus().Advice; advice != said {
			said = advice
			h.cfg.Log.Info(advice)
		}
		called = (stranded || r.standby.called.Load()) && !h.cfg.Trial
	}
	if called {
		h.waiting.Store(false)
		h.cfg.Log.Warn("phones can reach no other server; this standby is taking over")
	}
	return called, stranded
}

// search looks for the site's server, until one is heard.
func (h *Host) search(ctx context.Context) {
	site := h.Identity().Site
	for len(h.peers.Since(time.Time{})) == 0 {
		h.peers.Watch(discovery.FindLocally(site)...)
		if discovery.OnNetwork([]string{h.URL()}) {
			h.peers.Watch(discovery.Find(ctx, site)...)
		}
		if !wake.After(ctx, searchEvery) {
			return
		}
	}
}

func (h *Host) rememberLeader(address string) {
	if slices.Contains(h.prepared.Peers, address) {
		return
	}
	h.prepared.Peers = append(h.prepared.Peers, address)
	if err := folder.SaveStandby(h.Dir(), *h.prepared); err != nil {
		h.cfg.Log.Warn("cannot note the server's address", "error", err)
	}
}

func (h *Host) leaderSince(ago time.Duration) (leader peer.Sighting, led bool) {
	for _, s := range h.peers.Since(time.Now().Add(-ago)) {
		if s.Leading && (!led || s.Outranks(leader.Standing)) {
			leader = s
			led = true
		}
	}
	return leader, led
}

func (h *Host) standbyStatus() *Standby {
	status := &Standby{State: StandbyAlone, URL: h.URL()}
	if leader, led := h.leaderSince(silence); led {
		status.Server = leader.URL
		status.State = server.StandbyState(leader.Verdict)
		if leader.Protocol != wire.Version {
			status.State = server.StandbyOutdated
		} else if status.State == "" {
			status.State = server.StandbyUntried
		}
	}
	status.Advice = standbyAdvice[status.State]
	if status.State == server.StandbyReady && h.folder.Lock() == unlock.EveryKit {
		status.Advice += " The old kit still opens its disk, so switch it on again when the console asks."
	}
	return status
}

// isNeeded reports whether a phone that has been waiting at a standby since some time has no better server to hope for.
func (h *Host) isNeeded(r role, since time.Time) bool {
	if _, led := h.leaderSince(silence); r.standby == nil || led || time.Since(since) < sendOnAfter {
		return false
	}
	unled, awake := r.standby.vigil.unledFor(time.Now())
	return awake && (!slices.ContainsFunc(h.peers.Since(time.Now().Add(-fresh)), mayTakeOver) || unled > yieldFor)
}

// answerCall takes over for a phone. A request alone proves nothing, since a phone that has found another server may
// have left it open, so the phone must speak first.
func (h *Host) answerCall(conn transport.Link, s *standby) {
	ctx, cancel := context.WithTimeout(context.Background(), sendOnWithin)
	defer cancel()
	keep := context.AfterFunc(ctx, func() { conn.Close() })
	hello, err := expect[*wire.Hello](conn)
	if err != nil {
		return
	}
	if hello.Version != wire.Version {
		h.cfg.Log.Error("a phone speaks another protocol; give this standby the site's release", "phone", hello.Version, "standby", wire.Version)
		return
	}
	s.called.Store(true)
	if current, err := h.awaitRole(ctx, func(r role) bool { return r.core != nil }); err == nil && keep() {
		go current.core.serve(&replayedLink{Link: conn, first: wire.Encode(hello)})
	}
}

// A replayedLink gives again a message that has been read from it.
type replayedLink struct {
	transport.Link
	first []byte
}

func (l *replayedLink) Read() ([]byte, error) {
	if first := l.first; first != nil {
		l.first = nil
		return first, nil
	}
	return l.Link.Read()
}
