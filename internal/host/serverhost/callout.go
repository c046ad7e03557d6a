package serverhost

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/link"
	"lifeboat/internal/host/peer"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/unlock"
)

// A satellite link takes no calls, so a leader calls each mirror that the roster names. Once the two have shown their claims,
// the link is served like one that the mirror had opened. calledin.go is the mirror's side.
//
// Such a link is often down, and TCP then waits longer and longer before it tries again: longer than the link next stays up.
// So a call that stops answering is made again beside the old one, and takes its place if that is still silent by then.
// A link that is only slow is never given up, since its answer is ahead of the new call's in the same queue.

const (
	// probeAfter is how long something that was sent may go unanswered before the mirror is asked for an echo, and then how
	// long that may take.
	probeAfter = 3 * time.Second
	// connectWithin is short of the time in which TCP's own retries grow far apart.
	connectWithin = 3 * time.Second
	callEvery     = 2 * time.Second
	// callRefusedEvery spares a paid link the handshakes of a call that only an operator can mend.
	callRefusedEvery = time.Minute
	introduceWithin  = 15 * time.Second
)

// A MirrorCall is how a leader's calls to one address stand.
type MirrorCall struct {
	URL         string    `json:"url"`
	Connected   bool      `json:"connected"`
	LastContact time.Time `json:"last_contact,omitzero"` // since this server began to lead
	Problem     string    `json:"problem,omitempty"`     // why the last call failed
}

// mirrorCalls is a leader's, by address.
type mirrorCalls struct {
	mu  sync.Mutex
	all map[string]*mirrorCaller
}

type mirrorCaller struct {
	url     string
	stop    context.CancelFunc
	current atomic.Pointer[outgoingCall]
	problem atomic.Pointer[string]
}

// callMirrors keeps a call up to each mirror that the roster names, until ctx ends.
func (h *Host) callMirrors(ctx context.Context, c *core) {
	var callers sync.WaitGroup
	defer callers.Wait()
	defer h.callsOut.keepOnly(nil)
	for running := true; running; running = wake.After(ctx, protectionEvery) {
		var urls []string
		if c.peek(ctx, func(s *server.Server) { urls = strings.Fields(s.Roster().Setting(roster.SettingMirrors)) }) != nil {
			continue
		}
		for _, url := range h.callsOut.keepOnly(urls) {
			calling, stop := context.WithCancel(ctx)
			caller := &mirrorCaller{url: url, stop: stop}
			h.callsOut.add(caller)
			callers.Go(func() { h.keepCalling(calling, c, caller) })
		}
	}
}

// keepOnly stops the calls to other addresses, and gives those that have none.
func (m *mirrorCalls) keepOnly(urls []string) (uncalled []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for url, caller := range m.all {
		if !slices.Contains(urls, url) {
			caller.stop()
			delete(m.all, url)
		}
	}
	return slices.DeleteFunc(urls, func(url string) bool { return m.all[url] != nil })
}

func (m *mirrorCalls) add(caller *mirrorCaller) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.all == nil {
		m.all = map[string]*mirrorCaller{}
	}
	m.all[caller.url] = caller
}

func (m *mirrorCalls) status() (calls []MirrorCall) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, url := range slices.Sorted(maps.Keys(m.all)) {
		status := MirrorCall{URL: url}
		if call := m.all[url].current.Load(); call != nil {
			status.Connected, status.LastContact = call.sound(), call.heard.last.Load().UTC().Truncate(time.Second)
		}
		if problem := m.all[url].problem.Load(); problem != nil && !status.Connected {
			status.Problem = *problem
		}
		calls = append(calls, status)
	}
	return calls
}

func (h *Host) keepCalling(ctx context.Context, c *core, caller *mirrorCaller) {
	var lock unlock.Lock // as the mirror was last told
	for next := time.Now(); wake.After(ctx, reviewEvery); {
		old := caller.current.Load()
		old.probeIfDue()
		needed := func() bool { return !old.sound() || lock != h.folder.Lock() } // a mirror locks its disk as its leader has
		if !needed() || time.Now().Before(next) {
			continue
		}
		next = time.Now().Add(callEvery)
		conn, err := h.dialMirror(ctx, caller.url)
		if err == nil && !needed() {
			conn.Close()
			continue
		}
		if err == nil {
			lock = h.folder.Lock()
			call := newOutgoingCall(conn)
			if err = h.introduceTo(ctx, call, caller.url); err == nil {
				old.end()
				caller.current.Store(call)
				h.cfg.Log.Info("the mirror has answered", "mirror", caller.url)
				go call.servedBy(ctx, c)
			}
		}
		if errors.As(err, new(refusedCall)) {
			next = time.Now().Add(callRefusedEvery)
		}
		caller.note(h, err)
	}
}

