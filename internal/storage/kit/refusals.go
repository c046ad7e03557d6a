package kit

import (
	"net"
	"sync"
)

const (
	// A browser that has yet to install the authority refuses any leaf, and its user's exception is for the one that it
	// was shown. So a client is shown the other kind only after more refusals than that takes.
	refusalsBeforeOther = 6
	// kindsOfLeaf counts them: dated or not, and from the renewed authority or the inherited one.
	kindsOfLeaf  = 4
	mostRefusers = 4096
)

// refusals counts the handshakes that have failed, for each address of a client.
type refusals struct {
	mu     sync.Mutex
	byHost map[string]refuser
	unused map[string]bool // the connections of clients that verify late, by address and port, until they send a request
}

type refuser struct {
	failed    int
	inherited trial
}

// A trial is how far a client has come with a leaf from the inherited intermediate.
type trial int

const (
	notNow trial = iota
	due
	shown
	accepted
)

func hostOf(address net.Addr) string {
	host, _, _ := net.SplitHostPort(address.String())
	return host
}

// refusesDates reports whether it is a client's turn for a leaf that is valid at all times. The turns alternate, so
// one that refuses that too is not stuck with it.
func (r *refusals) refusesDates(client net.Addr) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.byHost[hostOf(client)].failed/refusalsBeforeOther%2 == 1
}

// tryInherited reports whether to show a client a leaf from the inherited intermediate. Go and Firefox count a renewal
// against the length that the first kit's root allows, so they need that for as long as they trust only that root.
// The site's present certificate cannot verify it, so it gets only one try in each turn.
func (r *refusals) tryInherited(client net.Addr) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	c := r.byHost[hostOf(client)]
	if c.inherited == due {
		c.inherited = shown
		r.byHost[hostOf(client)] = c
	}
	return c.inherited != notNow
}

// NoteHandshake is told whether each handshake was completed. A client keeps the kind of leaf that it has accepted.
func (l *Leaves) NoteHandshake(client net.Addr, completed bool) {
	r := &l.refusals
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.unused, client.String())
	host := hostOf(client)
	c := r.byHost[host].after(completed)
	delete(r.byHost, host)
	if c == (refuser{}) {
		return
	}
	if r.byHost == nil || len(r.byHost) >= mostRefusers {
		r.byHost = map[string]refuser{}
	}
	r.byHost[host] = c
}

func (r *refusals) awaitRequest(client net.Addr) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.unused == nil || len(r.unused) >= mostRefusers {
		r.unused = map[string]bool{}
	}
	r.unused[client.String()] = true
}

// NoteClosed is told when a connection ends. A client that verifies late has refused its leaf if it sent no request.
func (l *Leaves) NoteClosed(client net.Addr) {
	l.refusals.mu.Lock()
	refused := l.refusals.unused[client.String()]
	l.refusals.mu.Unlock()
	if refused {
		l.NoteHandshake(client, false)
	}
}

func (c refuser) after(completed bool) refuser {
	if completed {
		c.failed -= c.failed % refusalsBeforeOther
		if c.inherited == shown {
			c.inherited = accepted
		}
		return c
	}
	c.failed = (c.failed + 1) % (kindsOfLeaf * refusalsBeforeOther)
	switch newTurn := c.failed%refusalsBeforeOther == 0; {
	case newTurn && c.inherited == notNow:
		c.inherited = due
	case newTurn || c.inherited == shown:
		c.inherited = notNow
	}
	return c
}
