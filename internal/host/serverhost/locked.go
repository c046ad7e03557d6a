package serverhost

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/peer"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/unlock"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
)

const (
	// unlockGrace is how long after a start a caller is kept waiting for the key, before it is told that the server is
	// locked. A phone in reach dials about twice a second, so an ordinary restart refuses nobody.
	unlockGrace = 3 * time.Second
	// askServersEvery is how often a locked server asks each other server for its key.
	askServersEvery = 500 * time.Millisecond
	// mostAsked bounds the addresses that a locked server asks at.
	mostAsked = 64
)

// ErrLocked is the answer of a server that has restarted, and has not been given its key yet.
var ErrLocked = errors.New("this server's disk is encrypted, and it is waiting for its key")

// LockedAdvice says what a locked server waits for.
const LockedAdvice = "This server's disk is encrypted, and it is waiting for its key. Open the app on any enrolled phone in reach, " +
	"or start another of the site's servers. With neither, sign in to the console with the kit, or run `lifeboat unlock`."

var errLockedRefusal = fmt.Errorf("%w; open the app on any enrolled phone in reach, or run `lifeboat unlock` with the kit", ErrLocked)

// A lock is the state of a host that waits for its key. Until opened is closed, nothing may touch the host's store, its
// peers, its USB keeper, or its folder's Identity.
type lock struct {
	opened   chan struct{}
	since    time.Time
	question unlock.Question
	heardOf  chan string // the addresses of servers that have introduced themselves
	failed   chan error  // why the disk could not be opened with the right key
	standby  bool        // the folder is a standby's, and has no records
	revoked  atomic.Bool // another server has said so; that word is unsigned, so it is only shown
	turning  sync.Mutex  // held while a key is tried
	stopped  bool        // the folder has been closed; turning guards it
}

func newLock(f *folder.Server, prepared bool) (l *lock, err error) {
	l = &lock{opened: make(chan struct{}), since: time.Now(), heardOf: make(chan string, 1), failed: make(chan error, 1)}
	if f.Locked != nil {
		l.standby = prepared && f.Blank()
		l.question, err = f.Locked.Credential.Ask(rand.Reader)
	}
	return l, err
}

// Locked reports whether the server is still waiting for its key.
func (h *Host) Locked() bool {
	select {
	case <-h.lock.opened:
		return false
	default:
		return true
	}
}

// lockedRole is what a locked server can say of itself.
func (h *Host) lockedRole() Role {
	r := Role{Mirror: h.cfg.Mirror, Locked: true, Revoked: h.lock.revoked.Load()}
	switch {
	case h.lock.standby:
		r.Standby = &Standby{State: StandbyAlone, URL: h.URL()}
		if r.Revoked {
			r.Standby.State = server.StandbyRevoked
		}
		r.Standby.Advice = standbyAdvice[r.Standby.State]
	case r.Revoked:
		r.Warnings = []string{"Another server says that this one has been revoked. Only the kit can give it the key to its disk."}
	default:
		r.Warnings = []string{LockedAdvice}
	}
	return r
}

// AwaitKey fails with ErrLocked if the server has no key, and has had the time that a restart usually takes to get one.
func (h *Host) AwaitKey(ctx context.Context) error {
	if h.Locked() {
		select {
		case <-h.lock.opened:
		case <-ctx.Done():
		case <-time.After(unlockGrace - time.Since(h.lock.since)):
		}
	}
	if h.Locked() {
		return errLockedRefusal
	}
	return nil
}

// Unlock opens the disk with a key from the named giver, unless it is open already. A wrong key changes nothing.
func (h *Host) Unlock(key unlock.Key, giver string) error {
	h.lock.turning.Lock()
	defer h.lock.turning.Unlock()
	if !h.Locked() {
		return nil
	}
	if h.lock.stopped {
		return ErrUnavailable
	}
	err := h.folder.Unlock(key)
	switch {
	case err == nil:
		h.cfg.Log.Info("the disk is unlocked", "by", giver, "waited", time.Since(h.lock.since).Round(time.Millisecond))
		h.useDisk()
	case errors.Is(err, kit.ErrWrongKey):
		h.cfg.Log.Warn("this server was given a wrong key, and waits for another", "by", giver)
	case len(h.lock.failed) == 0:
		h.lock.failed <- err
	}
	return err
}