func (caller *mirrorCaller) note(h *Host, err error) {
	if err == nil {
		caller.problem.Store(nil)
	} else if caller.problem.Swap(new(err.Error())) == nil {
		h.cfg.Log.Info("the mirror does not answer; still trying", "mirror", caller.url, "reason", err)
	}
}

func (h *Host) dialMirror(ctx context.Context, url string) (*link.Conn, error) {
	dialer := link.Dialer{Once: true, Connect: h.cfg.Dialer.Connect}
	if dialer.Connect == nil {
		dialer.Connect = (&net.Dialer{Timeout: connectWithin}).DialContext
	}
	return dialer.DialPath(ctx, url, peer.CallPath)
}

// A refusedCall reached something that will not be this site's mirror.
type refusedCall struct{ error }

// introduceTo shows the mirror this server's claim, gives it its key if it is locked, and checks its claim in turn. If that
// fails, it ends the call.
func (h *Host) introduceTo(ctx context.Context, call *outgoingCall, url string) (err error) {
	ctx, cancel := context.WithTimeout(ctx, introduceWithin)
	defer cancel()
	keep := context.AfterFunc(ctx, call.end)
	claim, err := h.peers.Introduce(h.standing(ctx, peer.Claim{}), call.Binding())
	if err == nil {
		err = call.Write(claim)
	}
	for answered := false; err == nil && !answered; {
		answered, err = h.takeMirrorsWord(ctx, call, url)
	}
	if err == nil && !keep() {
		return ctx.Err()
	}
	return err
}

func (h *Host) takeMirrorsWord(ctx context.Context, call *outgoingCall, url string) (answered bool, _ error) {
	message, err := call.Read()
	if err != nil {
		return false, err
	}
	switch m, _ := wire.Decode(message); m := m.(type) { // nil for a claim
	case *wire.Refusal:
		return false, refusedCall{fmt.Errorf("it answered %.200q", m.Reason)}
	case *wire.AskKey:
		answer, err := h.giveKey(ctx, m.Request)
		if errors.Is(err, unlock.ErrRevoked) {
			err = refusedCall{err}
		}
		if err != nil {
			return false, err
		}
		return false, call.Write(wire.Encode(&wire.GiveKey{Answer: answer}))
	}
	mirror, err := peer.ReadIntroduction(message, h.Identity().Site, call.Binding())
	if err != nil || !mirror.Mirror {
		return false, refusedCall{errors.New("it is not a mirror of this site")}
	}
	if h.refuses(ctx, mirror.Cert) {
		return false, refusedCall{errors.New("that mirror has been revoked, or is of an earlier kit")}
	}
	h.peers.Met(mirror, url)
	return true, nil
}

// An outgoingCall is a link that knows whether what it has sent has got through. Its methods take nil for one that has ended.
type outgoingCall struct {
	*link.Conn
	heard pulse
	ended atomic.Bool

	mu         sync.Mutex
	unanswered time.Time // when something was first sent since the mirror was last heard, or zero
	probed     bool      // since then
}

func newOutgoingCall(conn *link.Conn) *outgoingCall {
	call := &outgoingCall{Conn: conn}
	call.hear()
	conn.OnEcho(call.hear)
	return call
}

func (call *outgoingCall) hear() {
	call.heard.beat()
	call.mu.Lock()
	defer call.mu.Unlock()
	call.unanswered, call.probed = time.Time{}, false
}

func (call *outgoingCall) Read() ([]byte, error) {
	message, err := call.Conn.Read()
	if err == nil {
		call.hear()
	}
	return message, err
}

var pingKind = wire.Encode(&wire.Ping{})[0]

func (call *outgoingCall) Write(messages ...[]byte) error {
	call.mu.Lock()
	if isPong := len(messages) == 1 && messages[0][0] == pingKind; call.unanswered.IsZero() && !isPong { // an idle link stays cheap
		call.unanswered = time.Now()
	}
	call.mu.Unlock()
	return call.Conn.Write(messages...)
}

func (call *outgoingCall) probeIfDue() {
	if call == nil {
		return
	}
	call.mu.Lock()
	due := !call.probed && call.waited() > probeAfter
	call.probed = call.probed || due
	call.mu.Unlock()
	if due {
		call.Probe()
	}
}

// waited needs the lock.
func (call *outgoingCall) waited() time.Duration {
	if call.unanswered.IsZero() {
		return 0
	}
	return time.Since(call.unanswered)
}

// sound reports whether there is no reason to call again.
func (call *outgoingCall) sound() bool {
	if call == nil || call.ended.Load() {
		return false
	}
	call.mu.Lock()
	defer call.mu.Unlock()
	return call.waited() < 2*probeAfter
}

func (call *outgoingCall) end() {
	if call != nil {
		call.ended.Store(true)
		call.Close()
	}
}

func (call *outgoingCall) servedBy(ctx context.Context, c *core) {
	defer call.end()
	defer context.AfterFunc(ctx, call.end)()
	c.serve(call)
}
