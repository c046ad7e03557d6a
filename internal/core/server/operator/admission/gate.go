// Package admission decides who may connect to a server, and as which line of the roster.
//
// A Gate runs each connection's handshake. Slips are the invitations that a server has made. Witnesses say when an
// enrolment, or any other record of the roster, is safe on the phones. A Founding is the exception that lets a site's first
// phones join with no witness. Clones spot a second device with a phone's key.
//
// The invariants:
//  1. A client's roster is merged before the client is judged. It may hold the revocation of this server, or the client's own enrolment.
//  2. A client is admitted only on a signature, by a key on the roster or certified by the site's kit, over a transcript
//     that has this server's fresh nonce.
//  3. A phone's enrolment is done only when three earlier phones hold it. Any replacement server that hears all the phones
//     it knows of then learns of this one too, which is what lets it say "whole".
//  4. An invitation is used once. It dies when a phone joins under its name or is revoked, whichever server saw to that.
//  5. Two devices never share a line. Otherwise one would answer the roll call for both, and the other's writes be hidden.
//
// # Limits
//
// These bound promise 7 in docs/internals/promises.md.
//
//   - Anyone who connects learns the server's public key and term.
//   - A blank server or an old disk learns of a revocation only from a phone. What a revoked phone or token writes before then
//     stays in the history, flagged for review. Until one phone reaches it, the server gives an older token no record and takes
//     no act from it. That phone may lack the revocation too.
//   - Phones unlock and trust a stolen server until they hear of its revocation. With a phone in reach, a thief can end the
//     tokens and slips that it knew of, and shut each phone out once. Its other unseen acts wait for an operator.
package admission

