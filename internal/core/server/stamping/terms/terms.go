package terms

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/sitetime"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

const (
	// ListenFor is how long a server with a roster listens for phones when it starts. It stops sooner if most have
	// reported, and none has arrived for arrivalsGap.
	ListenFor   = 1500 * time.Millisecond
	arrivalsGap = 100 * time.Millisecond
	// fairSample is how many reports open the first term while the server is still listening. If most phones know of a
	// revocation, the chance that none of so many does is under one in 30,000.
	fairSample = 16
	// awaitRestFor is how long the first term waits for the next batch of a roster. It lets a handshake fail and begin again.
	awaitRestFor = 20 * time.Second
	// A server that keeps hearing of higher terms waits longer each time before it opens another.
	minBackoff = 250 * time.Millisecond
	maxBackoff = 16 * time.Second
)

// ErrNotStamping is returned while no term is open. The caller may try again shortly.
var ErrNotStamping = errors.New("the server is still listening for phones, and has not opened a term")

// Config is who opens the terms, and how.
type Config struct {
	Identity trust.Server
	PageSize int
	Random   io.Reader
}

// Terms is one server's open term, and what it has heard of others. Its times are by the monotonic clock.
type Terms struct {
	// Durable is set once the open term's opening is known to be on the server's disk: a client has answered its welcome,
	// which was sent only after a sync.
	Durable bool

	cfg     Config
	clock   *sitetime.Clock
	roster  *roster.Roster
	clients *clients.Table

	open     event.Term // zero while not stamping
	last     event.Term // the last that was opened, even if it has been closed
	first    event.Term // the one in which the present roll call began; zero while there is none
	rumoured event.Term // the highest that a phone or a caller has spoken of and no roster has

	sampled     bool          // see Listening
	listening   time.Duration // since when the server has had a roster
	restDue     time.Duration // while only part of a roster has come, when to stop waiting for the rest
	lastArrival time.Duration // when a client last connected, or took a step in its handshake
	firstOpened time.Duration // this counts the time that a drill has skipped
	openedAt    time.Duration
	calledAt    time.Duration // when the last roll call began
	reopenAt    time.Duration // no term is opened before then
	backoff     time.Duration
}

// New starts a server listening, with no term.
func New(cfg Config, clock *sitetime.Clock, r *roster.Roster, table *clients.Table) *Terms {
	return &Terms{cfg: cfg, clock: clock, roster: r, clients: table, listening: clock.Now.Mono}
}

func (t *Terms) now() time.Duration { return t.clock.Now.Mono }

// Open is the term that the server is stamping in, or zero.
func (t *Terms) Open() event.Term { return t.open }

// Last is the last term that the server opened, or zero.
func (t *Terms) Last() event.Term { return t.last }

// Age is how long ago the last term was opened.
func (t *Terms) Age() time.Duration { return t.now() - t.openedAt }

// RollCallAge is how long ago the term was opened in which the last roll call began. A server that only goes on in a new
// term has had no outage, so this runs on.
func (t *Terms) RollCallAge() time.Duration { return t.now() - t.calledAt }

// JustOpened reports whether another term, if opened now, could be numbered ahead of the clock.
func (t *Terms) JustOpened() bool { return t.Age() < termEvery }

// SinceRoster is how long the server has had a roster.
func (t *Terms) SinceRoster() time.Duration { return t.now() - t.listening }

// Listened is how long ago the first term was opened. It is not by the wall clock, whose jumps must not end a roll call.
func (t *Terms) Listened() time.Duration { return t.now() + t.clock.Now.Skipped - t.firstOpened }

// Revoked reports whether the server knows that it has been revoked. It then never opens a term again.
func (t *Terms) Revoked() bool { return t.roster.ServerRevoked(t.cfg.Identity.Cert.Key) }

// OpeningSoon reports whether the server is only listening for more phones before it opens its first term.
func (t *Terms) OpeningSoon() bool { return t.last == 0 && t.roster.Highest() != 0 && !t.Revoked() }

// NoteRosterBatch is told of each batch of records from a client that is not yet admitted, and whether it has more.
// A term that was opened on the first batches would call the roll of staff who left months ago.
func (t *Terms) NoteRosterBatch(more bool) {
	if t.last == 0 && t.restDue != 0 {
		t.listening = t.now()
	}
	t.restDue = 0
	if more {
		t.restDue = t.now() + awaitRestFor
	}
}

// NoteArrival notes that clients are still connecting.
func (t *Terms) NoteArrival() { t.lastArrival = t.now() }

// Due reports whether a term should be opened now. Only a site that has just been made can open one with no roster.
func (t *Terms) Due(newSite bool) bool {
	if t.open != 0 || t.now() < t.reopenAt || t.Revoked() {
		return false
	}
	if t.roster.Highest() == 0 {
		t.listening = t.now()
		return newSite
	}
	reported, _ := t.reports()
	if t.last == 0 && reported == 0 && t.now() < t.restDue {
		return false
	}
	return t.last != 0 || reported >= fairSample || t.heardMost()
}

// reports counts the phones that have said what they hold, and all those that might.
func (t *Terms) reports() (reported, of int) {
	return t.clients.Answered(func(h *clients.Client) bool { return h.Ready })
}

// heardMost reports whether the phones that are awake have had their chance to report.
func (t *Terms) heardMost() bool {
	reported, of := t.reports()
	all := reported == of && reported > 0
	most := 2*reported > of
	return all || most && t.now()-t.lastArrival >= arrivalsGap || t.SinceRoster() >= ListenFor
}

// Listening reports whether the first term was opened on a sample of the phones, and the others are still arriving.
// The server stamps meanwhile, but gives out no history and draws no conclusion about the site.
func (t *Terms) Listening() bool {
	t.sampled = t.sampled && !t.heardMost()
	return t.sampled
}

// Begin opens a term above every one that has been heard of, in place of any that is open. It reports whether it could.
// The opening says where the access log of the server's last term ended, if that is given, and which entries it holds.
func (t *Terms) Begin(logEnd *roster.Logged, held event.Spans) bool {
	var tieBreak [4]byte
	if _, err := io.ReadFull(t.cfg.Random, tieBreak[:]); err != nil {
		return false
	}
	term := event.NewTerm(t.nextNumber(), binary.BigEndian.Uint32(tieBreak[:])).WithPageSize(t.cfg.PageSize)
	opening := roster.Change{Open: &roster.Opening{Cert: t.cfg.Identity.Cert, Time: t.clock.Believed() / 1000}, MarksUnlinked: true, Logged: logEnd}
	opening.Held = t.roster.NextHolding(held)
	if t.roster.Append(term, t.cfg.Identity.Secret, opening) != nil {
		return false
	}
	if t.last == 0 {
		reported, _ := t.reports()
		t.sampled = reported >= fairSample
		t.firstOpened = t.now() + t.clock.Now.Skipped
	}
	t.openedAt = t.now()
	if t.first == 0 {
		t.calledAt = t.openedAt
	}
	t.open = term
	t.last = term
	t.first = cmp.Or(t.first, term)
	t.Durable = false
	return true
}

// End closes the open term, and with it the roll call.
func (t *Terms) End() {
	t.open = 0
	t.first = 0
	t.Durable = false
}
