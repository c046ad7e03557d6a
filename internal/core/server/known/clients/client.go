// Package clients is what every part of a server may know of its phones and mirrors, and of their connections.
//
// It decides one thing: whose copies count. All else here is plain fact, which the server keeps up to date as messages
// arrive. What only one part needs to know of a client is not here; that part keeps it in Notes of its own.
//
// Its invariants:
//  1. A Client outlives its connections and has at most one Session, so nothing is counted twice when a phone dials again.
//  2. A copy counts only once its phone has reported under this server's fence. Until then another server may have
//     released it. It stops counting once the phone has been silent for long, since that may have left the site.
//  3. Copies count once for each enrolment. A clone has the same disk contents as its original, and may be the same device.
//     So one of them counts at a time (devices.go).
//  4. Clients are visited in order of first contact, never in a map's order, so a simulated run replays exactly.
package clients

import (
	"time"

	"lifeboat/internal/core/server/air/flow"
	"lifeboat/internal/core/server/rebuild/planner"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/model/unlock"
)

// LeastRun is about the fewest bytes that a phone counts for a run.
const LeastRun = 400

// A Client is one line of the roster, or one mirror. It outlives connections.
type Client struct {
	Member         roster.Member // zero for a mirror
	planner.Holder               // what it holds, and how good a source it is
	Mirror         *trust.Key    // nil for a phone
	SameDisk       bool          // it is a copy that would die with this server's disk
	Session        *Session      // nil while it is not connected
	Link           flow.Link
	Contact        int64         // when it last sent a message, in Unix milliseconds
	CopiedLocked   int64         // when it last woke by itself and synced, likewise; zero if it has not
	RosterHeld     roster.Vector // the records of the roster that it last said it has

	// Dealer made the keys that it is known to have stored. It is nil until it has reported.
	Dealer *unlock.Dealer

	Counted    bool      // it has reported under this server's fence, after which no other server can release it
	Heard      bool      // it has also handed over the outbox that it had then
	Owes       bool      // it carries writes of other phones that the server lacks
	Rebooted   bool      // it has connected from a new boot, whose outbox it has yet to declare
	Current    clock.Now // the last time at which it had no writes left to hand over
	Unreadable int       // how many writes of its outbox it cannot read

	Duty        event.Spans        // the positions that it is to keep until it is released
	Unconfirmed event.Spans        // those of its duty that it has not yet said it took on
	Remnants    []runstore.Remnant // the parts of pages that it is to keep too
	Space       Space
	contactAt   clock.Now // when Contact was, by the server's own clocks
	swapped     bool      // it is a clone that counts for its enrolment, or an original that does not
	notes       []note
}

// NoteContact takes the time of a message, by the site's clock and the server's own.
func (h *Client) NoteContact(present int64, now clock.Now) {
	h.Contact = present
	h.contactAt = now
}

// Silence is how long the server has listened since the client's last message. It leaves out the time for which the
// machine slept, when no phone could have been heard.
func (h *Client) Silence(now clock.Now) time.Duration {
	return now.Mono + now.Skipped - h.contactAt.Mono - h.contactAt.Skipped
}

// HandedOver reports whether the server has had all that the phone is known to hold: its own writes, and those of others.
func (h *Client) HandedOver() bool { return h.Heard && !h.Owes }

// Of is the client that the planner knows as a holder.
func Of(h *planner.Holder) *Client { return h.Owner.(*Client) }

// Expected reports whether the roll call waits for a line.
func Expected(m roster.Member) bool { return !m.Revoked && !m.WrittenOff }

// Keeps reports whether the client's copies count.
func (h *Client) Keeps() bool {
	return h.Counted && h.Mirror == nil && h.counts() && Expected(h.Member) && !h.Member.Retiring
}

// Space is what the server knows of a phone's room for more copies, in bytes. Without it a full site would send every
// phone, over and over, copies that none can keep.
type Space struct {
	Room   int64 // all that it offers, as of its first report or its last sync
	Free   int64 // as the phone last said, less what has been sent since
	Owed   int64 // how much of that is for shares that it has still to be sent
	Full   bool  // it has declined a copy, and has gained no room since
	fullAt int64 // what was free then
}

// NoteFree takes a phone's word on its room, and on whether it has just declined a copy.
func (s *Space) NoteFree(free int64, declined bool) {
	s.Free = free
	if declined {
		s.Full = true
		s.fullAt = free
	} else if free > s.fullAt+LeastRun {
		s.Full = false
	}
}
