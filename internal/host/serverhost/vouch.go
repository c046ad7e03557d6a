package serverhost

import (
	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/trust"
)

// learnRoster takes what a caller's roster has beyond that of a spare or a standby. The server that a spare copies may have
// been revoked, and the caller enrolled, without that server's knowing.
func (h *Host) learnRoster(conn transport.Link, r role, proof *wire.Proof) error {
	var known roster.Vector
	r.withRoster(func(own *roster.Roster) { known = own.Vector() })
	if len(proof.Roster.Minus(known)) == 0 {
		return nil
	}
	if err := conn.Write(wire.Encode(&wire.AskRoster{Have: known.Intersect(proof.Roster).FromStart()})); err != nil {
		return err
	}
	news, err := expect[*wire.Roster](conn)
	if err != nil {
		return err
	}
	if r.standby != nil {
		r.withRoster(func(own *roster.Roster) { err = own.Merge(news.Pieces) })
	} else {
		r.mirror.Do(func(p *phone.Phone, _ clock.Now) { err = p.LearnRoster(news.Pieces) })
	}
	r.withRoster(h.heed)
	return err
}

// withRoster calls f with a spare's roster, or with what callers have shown a standby.
func (r role) withRoster(f func(*roster.Roster)) {
	if r.standby == nil {
		r.mirror.Do(func(p *phone.Phone, _ clock.Now) { f(p.Roster()) })
		return
	}
	r.standby.mu.Lock()
	defer r.standby.mu.Unlock()
	f(r.standby.shown)
}

// believes reports whether a caller is one of the site's phones.
func (r role) believes(proof *wire.Proof, transcript []byte) bool {
	var member roster.Member
	var enrolled bool
	r.withRoster(func(known *roster.Roster) { member, enrolled = known.Member(proof.Phone) })
	return enrolled && !member.Revoked && member.Key.Signed(trust.ForClientProof, proof.Message(transcript), proof.Signature)
}
