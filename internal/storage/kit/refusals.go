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
	byHost map[string]int
}

func hostOf(address net.Addr) string {
	host, _, _ := net.SplitHostPort(address.String())
	return host
}

// refusesDates reports whether it is a client's turn for a leaf that is valid at all times. The turns alternate, so
// one that refuses that too is not stuck with it.
func (r *refusals) refusesDates(client net.Addr) bool { return r.turn(client)%2 == 1 }

// refusesRenewals reports whether it is a client's turn for a leaf from the inherited intermediate. Go and Firefox count a
// renewal against the length that the first kit's root allows, so they need that for as long as they trust only that root.
func (r *refusals) refusesRenewals(client net.Addr) bool {
	turn := r.turn(client)
	return turn == 1 || turn == 2
}

func (r *refusals) turn(client net.Addr) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.byHost[hostOf(client)] / refusalsBeforeOther
}

// NoteHandshake is told whether each handshake was completed. A client keeps the kind of leaf that it has accepted.
func (l *Leaves) NoteHandshake(client net.Addr, completed bool) {
	r := &l.refusals
	r.mu.Lock()
	defer r.mu.Unlock()
	host := hostOf(client)
	n := r.byHost[host]
	if completed {
		n -= n % refusalsBeforeOther
	} else {
		n = (n + 1) % (kindsOfLeaf * refusalsBeforeOther)
	}
	delete(r.byHost, host)
	if n == 0 {
		return
	}
	if r.byHost == nil || len(r.byHost) >= mostRefusers {
		r.byHost = map[string]int{}
	}
	r.byHost[host] = n
}
