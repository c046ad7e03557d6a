package live

import (
	"maps"
	"slices"
	"time"

	"lifeboat/internal/format/post"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// This file is the phone's side of a server that is its relay, and the move to one from a hub.
//
// Phones find a server over several seconds. So that none misses a colleague meanwhile, a hub that has the server bridges
// the two, and its members stay with it until it does. Each then subscribes at the server, and leaves the hub on its answer.

const (
	// A member waits this long for its hub to bridge. That one may be unable to reach the server.
	bridgeWithin = 5 * time.Second
	// It leaves its hub this long after it last had no server, whether or not that has answered.
	leaveWithin = 15 * time.Second
	// A new connection is posted the writes of the last few seconds, which may have had no relay. Of a burst, it is posted
	// only the newest. Syncs bring the rest.
	recentFor    = 5 * time.Second
	recentWrites = 32
	// With no hub either, a phone has shown its writes to nobody. A whole site's handshakes may keep it waiting for this long.
	unrelayedFor = 10 * time.Second
	// A post has got from a server to a hub's member, and a Watch back to the server, within this time.
	crossesWithin = 3 * time.Second
)

// A serverLink is the phone's connection to a server, from the first term in it.
type serverLink struct {
	peer
	began time.Duration // by Time.Running

	posted   uint32        // the counter of this boot's last write that has been dealt with
	postsFor time.Duration // it is posted no write that is older

	hubBridges bool // the phone's hub has said that it does
	bridging   bool // the phone does so itself
	relays     bool // the server has answered a subscription, or the phone needs none
	topics     map[post.Topic]bool
	version    int // of the screens' wishes, when they were last sent
}

// WithServer is how a phone stands with a server that has a term.
type WithServer struct {
	Send     func(wire.Message)
	Shown    bool  // its app is on the screen
	SiteTime int64 // in Unix milliseconds
}

// Disconnected notes that the phone has no connection to a server.
func (v *View) Disconnected() { v.server = nil }

// StepServer sends the server whatever is due.
func (v *View) StepServer(with WithServer) {
	if v.Topics == nil {
		return
	}
	if v.server == nil {
		v.server = &serverLink{began: v.time.Running, postsFor: recentFor}
		if v.uplink == nil && !v.hub {
			v.server.postsFor = unrelayedFor
		}
		v.server.out.posts.Short = true
	}
	s := v.server
	if s.owesNext {
		s.owesNext = false
		with.Send(&wire.NextPosts{})
	}
	if v.hub || !v.serverless || !v.InTouch() || v.hubBridges() || v.time.Running-s.began >= bridgeWithin {
		v.subscribeAtServer(with)
	}
	if !s.feed.flight.awaited {
		v.postRecentWrites(with.SiteTime)
		v.sendToServer(with.Send)
	}
}

// HubFoundServer takes a hub's word that it has a server, and so is about to bridge. Its batches will say so too, but
// those wait for the window, which the whole site's handshakes have most likely closed.
func (v *View) HubFoundServer(l Link) {
	if v.uplink != nil && v.uplink.Link == l {
		v.hubServedUntil = v.time.Now + leaveWithin
	}
}

func (v *View) hubBridges() bool { return v.server.hubBridges || v.time.Now < v.hubServedUntil }

// HubHasServer reports whether the phone's hub said so in its last batch.
func (v *View) HubHasServer() bool { return v.uplink != nil && v.uplink.bridges }

// noteLatest keeps a hub's last few new posts. It bridges those first, since members may leave before their next batch.
func (v *View) noteLatest(it *Item) {
	v.latest = append(v.latest[max(0, len(v.latest)+1-maxFresh):], it)
}

// staysWithHub reports whether the phone has found a server that does not yet relay for it.
func (v *View) staysWithHub() bool {
	return v.serverless && v.InTouch() && (v.server == nil || !v.server.relays) && v.time.Running-v.unservedAt < leaveWithin
}

// bridged reports whether this hub's members would miss nothing by moving to the server.
func (v *View) bridged() bool { return v.server != nil && v.server.bridging && v.server.relays }

// subscribeAtServer asks for every topic while the phone bridges, for its screens' while they are shown, and otherwise for none.
func (v *View) subscribeAtServer(with WithServer) {
	s, bridging := v.server, v.hub && v.Helping()
	wanted := with.Shown && !bridging && len(v.screens.atServer) > 0
	w := &wire.Watch{All: bridging, Start: bridging != s.bridging || wanted != (s.topics != nil)}
	if bridging && !s.bridging {
		s.queueLatest(v.latest, with.SiteTime)
	}
	if w.Start {
		if s.bridging, s.topics, s.version = bridging, nil, 0; wanted {
			s.topics = map[post.Topic]bool{}
		}
	}
	if wanted && s.version != v.screens.version {
		s.describeChanges(&v.screens, w)
	}
	s.relays = s.relays || !bridging && !wanted
	if w.Start && wanted {
		w.Lacks = v.behindHub().Milliseconds()
	}
	if w.Start || w.Adds() {
		v.watches++
		w.Number = v.watches
		with.Send(w)
	}
}

// behindHub is how far back a member may lack posts that its bridging hub has had. It is zero if that is not known.
func (v *View) behindHub() time.Duration {
	up := v.uplink
	if v.hub || up == nil || !v.hubBridges() || up.watch.currentAt == 0 || slices.ContainsFunc(v.screens.atServer, v.CatchingUp) {
		return 0
	}
	return v.time.Running - up.watch.currentAt + crossesWithin
}

// describeChanges drops topics only along with a Watch that is needed, as at a hub.
func (s *serverLink) describeChanges(screens *screens, w *wire.Watch) {
	s.version = screens.version
	wanted := map[post.Topic]bool{}
	for _, topic := range screens.atServer {
		if !s.topics[topic] && !wanted[topic] {
			w.AddBlank = append(w.AddBlank, topic)
		}
		wanted[topic] = true
	}
	if w.Adds() {
		w.Drop = slices.DeleteFunc(slices.Sorted(maps.Keys(s.topics)), func(topic post.Topic) bool { return wanted[topic] })
		s.topics = wanted
	}
}

// postRecentWrites does not wait for a write's turn in the outbox, which may be behind days of others.
func (v *View) postRecentWrites(siteTime int64) {
	s := v.server
	outbox, _ := v.cfg.Phone.Outbox()
	newest := v.newestCounter(outbox)
	for counter := max(s.posted, newest-min(newest, recentWrites)) + 1; counter <= newest; counter++ {
		id := event.ID{Phone: v.cfg.Self, Boot: v.cfg.Boot, Counter: counter}
		if s.posted = counter; v.skipping() || !outbox.Has(id) {
			continue
		}
		if e, ok := v.cfg.Phone.OwnWrite(id); ok && v.worthPosting(&e, siteTime) {
			s.queue(&Item{post: post.Sign(v.cfg.Site, v.cfg.Secret, &e)})
		}
	}
}

func (v *View) worthPosting(e *event.Event, siteTime int64) bool {
	return siteTime-e.Time <= v.server.postsFor.Milliseconds() && len(e.Body) < post.MaxBytes && len(v.Topics(e)) > 0
}

// PostWithSubmit posts the new writes that the caller is sending to the server to be stamped, by their signatures alone.
// It leaves to StepServer any that is bare, or that follows one which has yet to be posted. The server takes their boot from
// the last write, so it leaves them all if that is an earlier boot's.
func (v *View) PostWithSubmit(writes []event.Event, siteTime int64) (signatures []wire.PostSignature) {
	s := v.server
	if s == nil || v.skipping() || len(writes) == 0 || writes[len(writes)-1].ID.Boot != v.cfg.Boot {
		return nil
	}
	for i := range writes {
		e := &writes[i]
		if e.ID.Boot != v.cfg.Boot || e.ID.Counter != s.posted+1 || e.Bare() {
			continue
		}
		if s.posted++; v.worthPosting(e, siteTime) {
			signatures = append(signatures, wire.PostSignature{Counter: e.ID.Counter, Signature: post.Sign(v.cfg.Site, v.cfg.Secret, e).Signature()})
		}
	}
	return signatures
}

func (s *serverLink) queueLatest(items []*Item, siteTime int64) {
	for _, it := range items {
		if siteTime-it.second*1000 <= recentFor.Milliseconds() {
			s.queue(it)
		}
	}
}

// queue drops a post that does not fit, since a server claims to have no topic whole.
func (s *serverLink) queue(it *Item) {
	if len(s.feed.fresh) < 4*maxFresh && len(it.post) <= post.MaxBytes {
		s.feed.fresh = append(s.feed.fresh, it)
	}
}

func (v *View) sendToServer(send func(wire.Message)) {
	s, f := v.server, &v.server.feed
	if len(f.fresh) == 0 || s.bridging && v.time.Now < f.sentAt+hubPeriod {
		return
	}
	var posts []post.Post
	posts, f.fresh, _ = takePosts(nil, f.fresh, freshBytes)
	batch := &wire.Posts{Fresh: len(posts)}
	batch.Signatures, batch.Packed = s.out.posts.Pack(posts)
	f.flight.unasked += len(batch.Signatures) + len(batch.Packed)
	if batch.Ack = f.flight.unasked >= ackPeerEvery; batch.Ack {
		f.flight = flight{awaited: true}
	}
	f.sentAt = v.time.Now
	send(batch)
}

// FromServer takes a Posts or a NextPosts. After an error the connection must be closed.
func (v *View) FromServer(message wire.Message) error {
	s := v.server
	if s == nil {
		return errOutOfTurn
	}
	batch, isBatch := message.(*wire.Posts)
	if !isBatch {
		s.feed.flight = flight{}
		return nil
	}
	s.relays, s.owesNext = true, s.owesNext || batch.Ack
	if len(batch.Signatures) == 0 {
		return v.showUnsigned(batch)
	}
	posts, err := s.in.posts.Unpack(batch.Signatures, batch.Packed)
	for i := 0; err == nil && i < len(posts); i++ {
		err = v.take(&s.peer, posts[i], true)
	}
	return err
}

// showUnsigned gives posts to the screens alone. No hub would take them.
func (v *View) showUnsigned(batch *wire.Posts) error {
	posts, err := v.server.in.posts.UnpackUnsigned(batch.Packed)
	for _, p := range posts {
		e, err := p.Event()
		if err != nil {
			return err
		}
		it := v.item(p, &e)
		v.screens.offer(it)
		v.shown.add(it, v.screens.topics, v.time.Now)
	}
	return err
}
