// Package move notices that a server is at an address which its phones were never given, as after a change of router,
// and keeps the list of phones that may not know it yet.
//
// A spare's or a standby's address is on the roster beforehand, so a takeover is no move. A move ends when every phone
// has connected, or when the server is back at an address that they all knew. Nothing here is needed for safety.
package move

import (
	"slices"
	"strings"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

const storeKey = "smoved"

// A Move is a change of address that some phones may have missed.
type Move struct {
	_      struct{}        `cbor:",toarray"`
	Known  []string        // the addresses that the phones had before it: servers', the newest first, and then standbys'
	To     string          // the server's address since
	Untold []event.PhoneID // the lines that have not connected there
}

// A Watch has a server's latest move. It outlives a restart.
type Watch struct {
	store  store.Store
	latest Move
	since  time.Duration // when it began, by the monotonic clock; zero if that was before this start
}

// Open reads the move that was under way when the server stopped, if there was one.
func Open(st store.Store) *Watch {
	w := &Watch{store: st}
	_ = pack.Load(st, storeKey, &w.latest) // without it, the operator only gets no advice
	return w
}

// At says what it means for the server to be at an address. It is no move if nobody is left untold.
func (w *Watch) At(url string, members *roster.Roster) Move {
	if url == w.latest.To || isLoopback(url) { // a server is on loopback while it waits for its router
		return w.latest
	}
	known := w.latest.Known // the roster by now has an address that only some phones know
	if len(w.latest.Untold) == 0 {
		known = slices.DeleteFunc(slices.Concat(members.Addresses(), members.StandbyAddresses()), isLoopback)
	}
	if len(known) == 0 || slices.Contains(known, url) {
		return Move{}
	}
	move := Move{Known: known, To: url}
	for _, m := range members.Members() {
		if clients.Expected(m) {
			move.Untold = append(move.Untold, m.Line)
		}
	}
	return move
}

// Arrive must be called before the server puts its address on the roster.
func (w *Watch) Arrive(now time.Duration, url string, members *roster.Roster) {
	if move := w.At(url, members); move.To != w.latest.To {
		w.since = now
		w.keep(move)
	}
}

// Tend strikes off the phones that have connected, and those that the site no longer waits for.
func (w *Watch) Tend(members *roster.Roster, table *clients.Table) {
	move := w.latest
	move.Untold = slices.DeleteFunc(slices.Clone(move.Untold), func(line event.PhoneID) bool {
		client := table.Line(line)
		m, _ := members.Member(line)
		return !clients.Expected(m) || client != nil && w.told(client.Session)
	})
	if len(move.Untold) < len(w.latest.Untold) {
		w.keep(move)
	}
}

// told reports whether a session shows that its phone can reach the server. One from the old address takes seconds to time out.
func (w *Watch) told(c *clients.Session) bool { return c != nil && c.Fenced && c.LastHeard > w.since }

func (w *Watch) keep(move Move) {
	w.latest = move
	w.store.Put(storeKey, pack.Record(move))
}

func isLoopback(url string) bool {
	return slices.ContainsFunc([]string{"127.", "localhost:", "[::1]:"}, func(host string) bool { return strings.HasPrefix(url, "https://"+host) })
}
