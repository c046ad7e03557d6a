package phone

import (
	"errors"
	"fmt"
	"io"
	"time"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// loyalty is how long the highest term must have been silent before a phone will talk to a server in a lower one.
// Talking to it tells it of the higher term, so it would open one above that and unseat a leader that is working.
const loyalty = 8 * time.Second

var errServerRevoked = errors.New("that server has been revoked, or was made with a kit that has been replaced")

// link is the state of one connection.
type link struct {
	hello    *wire.Hello
	binding  []byte
	server   *trust.Cert // set once the server has proved itself
	welcomed bool
	revoked  bool
	term     event.Term
	// serversTerm is the last that the server had opened when it sent its challenge.
	serversTerm event.Term

	began    time.Duration // when the connection was made
	heard    time.Duration // when the server last sent anything
	spoke    time.Duration // when the phone last did
	pinged   time.Duration // when an unanswered ping was sent, or zero
	bypassed time.Duration // when a second link was answered before that ping, or zero
	lag      time.Duration // how long the slowest recent answer took
	hushed   bool          // it pings less often
	ponged   bool          // the server has answered a ping, so it has read what went before
	news     wire.Ping     // the server's last, which says how the site stands

	waiting    bool          // it has too many writes to send unasked, and waits for an AskOutbox
	unanswered int           // how many writes have been sent and have no receipt yet
	caveats    *wire.Caveats // the last that a mirror was sent
	heldSent   string        // on a mirror, the key of the last held event that has been sent
	transfers

	ack          *wire.Ack // of the runs that have come since the last
	ackDue       bool      // the ack must go now, and not wait to share a turn with another message
	toldAppetite bool      // a report has said how much room the phone has
	reportDue    bool
	reported     []byte             // the encoded inventory of the last report; nil if the next must have one
	remnants     []runstore.Remnant // as they were last listed
	fromPeers    roster.Vector      // the records that other phones have brought, and that the server may lack
	peersTerm    event.Term         // the highest term when they last brought any
	carriedTold  int                // the version of the carried writes that the server was last told of, or zero
	carriedList  wire.Carrying      // the whole of what it was told
	relistAt     time.Duration      // it is not told again before then
	release      release
	carriedKeys  []stretch.Key  // of the locked ones, as the server has opened them
	listening    wire.Listening // as it was last sent
	timingBegan  time.Duration  // when the first of a pair of wire.Timing came
	kitTold      kitStance
	syncing      bool
	asking       asking
	access       accessLink
	echo         echo
	pocket       pocketLink
	relay        relayLink
	savedOffer   savedOffer
}

// Connected starts the handshake. The binding is the TLS exporter, or nil where that cannot be read.
func (p *Phone) Connected(now clock.Now, binding []byte) {
	p.Disconnected(now)
	p.ServerAnswers(now)
	hello := &wire.Hello{Version: wire.Version, Bound: binding != nil}
	if _, err := io.ReadFull(p.cfg.Random, hello.Nonce[:]); err != nil {
		p.hangUp(err)
		return
	}
	p.link = &link{hello: hello, binding: binding, began: now.Mono, heard: now.Mono}
	p.send(hello)
}

// Disconnected forgets the connection.
func (p *Phone) Disconnected(clock.Now) { p.hangUp(nil) }

func (p *Phone) hangUp(why error) {
	if p.link != nil {
		p.begun.keep(p.link.downloads)
	}
	if p.link != nil && p.link.welcomed {
		p.mesh.View().Disconnected()
	}
	p.link = nil
	p.rehearsal = nil
	p.out.Send = nil
	p.out.Hangup = why
}

// Receive takes one message from the server.
func (p *Phone) Receive(now clock.Now, data []byte) {
	l := p.link
	if l == nil {
		return
	}
	m, err := wire.Decode(data)
	if err == nil && (p.onRehearsal(now, m) || l.onEcho(now, m) || p.onPosts(now, m)) {
		return
	}
	if err == nil {
		err = p.handshake(now, m)
	}
	if err != nil {
		p.hangUp(err)
		return
	}
	l.noteAnswer(now.Mono)
	if l.term != 0 {
		p.fenceHeard = now.Mono
	}
}

// handshake takes every message. It lets nothing through until the server has proved itself. From then until the
// welcome it lets through only requests for history, so that a blank server can start to fetch before it has a term.
func (p *Phone) handshake(now clock.Now, m wire.Message) error {
	l := p.link
	if challenge, ok := m.(*wire.Challenge); ok && l.server == nil {
		return p.onChallenge(now, challenge)
	}
	if ask, ok := m.(*wire.AskKey); ok && l.server == nil {
		return p.onAskKey(ask)
	}
	refusal, refused := m.(*wire.Refusal)
	if l.server == nil {
		if refused {
			return fmt.Errorf("a server that has not proved itself says: %q", refusal.Reason)
		}
		return errors.New("the server did not prove itself")
	}
	switch m := m.(type) {
	case *wire.Refusal:
		return fmt.Errorf("%w: %s", ErrRefused, m.Reason)
	case *wire.Elsewhere:
		p.sentTo = m.URL
		return fmt.Errorf("that server is a spare, and says that the leader is at %q", m.URL)
	case *wire.AskRoster:
		p.send(&wire.Roster{Pieces: wire.Fitting(p.roster.Beyond(m.Have))})
		return nil
	case *wire.Keys:
		p.onKeys(m)
		return nil
	case *wire.Welcome:
		return p.onWelcome(now, m)
	case *wire.Ask, *wire.AskSymbols, *wire.AskDirectory, *wire.AskExcluded, *wire.Read:
		return p.dispatch(now, m)
	}
	if !l.welcomed {
		return fmt.Errorf("%T before the welcome", m)
	}
	return p.dispatch(now, m)
}

func (p *Phone) onChallenge(now clock.Now, m *wire.Challenge) error {
	l := p.link
	transcript := wire.Transcript(l.hello, m, l.binding)
	switch {
	case !m.Cert.From(p.id.Site):
		return ErrOtherSite
	case !m.Cert.Key.Signed(trust.ForServerProof, transcript, m.Signature):
		return fmt.Errorf("%w: it names this site, but its proof is not for this connection; something in between, such as a proxy, "+
			"is ending TLS, and must instead pass the connection through untouched", ErrRefused)
	case p.refuses(m.Cert):
		return errServerRevoked
	case p.mirror == nil && m.Term != 0 && m.Term < p.roster.Highest() && p.fenceHeard >= 0 && now.Mono-p.fenceHeard < loyalty:
		return errors.New("that server is behind the one that was just heard")
	}
	l.server = &m.Cert
	l.serversTerm = m.Term
	l.lag = now.Mono - l.began
	proof := wire.Proof{Phone: p.outbox.next.Phone, Boots: p.shownBoots(), Earlier: p.earlierBoots(), Roster: p.roster.Vector(), Mirror: p.mirror}
	proof.Keys, proof.SameDisk = p.Keys().Fingerprint(), p.onServersDisk
	if p.mirror == nil && p.roster.RescueAddress(proof.Phone).Phone == 0 {
		proof.RescueAddress = new(p.Consent().Address())
	}
	if p.id.Token != nil {
		proof.Join = &wire.Join{Key: p.id.Secret.Key(), Token: *p.id.Token}
	}
	if m.Term == 0 && !p.durability.noRoom {
		proof.Report = p.nextReport(now, false)
	}
	proof.Signature = p.id.Secret.Sign(trust.ForClientProof, proof.Message(transcript))
	p.send(&proof)
	return nil
}

// onWelcome is the fence: the term goes into the roster, which is durable before the report leaves.
func (p *Phone) onWelcome(now clock.Now, m *wire.Welcome) error {
	if p.id.Token != nil && m.Term != 0 {
		p.roster.TrustKit(p.link.server.Lineage)
	}
	if err := p.mergeRoster(m.Pieces); err != nil {
		return err
	}
	if p.durability.noRoom {
		m.Term = 0
		p.send(&wire.NoRoom{})
	} else {
		p.noteWelcomed()
	}
	l := p.link
	if l.outranked(m.Term) {
		m.Term = 0
	}
	if opener, _ := p.roster.ServerOf(m.Term); m.Term != 0 && (m.Term != p.roster.Highest() || opener != l.server.Key) {
		return errors.New("the server's term is not the highest")
	}
	if p.id.Token != nil && m.Term != 0 && p.self().Line != 0 {
		p.id.Token = nil
		p.id.save(p.store)
	}
	l.hushed = m.Hush
	l.news.Rebuilding = l.news.Rebuilding || m.Hush // a ping ends the hush, and so brings later news
	l.echo = echo{got: now.Mono, returned: now.Mono, leastApart: now.Mono}
	l.batch = nil
	clear(l.downloads)
	l.asking = asking{}
	p.outbox.offerHeldAgain()
	p.outbox.unsend()
	l.term = m.Term
	p.resumeUnreceipted(l.welcomed)
	l.revoked = m.Revoked
	if !l.welcomed {
		p.tellBegun(now.Mono)
	}
	l.welcomed = true
	l.spoke = now.Mono
	if p.id.retired && l.revoked {
		p.send(&wire.Erased{})
	}
	l.waiting = len(p.outbox.queue) > 0
	l.unanswered = 0
	l.syncing = false
	if p.savesData { // it has been sent nothing since its last link or term ended, and this link may not last
		p.Sync(now)
	}
	l.reportDue = true
	l.relay = relayLink{}
	p.exchangeTables(now)
	p.passOnRoster()
	p.offerRivalKeys()
	p.reportPile()
	p.reportHeld()
	if len(p.accessLog.shelf.Held()) > 0 {
		p.reportAccessLog(false)
	}
	p.beginSavedOffer()
	p.link.relistAt = 0
	p.reportCarried(now) // ahead of the report, on which the phone may be taken as heard
	p.report(now)
	return nil
}

func (p *Phone) dispatch(now clock.Now, m wire.Message) error {
	switch m := m.(type) {
	case *wire.Ping:
		p.link.news = *m
		p.link.hushed = m.Hush
		if !m.Rebuilding {
			p.offerSaved(now)
		}
		p.followWidespread(now, m.Widespread)
		p.link.ponged = true
		p.link.pocket.newsAt = now.Mono
	case *wire.Table, *wire.Calls, *wire.Confirmed, *wire.Goodbye:
		return p.fromRelay(now, m)
	case *wire.Ask:
		p.onAsk(now, m)
	case *wire.AskSymbols:
		p.onAskSymbols(now, m)
	case *wire.Erase:
		p.onErase(m)
	case *wire.AskExcluded:
		p.onAskExcluded(now, m)
	case *wire.DropExcluded:
		p.onDropExcluded(m)
	case *wire.AskDirectory:
		p.onAskDirectory(now, m)
	case *wire.AskOutbox:
		p.onAskOutbox(now, m)
	case *wire.AskBlob:
		p.onAskBlob(now, m)
	case *wire.AskPiled:
		p.answer(now, m.Read, wire.ReadPiled(p.store, m.Name))
	case *wire.SyncSoon:
		p.onSyncSoon()
	case *wire.KeptElsewhere:
		p.onKeptElsewhere(m)
	case *wire.AskCarried:
		return p.onAskCarried(now, m)
	case *wire.AskWitness:
		return p.onAskWitness(now, m)
	case *wire.DropCarried:
		return p.onDropCarried(m)
	case *wire.ProvedCarried:
		p.onProvedCarried(m)
	case *wire.AskAccesses, *wire.AccessesSafe, *wire.AskLog, *wire.LogSegments:
		p.onAccessLog(m)
	case *wire.Unlock:
		p.link.carriedKeys = m.Keys
	case *wire.Hubs:
		p.mesh.Listed(m)
	case *wire.Timing:
		p.onTiming(now, m)
	case *wire.TryHub:
		p.mesh.Try(m.Hub)
	case *wire.Read:
		p.onRead(now, m)
	case *wire.Chunk:
		return p.onChunk(now, m)
	default:
		if p.link.outranked(p.link.term) {
			return p.belowPeersTerm(m)
		}
		if p.link.term != p.roster.Highest() {
			return fmt.Errorf("%T from outside the highest term", m)
		}
		return p.inTerm(now, m)
	}
	return nil
}

// belowPeersTerm handles what a server says in a term that a peer has outranked. The next term says it all again, but for
// roster records, which a session is sent once. They are signed, so they hold in any term.
func (p *Phone) belowPeersTerm(m wire.Message) error {
	if records, ok := m.(*wire.Roster); ok {
		return p.mergeRoster(records.Pieces)
	}
	return nil
}

// inTerm handles what only the server of the highest term may say.
func (p *Phone) inTerm(now clock.Now, m wire.Message) error {
	switch m := m.(type) {
	case *wire.Roster:
		err := p.mergeRoster(m.Pieces)
		p.send(&wire.Ack{Roster: p.roster.Vector()})
		return err
	case *wire.Runs:
		return p.onRuns(m)
	case *wire.Convert:
		return p.onConvert(m)
	case *wire.Placed:
		return p.takeLots(m.Lots)
	case *wire.Taken:
		return p.onTaken(m)
	case *wire.KeepRemnants:
		return p.onKeepRemnants(m)
	case *wire.Safe:
		p.onSafe(m)
		p.followWidespread(now, m.Widespread)
	case *wire.SetAside:
		p.onSetAside(m)
	case *wire.Directory:
		p.onDirectory(m)
	case *wire.Plan:
		p.onPlan(m)
	case *wire.Shares:
		return p.onShares(m)
	case *wire.Seals:
		p.onSeals(m)
	case *wire.AskSample:
		p.onAskSample(m)
	case *wire.SetClock:
		p.onSetClock(now, m)
	case *wire.Anchored:
		p.onAnchored(m)
	case *wire.ForReview:
		return p.onForReview(m)
	case *wire.Piled:
		return p.onPiled(m)
	case *wire.SiteStanding:
		return p.onSiteStanding(m)
	case *wire.Synced:
		p.onSynced(now, m)
	case *wire.Chart:
		return p.onChart(m, nil)
	case *wire.Charts:
		return p.onCharts(m)
	case *wire.List:
		p.onList(m)
	case *wire.News:
		p.onNews(m)
	case *wire.Stamped:
		p.link.asking.stamped = m
	default:
		return fmt.Errorf("an unexpected %T", m)
	}
	return nil
}