func (h *Host) unlockWithAnswer(answer []byte, giver string) error {
	key, err := h.lock.question.Read(answer)
	if err != nil {
		return err
	}
	return h.Unlock(key, giver)
}

// fetchKey asks every other server that it knows of, until the host is unlocked by anyone or ctx ends.
func (h *Host) fetchKey(ctx context.Context) error {
	if !h.Locked() {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	asking := map[string]bool{}
	ask := func(urls ...string) {
		for _, url := range urls {
			if !asking[url] && url != h.URL() && len(asking) < mostAsked {
				asking[url] = true
				go h.askServer(ctx, url)
			}
		}
	}
	ask(slices.Concat(h.cfg.Peers, h.folder.Peers())...)
	if h.prepared != nil {
		ask(h.prepared.Peers...)
	}
	for overdue := time.After(unlockGrace); ; {
		select {
		case url := <-h.lock.heardOf:
			ask(url)
		case <-overdue:
			h.cfg.Log.Warn(LockedAdvice)
		case err := <-h.lock.failed:
			return err
		case <-h.lock.opened:
			return nil
		case <-ctx.Done():
			return nil
		}
	}
}

func (h *Host) askServer(ctx context.Context, url string) {
	for told := false; ctx.Err() == nil; wake.After(ctx, askServersEvery) {
		answer, err := peer.AskKey(ctx, h.cfg.Dialer, url, h.lock.question.Request)
		if err == nil {
			err = h.unlockWithAnswer(answer, url)
		}
		if errors.Is(err, unlock.ErrRevoked) {
			h.lock.revoked.Store(true)
		}
		if err != nil && !told && ctx.Err() == nil {
			told = true
			h.cfg.Log.Info("another server does not give this one its key", "peer", url, "reason", err)
		}
	}
}

// answerPeer answers another server's claim. A locked server can sign none of its own, and only notes whom else to ask.
func (h *Host) answerPeer(w http.ResponseWriter, r *http.Request) {
	if !h.Locked() {
		h.peers.ServeHTTP(w, r)
		return
	}
	if url, err := peer.Introduced(r, h.Identity().Site); err == nil {
		select {
		case h.lock.heardOf <- url:
		default: // it calls again
		}
	}
	http.Error(w, ErrLocked.Error(), http.StatusServiceUnavailable)
}

// askPhone has a caller unlock the server. If the server then leads, the same link goes on to the usual handshake, so that
// unlocking costs one round trip. Otherwise the phone is let go, to find the leader.
func (h *Host) askPhone(conn transport.Link) {
	ctx, cancel := context.WithTimeout(context.Background(), holdLinks)
	defer cancel()
	keep := context.AfterFunc(ctx, func() { conn.Close() })
	hello, err := expect[*wire.Hello](conn)
	if err != nil {
		return
	}
	// A phone of another release is asked too, since a browser gets its update only from a server that has its key.
	if hello.Version >= wire.UnlocksSince && h.Locked() && h.takeKeyFrom(conn, "a phone") != nil {
		return
	}
	if current, err := h.awaitRole(ctx, func(r role) bool { return r != role{} }); err == nil && current.core != nil && keep() {
		go current.core.serve(&replayedLink{Link: conn, first: wire.Encode(hello)})
	}
}

func (h *Host) takeKeyFrom(conn transport.Link, giver string) error {
	if err := conn.Write(wire.Encode(&wire.AskKey{Request: h.lock.question.Request})); err != nil {
		return err
	}
	given, err := expect[*wire.GiveKey](conn)
	if err != nil {
		return err
	}
	return h.unlockWithAnswer(given.Answer, giver)
}
