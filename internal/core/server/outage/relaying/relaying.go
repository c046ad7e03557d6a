// Package relaying is a server's part as its phones' relay. It passes each app its colleagues' care, keeps the table of who
// has been heard, keeps the likeliest hubs told of that, and answers a form's Confirm. A hub does the same with the same
// messages, and packages live and heard have the code that they share.
//
// Its invariants:
//  1. A phone is in touch only while the server has had all that it wrote until a moment ago. To be connected is not enough.
//  2. A row that a hub or another phone brings counts only as package heard allows. It never counts for the roll call.
//  3. A hub is told of a position only once that is durable.
//  4. A phone answers a form only by what it sent after the form asked.
//  5. A post is passed on only if its write could be stamped, and only to a phone that may read. It is never stored.
package relaying

import (
	"slices"
	"time"

	"lifeboat/internal/core/relay/heard"
	"lifeboat/internal/core/relay/live"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/known/sitetime"
	"lifeboat/internal/core/server/rebuild/review"
	"lifeboat/internal/format/post"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store"
)

const (
	// The changes are stored, and sent to the hubs in one message, at most this often.
	tellEvery = 500 * time.Millisecond
	// An open app has fetched a record within this time.
	settlesIn = 12 * time.Second
)

// Config is what a Relay is made from. Every field but Topics is required.
type Config struct {
	Site    trust.Key
	Review  *review.Queue
	Table   *heard.Table
	Clock   *sitetime.Clock
	History *history.History
	Clients *clients.Table
	Store   store.Store
	Topics  func(*event.Event) []post.Topic
	// Hubs gives the sessions that are to be kept told.
	Hubs func() []*clients.Session
	// FreshEcho gives an echo of the present moment, which must be sent.
	FreshEcho func(*clients.Session) *wire.Echo
	// Send waits for the disk, and SendNow does not.
	Send, SendNow func(*clients.Session, wire.Message)
}

// A Relay is one server's.
type Relay struct {
	Config
	attendances clients.Notes[*clients.Client, attendance]
	sessions    clients.Notes[*clients.Session, session]
	calls       heard.Calls[*clients.Session]
	uncalled    clients.Queue // the sessions that may have calls which have not been sent
	posts       posts

	reached   bool          // some phone has got through since the start
	reachedAt time.Duration // when the first did
	tellAt    time.Duration
	settling  event.Spans // what was held at settledAt
	settledAt time.Duration
}

// session is what one connection has said of the table, in one term.
type session struct {
	table   heard.Exchange
	follows bool // it is kept told
	calls   waitingCalls
}

// New starts from the table that the store has.
func New(cfg Config) *Relay {
	r := &Relay{Config: cfg}
	r.table().Load(cfg.Store)
	r.openPosts()
	return r
}

// table is the table as of now.
func (r *Relay) table() *heard.Table {
	r.Table.Advance(r.Clock.Now)
	return r.Table
}

// watch gives the table to a caller that has just heard a phone. Until one has got through, the server may be cut off.
func (r *Relay) watch() *heard.Table {
	if !r.reached {
		r.reached, r.reachedAt = true, r.Clock.Now.Mono
		r.table().Watch()
	}
	return r.table()
}

// Reset forgets what a session has said, at the end of the term and just before each welcome.
func (r *Relay) Reset(c *clients.Session) { *r.sessions.Of(c) = session{} }

// Receive takes one of a relay's messages. After an error the connection must be closed.
func (r *Relay) Receive(c *clients.Session, m wire.Message) error {
	switch m.(type) {
	case *wire.Goodbye:
		r.SendNow(c, m)
	case *wire.Watch, *wire.Posts, *wire.NextPosts:
		return r.onPosts(c, m)
	}
	if c.Client.Mirror != nil || c.Client.Member.Revoked {
		return nil
	}
	switch m := m.(type) {
	case *wire.Table:
		return r.onTable(c, m)
	case *wire.Confirm:
		r.onConfirm(c, m)
	case *wire.Called:
		r.onCalled(c, m)
	}
	return nil
}

func (r *Relay) onTable(c *clients.Session, m *wire.Table) error {
	s, table, phone := r.sessions.Of(c), r.watch(), c.Client.Member.Phone
	m.Relays = m.Relays && s.follows
	if !m.Relays {
		m.Progress = nil
	}
	if err := table.Merge(&s.table, heard.Peer{Phone: phone}, m); err != nil {
		return err
	}
	if !s.follows && table.Outdated(&s.table, phone) {
		r.tell(c, heard.Offer{Phones: []event.PhoneID{phone}})
	}
	return nil
}

func (r *Relay) tell(c *clients.Session, offer heard.Offer) {
	for _, m := range r.Table.News(&r.sessions.Of(c).table, heard.Peer{Phone: c.Client.Member.Phone}, offer) {
		r.Send(c, m)
	}
}

// Tend does what is due, while a term is open. It follows the commit of all that has been stamped.
func (r *Relay) Tend() {
	now, table := r.Clock.Now.Mono, r.table()
	r.sendDueCalls()
	r.sendPosts()
	r.calls.Reply(now, r.callPatience(), r.reply)
	if !r.reached {
		return
	}
	if now >= r.tellAt {
		r.tellAt = now + tellEvery
		table.Watch()
		r.settle()
		table.Save(r.Store)
		r.tellHubs()
	}
}

// JoinTurn is told that something else is being sent to a session that has reported in the open term. It adds what would
// soon need a turn of its own on the air.
func (r *Relay) JoinTurn(c *clients.Session) {
	r.joinCalls(c)
	if mayRead(c) {
		r.posts.JoinTurn(r.Clock.Now.Mono, live.Link(c.Conn))
	}
}

// tellHubs keeps a session told for as long as it lasts, since it vouches for the table meanwhile.
func (r *Relay) tellHubs() {
	for _, c := range r.Hubs() {
		r.sessions.Of(c).follows = true
	}
	var offer heard.Offer
	for c := range r.Clients.Online {
		if r.sessions.Of(c).follows {
			if !offer.Relays {
				offer = heard.Offer{Phones: r.Table.Everyone(), Relays: true, Clock: r.siteNow()}
			}
			r.tell(c, offer)
		}
	}
}

// settle notes the positions that were held a while ago. No app will ever reach one that is void or written off.
func (r *Relay) settle() {
	if now := r.Clock.Now.Mono; now-r.settledAt > settlesIn {
		r.Table.NoteProgress(wire.Progress{Settled: r.settling})
		ledger, roster := r.History.Ledger, r.History.Roster
		r.settling, r.settledAt = ledger.Held(ledger.Known()).Minus(roster.Void()).Minus(roster.WrittenOff()), now
	}
}

// NoteOutside takes a write from the API that has just been stamped.
func (r *Relay) NoteOutside(e *event.Event, at event.Position) {
	if r.Topics == nil {
		return
	}
	var named []wire.Outside
	for _, topic := range slices.DeleteFunc(r.Topics(e), func(topic post.Topic) bool { return topic.Class() == post.Routine }) {
		named = append(named, wire.Outside{Topic: topic, Position: at, ID: e.ID})
	}
	if len(named) > 0 {
		r.Table.NoteProgress(wire.Progress{Outside: named})
	}
}
