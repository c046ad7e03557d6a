package server

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/reading/report"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
)

// kitWordPrefix begins the keys under which each line's last wire.KitWord is stored. An agreement must outlast its phone's
// connection, and the restart with which this server takes up the new kit.
const kitWordPrefix = "sq"

// ErrRebuilding is the answer to a revocation of a server, or a change of kit, that comes too early.
var ErrRebuilding = errors.New("wait for the rebuild or the roll call to end, so that all that has been validly stamped is known; " +
	"opening the app on more phones ends that sooner")

// A KitPoll is how far a new kit is agreed to. Its lists are of phones' names.
type KitPoll struct {
	Code   string   `json:"code"`
	Needed int      `json:"needed"`
	Agreed []string `json:"agreed"`
	// Eligible is the other phones whose agreement would count.
	Eligible []string `json:"eligible"`
	// TooNew is the phones that have agreed, and were enrolled too lately to count.
	TooNew []string `json:"too_new"`

	agreements []roster.Agreement
}

// Shortfall is nil once enough phones have agreed.
func (p KitPoll) Shortfall() error {
	if len(p.Agreed) >= p.Needed {
		return nil
	}
	return fmt.Errorf("%d phones must agree to the new kit %s, and %d have", p.Needed, p.Code, len(p.Agreed))
}

func kitWordKey(line event.PhoneID) string { return fmt.Sprintf("%s%08x", kitWordPrefix, uint32(line)) }

func (s *Server) onKitWord(c *session, m *wire.KitWord) {
	if member := c.Client.Member; c.Client.Mirror == nil && !member.Revoked {
		s.store.Put(kitWordKey(member.Line), pack.Record(m))
	}
}

// kitWordOf is empty for a line that has said nothing. A word that is lost comes again at the phone's next connection.
func (s *Server) kitWordOf(line event.PhoneID) (word wire.KitWord) {
	_ = pack.Load(s.store, kitWordKey(line), &word)
	return word
}

// PollKit counts the phones that have agreed to the kit with a code.
func (s *Server) PollKit(code trust.KitCode) KitPoll {
	senior := s.roster.SeniorAt(s.clock.Present())
	needed := roster.AgreementsNeeded(s.roster.CountPhones(senior))
	poll := KitPoll{Code: code.String(), Needed: needed, Agreed: []string{}, Eligible: []string{}, TooNew: []string{}}
	for _, m := range s.roster.Members() {
		if m.Revoked || m.Line != m.Phone {
			continue
		}
		var given []roster.Agreement
		if word := s.kitWordOf(m.Line); word.Code == code && word.Agreement != nil && word.Agreement.Phone == m.Phone {
			given = append(given, *word.Agreement)
		}
		switch {
		case len(s.roster.Counted(given, code, senior)) > 0:
			poll.Agreed = append(poll.Agreed, m.Label)
			poll.agreements = append(poll.agreements, given...)
		case senior(m):
			poll.Eligible = append(poll.Eligible, m.Label)
		case len(given) > 0:
			poll.TooNew = append(poll.TooNew, m.Label)
		}
	}
	return poll
}

// ChangeKit puts in force the kit that made this server, whose root secret is given. That revokes every server of the
// earlier kits. What is known to have been stamped by now stays valid.
func (s *Server) ChangeKit(root trust.Secret) error {
	s.Commit()
	kit := s.cfg.Identity.Cert.Lineage
	poll := s.PollKit(trust.CodeOfKit(root.Key()))
	switch {
	case root.Key() != kit.Kit(s.cfg.Identity.Site):
		return errors.New("this server was not made with that kit")
	case s.roster.Kit() == kit:
		return nil // a second record would make valid whatever a thief has got onto the roster since
	case s.terms.Open() == 0:
		return ErrNotStamping
	case s.rebuilding():
		return ErrRebuilding
	case poll.Shortfall() != nil:
		return poll.Shortfall()
	}
	if err := s.cancelEverySlip(); err != nil { // a thief may have signed in with the old kit, and printed some
		return err
	}
	s.announceLostEnds() // the change may make them void
	s.listRelics(func(signer trust.Key) bool { return signer != s.Key() })
	held := s.heldSoFar()
	change := &roster.KitChange{Lineage: kit, Agreements: poll.agreements, HandoverKey: [32]byte(s.cfg.HandoverKeys[0].PublicKey().Bytes())}
	for _, other := range s.roster.Servers() {
		if other.Key != s.Key() && !s.roster.MadeWithKit(other.Key, kit) {
			change.Servers = append(change.Servers, other.Key)
		}
	}
	change.Positions = s.borneOut(change.Servers...)
	s.makeRoom(len(held.Append(nil)) + len(pack.Encode(change)))
	change.Roster = s.roster.Vector()
	change.Sign(root)
	if err := s.announce(roster.Change{KitChange: change, Stamped: held, Bounded: true}); err != nil {
		return err
	}
	s.noteLateDeal()
	s.publishNoteKey()
	return nil
}

func (s *Server) cancelEverySlip() error {
	slips, err := s.Slips()
	for _, slip := range slips {
		_, errCancel := s.cancelSlips(slip.Name)
		err = cmp.Or(err, errCancel)
	}
	return err
}

// KitStatus is nil for a server of the site's first kit.
func (s *Server) KitStatus() *report.KitStatus {
	kit := s.cfg.Identity.Cert.Lineage
	if kit == "" {
		return nil
	}
	code := trust.CodeOfKit(kit.Kit(s.cfg.Identity.Site))
	status := &report.KitStatus{Code: code.String(), Changes: kit.Changes(), InForce: s.roster.Kit() == kit, Lagging: []string{}}
	status.Ended = s.roster.CheckNextKit(kit) != nil
	kits := kit.Kits(s.cfg.Identity.Site)
	status.Twice = slices.Contains(kits[:len(kits)-1], kits[len(kits)-1])
	for _, m := range s.roster.Members() {
		if clients.Expected(m) && s.kitWordOf(m.Line).Follows != code {
			status.Lagging = append(status.Lagging, m.Label)
		}
		if s.dealtUnawares(m) {
			status.Leaked = append(status.Leaked, m.Label)
		}
	}
	return status
}
