package clients

import (
	"slices"
	"time"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// A Table is every client that has connected since the server started.
type Table struct {
	All     []*Client // in order of first contact
	Mirrors []*Client // those of them that are not phones
	// MirrorsMet has the latest client of each mirror's key, even if that has been dropped.
	MirrorsMet []*Client
	// NoCustody is set at a site whose phones have no duties, where whatever a phone holds counts as kept.
	NoCustody bool
	// AbsentBefore is the time, in Unix milliseconds, since which a phone must have been heard for its copies to count.
	AbsentBefore int64

	roster *roster.Roster
	byLine map[event.PhoneID]*Client
	twins  []*Client // those of the enrolments that have a clone
	origin int64     // the latest that the clock has said it was when the monotonic one began
}

// NewTable makes an empty table for the phones of a roster.
func NewTable(r *roster.Roster, noCustody bool) *Table {
	return &Table{NoCustody: noCustody, roster: r, byLine: map[event.PhoneID]*Client{}}
}

// Line is the client on a line of the roster, or nil if that has not connected.
func (t *Table) Line(line event.PhoneID) *Client { return t.byLine[line] }

// Phone is the client of a member, who is added at first contact.
func (t *Table) Phone(m roster.Member) *Client {
	if t.byLine[m.Line] == nil {
		h := &Client{Member: m}
		h.Owner = h
		h.Number = m.Phone
		t.byLine[m.Line] = h
		t.All = append(t.All, h)
		t.noteTwins(h)
	}
	return t.byLine[m.Line]
}

// AddMirror adds a mirror, which is a new client on each connection. It returns the mirrors that had left, too, which
// it drops.
func (t *Table) AddMirror(key trust.Key) (added *Client, dropped []*Client) {
	gone := func(h *Client) bool { return h.Mirror != nil && h.Session == nil }
	for _, h := range t.Mirrors {
		if gone(h) {
			dropped = append(dropped, h)
		}
	}
	added = &Client{Mirror: &key}
	added.Wired = true
	added.Owner = added
	t.All = append(slices.DeleteFunc(t.All, gone), added)
	t.Mirrors = append(slices.DeleteFunc(t.Mirrors, gone), added)
	t.MirrorsMet = append(slices.DeleteFunc(t.MirrorsMet, func(h *Client) bool { return *h.Mirror == key }), added)
	return added, dropped
}

// Seated is the session of every client that has one.
func (t *Table) Seated() (sessions []*Session) {
	for _, h := range t.All {
		if h.Session != nil {
			sessions = append(sessions, h.Session)
		}
	}
	return sessions
}

// Online yields the sessions of phones that have reported in the open term and are answering.
func (t *Table) Online(yield func(*Session) bool) {
	for _, h := range t.All {
		c := h.Session
		if c != nil && c.Fenced && !c.Stalled && h.Mirror == nil && !yield(c) {
			return
		}
	}
}

// CountOnline is how many sessions Online yields.
func (t *Table) CountOnline() (n int) {
	for range t.Online {
		n++
	}
	return n
}

// ExpectedLines is how many lines of the roster the roll call waits for.
func (t *Table) ExpectedLines() (n int) {
	for _, m := range t.roster.Members() {
		if Expected(m) {
			n++
		}
	}
	return n
}

// Answered counts the expected lines that pass a test, and all of them.
func (t *Table) Answered(test func(*Client) bool) (n, of int) {
	for _, h := range t.All {
		if h.Mirror == nil && Expected(h.Member) && test(h) {
			n++
		}
	}
	return n, t.ExpectedLines()
}

// Uncounted is how many phones have not reported to this server, and so may keep anything.
func (t *Table) Uncounted() int {
	counted, of := t.Answered(func(h *Client) bool { return h.Counted })
	return of - counted
}

// Retime must be told the time often. If the clock has gone back, so do the times of contact, or a phone that has left
// would count for that much longer.
func (t *Table) Retime(present int64, mono time.Duration) {
	const leastStep = 30_000
	origin := present - mono.Milliseconds()
	if origin > t.origin-leastStep {
		t.origin = max(t.origin, origin)
		return
	}
	t.origin = origin
	for _, h := range t.All {
		h.Contact = min(h.Contact, origin+h.contactAt.Mono.Milliseconds())
	}
}

// Counts reports whether a phone can be relied on to keep what it has undertaken to.
func (t *Table) Counts(h *Client) bool { return h.Keeps() && h.Contact >= t.AbsentBefore }

// Kept is those of some positions that a phone can be relied on to keep.
func (t *Table) Kept(h *Client, of event.Spans) event.Spans {
	if !t.Counts(h) {
		return nil
	}
	if !t.NoCustody {
		of = of.Intersect(h.Duty).Minus(h.Unconfirmed)
	}
	return of.Intersect(h.Holdings.Whole)
}

// IsConnected reports whether a phone has a session.
func (t *Table) IsConnected(phone event.PhoneID) bool {
	h := t.Line(phone)
	return h != nil && h.Session != nil
}
