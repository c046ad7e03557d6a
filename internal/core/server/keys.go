package server

import (
	"fmt"
	"time"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/unlock"
)

const (
	// lateDealKey stores when the kit was changed, or keys were last given to a phone that had enrolled without them.
	lateDealKey = "supgrade"
	// dealtPrefix begins the keys that store, for each phone, how many changes led to the kit whose keys it has.
	dealtPrefix = lateDealKey + "-"
	// noteDealEvery is how far the roster's copy of that time may lag, so that each phone does not add a record.
	noteDealEvery = 15 * time.Minute
)

// dealer makes the keys of the kit in force, which alone are given out or encrypted with. A server's own kit is a later one
// while its change is unfinished, and while the roster lacks that change and so any revocation before it.
// It is nil on a server that deals no keys.
func (s *Server) dealer() *unlock.Dealer { return s.cfg.Dealer.Back(s.kitsAhead()) }

// kitsAhead is how many changes lead from the kit in force to this server's own.
func (s *Server) kitsAhead() int {
	return max(0, s.cfg.Identity.Cert.Lineage.Changes()-s.roster.Kit().Changes())
}

// dealKeys gives a phone that is about to be welcomed its keys, unless it has them.
func (s *Server) dealKeys(c *session) {
	if s.cfg.Dealer == nil || c.Client.Mirror != nil || s.cfg.Rehearsal != nil {
		return
	}
	c.Dealer = s.dealer()
	if kit := s.roster.Kit().Changes(); kit > 0 && s.kitDealtTo(c.Client.Member.Phone) != kit {
		s.store.Put(dealtKey(c.Client.Member.Phone), pack.Record(kit))
	}
	if keys := c.Dealer.KeysOf(c.Client.Member.Phone); keys.Fingerprint() != s.members.gate.Proof(c).Keys {
		if s.members.gate.Proof(c).Join == nil && c.Dealer == s.cfg.Dealer && !s.lacksOnlyGroups(c, c.Dealer) {
			s.noteLateDeal()
		}
		s.noteGroupsDealt(c)
		s.send(c, &wire.Keys{Keys: *keys, Groups: keys.Groups})
	}
}

func (s *Server) loadKeys() {
	_ = pack.Load(s.store, lateDealKey, &s.lateDeal)         // the roster has it too
	_ = pack.Load(s.store, rivalKeysKey, &s.rivalKeys.known) // and the phones have these
	s.chooseLogKey()
}

func (s *Server) chooseLogKey() {
	if s.cfg.Dealer != nil && len(s.cfg.Dealer.Earlier) > 0 {
		s.accessLog.EncryptWith(s.dealer().LogKey())
	}
}

func (s *Server) noteLateDeal() {
	s.lateDeal = s.clock.Present()
	s.store.Put(lateDealKey, pack.Record(s.lateDeal))
}

// tendKeys has each phone dial again once another kit is in force, for that kit's keys, and keeps the roster's Dealing true.
func (s *Server) tendKeys() {
	if s.cfg.Dealer == nil || s.cfg.Rehearsal != nil || s.Revoked() {
		return
	}
	for _, h := range s.clients.All {
		if c := h.Session; c != nil && c.Dealer != nil && c.Dealer != s.dealer() {
			s.drop(c)
		}
	}
	s.barRevoked()
	known, now := s.roster.Dealing(), s.dealing()
	if now.Time != 0 && (now.Kit != known.Kit || now.Over != known.Over || now.Time-known.Time > noteDealEvery.Milliseconds()) {
		_ = s.announce(roster.Change{Dealing: new(now)}) // it fails only if no term is open, and is tried again
	}
}

// dealing is how far the phones have come in getting the keys of the kit in force. They are waited for until each has
// reported here, or none more has been given its keys for a day.
func (s *Server) dealing() roster.Dealing {
	known, kit := s.roster.Dealing(), s.roster.Kit().Changes()
	if known.Kit == kit && known.Over {
		return known
	}
	now := roster.Dealing{Kit: kit, Time: max(known.Time, s.lateDeal), First: kit == 0 || known.First && !known.Over}
	if now.Over = now.Time == 0 || now.Time <= s.upkeep.accounts.AbsentBefore(); !now.Over {
		keyed, of := s.clients.Answered(s.hasKeys)
		now.Over = keyed == of
	}
	return now
}

// hasKeys reports whether a phone has those of the kit in force. It stores them before it reports under this server's fence.
func (s *Server) hasKeys(h *client) bool { return h.Dealer != nil && h.Dealer == s.dealer() }

// DiskLock is the tightest lock that a restart on any shift could open: as many phones as make a write safe must hold its
// secret, and no others be waited for.
func (s *Server) DiskLock() unlock.Lock {
	holders, current := 0, 0
	for _, h := range s.clients.All {
		if h.Keeps() && h.Dealer != nil {
			holders++
			if h.Dealer == s.cfg.Dealer {
				current++
			}
		}
	}
	switch dealing := s.dealing(); {
	case holders < event.SafeCopies || dealing.First && !dealing.Over:
		return unlock.Open
	case current < event.SafeCopies || !dealing.Over:
		return unlock.EveryKit
	}
	return unlock.OwnKit
}

func dealtKey(phone event.PhoneID) string { return fmt.Sprintf("%s%08x", dealtPrefix, uint32(phone)) }

func (s *Server) kitDealtTo(phone event.PhoneID) (changes int) {
	_ = pack.Load(s.store, dealtKey(phone), &changes) // with no record, it has had only the first kit's from here
	return changes
}

// dealtUnawares reports whether a phone was given the present kit's keys although a server from before that kit had revoked it.
// That happens if only an absent shift knew of the revocation.
func (s *Server) dealtUnawares(m roster.Member) bool {
	by, _ := s.roster.ServerOf(m.RevokedIn)
	kit := s.roster.Kit()
	return m.Revoked && !m.Retired && kit != "" && !s.roster.MadeWithKit(by, kit) && s.kitDealtTo(m.Phone) == kit.Changes()
}
