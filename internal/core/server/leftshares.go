package server

import (
	"slices"
	"time"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/unlock"
)

const (
	// leaveSharesEvery gives a connected phone time to dial again for its own keys.
	leaveSharesEvery = 10 * time.Second
	// phonesInRecord is how many addresses or parcels one record of the roster has.
	phonesInRecord = 32
)

// leaving is what the roster has yet to be told, so that phones which miss a change of kit still count in a rescue.
type leaving struct {
	addresses []unlock.Address
	dealer    *unlock.Dealer // whose shares were last left
	dueAt     time.Duration
}

// rescueAddressOf is the address that a phone came with, unless the roster has it.
func (s *Server) rescueAddressOf(c *session) []unlock.Address {
	proof := s.members.gate.Proof(c)
	if a := proof.RescueAddress; a != nil && a.Phone == proof.Phone && s.cfg.Dealer != nil && s.roster.RescueAddress(a.Phone).Phone == 0 {
		return []unlock.Address{*a}
	}
	return nil
}

// leaveShares puts the kit's shares on the roster, for each phone that is away without them.
func (s *Server) leaveShares() {
	l, dealer := &s.leaving, s.dealer()
	for some := range slices.Chunk(l.addresses, phonesInRecord) {
		_ = s.announce(roster.Change{RescueAddresses: some}) // the term is open, so it cannot fail
	}
	l.addresses = nil
	if len(dealer.Earlier) == 0 || dealer == l.dealer && s.now.Mono < l.dueAt {
		return
	}
	if l.dealer, l.dueAt = dealer, s.now.Mono+leaveSharesEvery; s.dealing().Over {
		return
	}
	left := dealer.NoneLeft()
	for left.Parcels = range slices.Chunk(s.parcelsDue(dealer, left.Sender), phonesInRecord) {
		_ = s.announce(roster.Change{LeftShares: new(left)})
	}
}

func (s *Server) parcelsDue(dealer *unlock.Dealer, sender [32]byte) (parcels []unlock.Parcel) {
	served := map[event.PhoneID]bool{}
	for _, left := range s.roster.LeftShares() {
		for _, parcel := range left.Parcels {
			served[parcel.Phone] = served[parcel.Phone] || left.Sender == sender
		}
	}
	for _, m := range s.roster.Members() {
		h, address := s.clients.Line(m.Line), s.roster.RescueAddress(m.Line)
		away := h == nil || h.Session == nil && !s.hasKeys(h)
		if away && !m.Revoked && !served[m.Phone] && address.Phone != 0 {
			parcels = append(parcels, dealer.ParcelFor(address, m.Key))
		}
	}
	return parcels
}