import (
	"errors"
	"fmt"
	"io"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/sitetime"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

const (
	// A phone that is asked for its roster has this long before the next one is asked too. That doubles with each
	// other that has yet to answer, or large answers would share the channel until none could finish.
	rosterPatience = 250 * time.Millisecond
	mostDoublings  = 2
	// rosterBatch is about how many records are asked for at once. A long mission has thousands, in megabytes.
	rosterBatch   = 256
	maxBootsShown = 64
)

var (
	// ErrNotYet means that a client can be neither admitted nor refused just now. It stays in the lobby.
	ErrNotYet = errors.New("not yet")
	// ErrHangUp means that a connection is to end with no word to its client.
	ErrHangUp = errors.New("the connection is of no use")
)

// A Refusal is an error that the client is told.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// A Gate is the connections that have yet to be admitted, and what each client proved of itself.
type Gate struct {
	identity trust.Server
	random   io.Reader
	clock    *sitetime.Clock
	roster   *roster.Roster

	handshakes clients.Notes[*clients.Session, handshake]
	latest     clients.Notes[*clients.Client, clients.Conn] // the last connection on which each was admitted
	lobby      clients.Queue                                // they have sent a proof, and are not admitted yet
	asking     bool                                         // one of them has lately been asked for its roster
}

type handshake struct {
	binding    []byte // the TLS exporter
	transcript []byte // set once it has been challenged
	challenged time.Duration
	trip       time.Duration // from the challenge to the proof
	proof      *wire.Proof
	asked      time.Duration // when its roster was asked for, or zero
	gaveRoster bool          // since then
	lacked     int           // how many of its records the server lacked then
	ownsKey    bool          // it is joining, and has signed with the key that it wants enrolled
}

// NewGate makes a gate for a server.
func NewGate(identity trust.Server, random io.Reader, clock *sitetime.Clock, r *roster.Roster) *Gate {
	return &Gate{identity: identity, random: random, clock: clock, roster: r}
}

func (g *Gate) now() time.Duration { return g.clock.Now.Mono }

// Accept notes a new connection's TLS exporter.
func (g *Gate) Accept(c *clients.Session, binding []byte) { g.handshakes.Of(c).binding = binding }

// Challenge answers a Hello. The term is the last that the server opened.
func (g *Gate) Challenge(c *clients.Session, hello *wire.Hello, term event.Term) (*wire.Challenge, error) {
	h := g.handshakes.Of(c)
	if h.transcript != nil {
		return nil, ErrHangUp
	}
	if hello.Version != wire.Version {
		return nil, Refusal(fmt.Sprintf("this server speaks protocol %d, and the phone speaks %d; update the older", wire.Version, hello.Version))
	}
	challenge := &wire.Challenge{Cert: g.identity.Cert, Term: term}
	if _, err := io.ReadFull(g.random, challenge.Nonce[:]); err != nil {
		return nil, err
	}
	h.transcript = wire.Transcript(hello, challenge, h.binding)
	h.challenged = g.now()
	challenge.Signature = g.identity.Secret.Sign(trust.ForServerProof, h.transcript)
	return challenge, nil
}

// TakeProof puts a client that has answered its challenge in the lobby.
func (g *Gate) TakeProof(c *clients.Session, proof *wire.Proof) error {
	h := g.handshakes.Of(c)
	if h.transcript == nil || h.proof != nil || len(proof.Boots) == 0 || len(proof.Boots) > maxBootsShown ||
		len(proof.Earlier) > wire.MaxEarlierBoots {
		return ErrHangUp
	}
	h.proof = proof
	h.trip = g.now() - h.challenged
	g.lobby.Add(c)
	return nil
}

// TakeRoster notes that a client has sent its roster, which the server must then merge. It may do so once each time that it is asked.
func (g *Gate) TakeRoster(c *clients.Session) error {
	h := g.handshakes.Of(c)
	if h.asked == 0 || h.gaveRoster {
		return ErrHangUp
	}
	h.gaveRoster = true
	return nil
}

// Proof is what a client in the lobby, or an admitted one, said of itself.
func (g *Gate) Proof(c *clients.Session) *wire.Proof { return g.handshakes.Of(c).proof }

// Trip is how long a client took to answer its challenge.
func (g *Gate) Trip(c *clients.Session) time.Duration { return g.handshakes.Of(c).trip }

// Waited is how long ago a client was challenged.
func (g *Gate) Waited(c *clients.Session) time.Duration {
	return g.now() - g.handshakes.Of(c).challenged
}

// Serve visits the lobby in order of arrival, and keeps those that are not done with.
func (g *Gate) Serve(done func(*clients.Session) bool) {
	var lastAsked time.Duration
	unanswered := 0
	for _, c := range g.lobby {
		if h := g.handshakes.Of(c); !c.Closed && h.asked != 0 && !h.gaveRoster {
			lastAsked, unanswered = max(lastAsked, h.asked), unanswered+1
		}
	}
	g.asking = unanswered > 0 && g.now()-lastAsked < rosterPatience<<min(unanswered-1, mostDoublings)
	g.lobby.Serve(done)
}

// CheckRoster returns no error once the server's roster has all that a client's has. Until then it may return a request
// to send. Most phones have the same roster, so one is asked at a time.
func (g *Gate) CheckRoster(c *clients.Session) (*wire.AskRoster, error) {
	h := g.handshakes.Of(c)
	known := g.roster.Vector()
	lacked := h.proof.Roster.Minus(known)
	switch {
	case len(lacked) == 0:
		return nil, nil
	case h.gaveRoster && lacked.Len() >= h.lacked: // its answer was of no use
		return nil, ErrHangUp
	case h.asked != 0 && !h.gaveRoster || g.asking:
		return nil, ErrNotYet
	}
	h.asked, h.gaveRoster, h.lacked = max(g.now(), 1), false, lacked.Len()
	g.asking = true
	unwanted := known.Intersect(h.proof.Roster).Union(afterFirstBatch(lacked))
	return &wire.AskRoster{Have: unwanted.FromStart()}, ErrNotYet
}

// afterFirstBatch is the records that are left for later requests. A batch is of whole terms.
func afterFirstBatch(lacked roster.Vector) roster.Vector {
	for records := 0; len(lacked) > 0 && records < rosterBatch; lacked = lacked[1:] {
		records += lacked[0].Len()
	}
	return lacked
}

func (h *handshake) signedBy(key trust.Key) bool {
	return key.Signed(trust.ForClientProof, h.proof.Message(h.transcript), h.proof.Signature)
}

// CheckMirror judges a client that says that it is another server.
func (g *Gate) CheckMirror(c *clients.Session) error {
	h := g.handshakes.Of(c)
	cert := h.proof.Mirror
	if !cert.From(g.identity.Site) || g.roster.Shuns(*cert) || !h.signedBy(cert.Key) {
		return errors.New("that is not a server of this site")
	}
	return nil
}

// CheckJoiner makes sure that a joining phone has the key that it wants enrolled. The signature is checked only once,
// however long the phone waits for witnesses.
func (g *Gate) CheckJoiner(c *clients.Session) error {
	h := g.handshakes.Of(c)
	key := h.proof.Join.Key
	h.ownsKey = h.ownsKey || roster.IDOf(key) == h.proof.Phone && h.signedBy(key)
	if !h.ownsKey {
		return errors.New("the phone's signature is wrong")
	}
	return nil
}

// Member is the line of the roster that a phone has proved itself to be.
func (g *Gate) Member(c *clients.Session) (roster.Member, error) {
	h := g.handshakes.Of(c)
	member, ok := g.roster.Member(g.roster.LineOf(h.proof.Phone, h.proof.Boots))
	if !ok {
		member, ok = g.roster.Disowned(h.proof.Phone)
	}
	if !ok || !h.signedBy(member.Key) {
		return roster.Member{}, errors.New("this phone is not enrolled at this site")
	}
	return member, nil
}

// IsOurs reports whether a client in the lobby has proved itself to be a phone or a server of the site that is not revoked.
func (g *Gate) IsOurs(c *clients.Session) bool {
	if g.Proof(c).Mirror != nil {
		return g.CheckMirror(c) == nil
	}
	member, err := g.Member(c)
	return err == nil && !member.Revoked
}

// GivenUp reports whether a client has been admitted on a later connection than this one.
func (g *Gate) GivenUp(c *clients.Session, client *clients.Client) bool {
	return c.Conn < *g.latest.Of(client)
}

// Seat joins a session to its client, which must have no other.
func (g *Gate) Seat(c *clients.Session, client *clients.Client) {
	*g.latest.Of(client) = c.Conn
	held := g.Proof(c).Roster
	c.Client = client
	c.RosterSent = held
	c.RosterHeld = held
	client.Session = c
	client.RosterHeld = held
	client.NoteContact(g.clock.Present(), g.clock.Now)
}
