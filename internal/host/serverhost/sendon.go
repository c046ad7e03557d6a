package serverhost

import (
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

const (
	// sendOnAfter is how long a spare leaves a phone's request unanswered. One that knows the leader has reached it by
	// then, and has spent no airtime here.
	sendOnAfter = 2 * time.Second
	// sendOnWithin bounds the handshake by which a phone is sent on.
	sendOnWithin = 8 * time.Second
	// strandedFor is longer than a phone rests between two tries at one address.
	strandedFor = 10 * time.Second
)

// callers is the phones that a spare has lately sent on. One that comes back cannot reach the leader.
type callers struct {
	mu   sync.Mutex
	last map[event.PhoneID]call
}

type call struct {
	at    time.Time
	again bool
}

func (c *callers) note(id event.PhoneID, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.forgetOld(now)
	if c.last == nil {
		c.last = map[event.PhoneID]call{}
	}
	_, again := c.last[id]
	c.last[id] = call{at: now, again: again}
}

// stranded counts the phones that have come back.
func (c *callers) stranded(now time.Time) (n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.forgetOld(now)
	for _, call := range c.last {
		if call.again {
			n++
		}
	}
	return n
}

func (c *callers) forgetOld(now time.Time) {
	maps.DeleteFunc(c.last, func(_ event.PhoneID, call call) bool { return now.Sub(call.at) > strandedFor })
}

// leaderFor is the address to give a phone that has been waiting at this spare since some time. There is none
// unless the leader has answered since, for otherwise the spare may be about to take the phone itself.
func (h *Host) leaderFor(r role, since time.Time) (url string) {
	if r.callers == nil || time.Since(since) < sendOnAfter {
		return ""
	}
	for _, s := range h.peers.Since(time.Now().Add(-fresh)) {
		if s.Leading && (s.Address == r.following || r.standby != nil) {
			return s.URL
		}
	}
	return ""
}

// sendOn proves this server to a phone, and tells it where the leader is.
func (h *Host) sendOn(conn transport.Link, r role, leader string) error {
	defer conn.Close()
	defer time.AfterFunc(sendOnWithin, func() { conn.Close() }).Stop()
	hello, err := expect[*wire.Hello](conn)
	if err != nil {
		return err
	}
	if hello.Version != wire.Version {
		return conn.Write(wire.Encode(&wire.Refusal{Reason: "this server is a spare, and speaks another protocol; the leader is at " + leader}))
	}
	challenge := &wire.Challenge{Cert: h.Identity().Cert}
	_, _ = rand.Read(challenge.Nonce[:]) // never fails
	transcript := wire.Transcript(hello, challenge, conn.Binding())
	challenge.Signature = h.Identity().Secret.Sign(trust.ForServerProof, transcript)
	if err := conn.Write(wire.Encode(challenge)); err != nil {
		return err
	}
	proof, err := expect[*wire.Proof](conn)
	if err != nil {
		return err
	}
	if err := h.learnRoster(conn, r, proof); err != nil {
		return err
	}
	if r.believes(proof, transcript) {
		r.callers.note(proof.Phone, time.Now())
	}
	if h.leaderFor(r, time.Time{}) == "" {
		return errors.New("the leader has gone, or the phone knows it to be revoked")
	}
	if err := conn.Write(wire.Encode(&wire.Elsewhere{URL: leader})); err != nil {
		return err
	}
	if _, err := conn.Read(); err == nil { // the phone hangs up; closing first could lose the answer
		return errors.New("the phone went on talking")
	}
	return nil
}

func expect[M wire.Message](conn transport.Link) (want M, err error) {
	data, err := conn.Read()
	if err != nil {
		return want, err
	}
	m, err := wire.Decode(data)
	if err != nil {
		return want, err
	}
	want, ok := m.(M)
	if !ok {
		return want, fmt.Errorf("%T out of turn", m)
	}
	return want, nil
}
