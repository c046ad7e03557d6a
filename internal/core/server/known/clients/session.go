package clients

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/air/transfer"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/unlock"
)

// A Conn names a connection. The host numbers them in order of arrival.
type Conn uint64

// A Session is one connection. Its times are by the monotonic clock.
type Session struct {
	Conn      Conn
	LastHeard time.Duration
	Closed    bool

	// These are set once it is admitted.
	Client     *Client
	Peer       *transfer.Peer
	RosterSent roster.Vector      // the records that it has been sent, or came with
	ChecksPINs bool               // those include the key of carers' PINs
	RosterHeld roster.Vector      // those that it has said it holds
	Remnants   []runstore.Remnant // its last list, which counts from its next report
	Dealer     *unlock.Dealer     // made the keys that it has been sent, or came with
	Reported   bool               // it has said what it holds
	NoRoom     bool               // its phone cannot write to its disk, and so will not be fenced
	Stalled    bool               // it has gone quiet in mid-transfer

	// These start afresh in each term.
	Fenced   bool          // it has reported in the open term
	Awaited  time.Duration // when it was last sent a delivery, or last acknowledged one
	Released event.Spans   // positions that it has been told to drop, which a report on its way may still list as its duty

	notes []note
}

// MaySubmit reports whether the session's writes are taken. Only a fenced one's get receipts.
func (c *Session) MaySubmit() bool { return c.Fenced || c.NoRoom || c.Client.Member.Revoked }

// LeaveTerm forgets what was true only of the last term.
func (c *Session) LeaveTerm() {
	c.Fenced = false
	c.Awaited = 0
	c.Released = nil
}

// A Queue is sessions in the order that they were added, each once.
type Queue []*Session

// Add puts a session at the end, unless it is queued already.
func (q *Queue) Add(c *Session) {
	if !slices.Contains(*q, c) {
		*q = append(*q, c)
	}
}

// Serve visits each session that is still open, and keeps those that are not done. Visits may add more.
func (q *Queue) Serve(done func(*Session) bool) {
	list := *q
	*q = nil
	list = slices.DeleteFunc(list, func(c *Session) bool { return c.Closed || done(c) })
	for _, c := range *q {
		list.Add(c)
	}
	*q = list
}
