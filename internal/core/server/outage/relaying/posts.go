package relaying

import (
	"maps"
	"slices"
	"time"

	"lifeboat/internal/core/relay/live"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/rebuild/review"
	"lifeboat/internal/core/server/stamping/arrival"
	"lifeboat/internal/format/post"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// This file joins the server's sessions to package live.

// Each round of batches visits every subscriber. So they are this far apart for each, and far less than a subscriber's period.
const roundPerSession = 50 * time.Microsecond

type posts struct {
	*live.Server
	sessions map[live.Link]*clients.Session
	roster   int // its length when their roles were last looked at
	roundAt  time.Duration
}

func (r *Relay) openPosts() {
	topics := r.Topics
	if topics == nil {
		topics = func(*event.Event) []post.Topic { return nil }
	}
	r.posts.sessions = map[live.Link]*clients.Session{}
	r.posts.Server = live.NewServer(live.Config{
		Site: r.Site, KeyOf: r.keyOf, Send: func(l live.Link, m wire.Message) { r.SendNow(r.posts.sessions[l], m) },
	}, topics, r.admits)
}

func (r *Relay) keyOf(author event.PhoneID) (_ trust.Key, trusted bool) {
	m, listed := r.History.Roster.Member(author)
	return m.Key, listed && m.Phone == author && !m.Revoked
}

// admits asks the same table as a write does that is offered for a stamp.
func (r *Relay) admits(e *event.Event, from event.PhoneID) bool {
	sender, _ := r.History.Roster.Member(from)
	verdict, err := r.Review.Judge(e, review.Source{Phone: from, Doubted: sender.Revoked})
	return err == nil && verdict != arrival.Refuse && !verdict.ForReview()
}

// routeOf also notes the session, so that it can be sent to.
func (r *Relay) routeOf(c *clients.Session) live.Route {
	r.posts.sessions[live.Link(c.Conn)] = c
	return live.Route{Link: live.Link(c.Conn), Phone: c.Client.Member.Phone}
}

func mayRead(c *clients.Session) bool {
	return c.Client.Mirror == nil && !c.Client.Member.Revoked && c.Client.Member.Role.Reads()
}

func (r *Relay) onPosts(c *clients.Session, m wire.Message) error {
	if _, subscribes := m.(*wire.Watch); c.Client.Mirror != nil || subscribes && !mayRead(c) {
		return nil
	}
	return r.posts.Receive(r.Clock.Now.Mono, r.routeOf(c), m)
}

// TakeSubmitted passes on the posts that have come with a phone's writes. After an error the connection must be closed.
func (r *Relay) TakeSubmitted(c *clients.Session, batch *wire.Submit) error {
	if len(batch.Posts) == 0 || c.Client.Mirror != nil {
		return nil
	}
	return r.posts.TakeSubmitted(r.Clock.Now.Mono, r.routeOf(c), batch)
}

// Closed forgets a connection's subscription, which outlasts terms.
func (r *Relay) Closed(c *clients.Session) {
	if l := live.Link(c.Conn); r.posts.sessions[l] != nil {
		delete(r.posts.sessions, l)
		r.posts.Closed(l)
	}
}

func (r *Relay) sendPosts() {
	p, now := &r.posts, r.Clock.Now.Mono
	if now < p.roundAt {
		return
	}
	p.roundAt = now + time.Duration(len(p.sessions)/10*10)*roundPerSession
	if length := r.History.Roster.Length(); length != p.roster {
		p.roster = length
		for _, l := range slices.Sorted(maps.Keys(p.sessions)) {
			if c := p.sessions[l]; !mayRead(c) {
				p.Unsubscribe(r.routeOf(c))
			}
		}
	}
	p.Step(now)
}
