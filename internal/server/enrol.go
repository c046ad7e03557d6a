package server

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"lifeboat/internal/event"
	"lifeboat/internal/pack"
	"lifeboat/internal/roster"
	"lifeboat/internal/wire"
)

const (
	invitePrefix = "si"
	maxNameBytes = 64
	// An enrolment is done when two other phones hold it, or one has and a second has had this long.
	secondWitnessWait = 2 * time.Second
	enrolTimeout      = 15 * time.Second
)

var errNoWitness = errors.New("no enrolled phone is awake to hold this enrolment, and a replacement server would not know of it; " +
	"open the app on one and join again with the same link, or invite with --override")

type invite struct {
	_          struct{} `cbor:",toarray"`
	Name, Ward string
	Override   bool
	UsedBy     event.PhoneID
}

// inviteKey hides the token, so that a copy of the server's folder holds no usable invitation.
func inviteKey(token wire.Token) string {
	sum := sha256.Sum256(append([]byte{'I'}, token[:]...))
	return invitePrefix + string(sum[:16])
}

// Invite makes a one-use invitation. With override, the enrolment does not wait for other phones to hold it.
func (s *Server) Invite(name, ward string, override bool) (inv wire.Invitation, err error) {
	switch {
	case strings.TrimSpace(name) == "":
		return inv, errors.New("a phone needs a name")
	case len(name) > maxNameBytes || len(ward) > maxNameBytes:
		return inv, fmt.Errorf("a name or a ward is at most %d bytes", maxNameBytes)
	case !utf8.ValidString(name+ward) || strings.ContainsFunc(name+ward, unicode.IsControl):
		return inv, errors.New("a name or a ward must be plain text on one line")
	case len(s.cfg.Addresses) == 0:
		return inv, errors.New("the server has no address to give to phones")
	}
	if err := s.checkNameFree(name); err != nil {
		return inv, err
	}
	inv = wire.Invitation{URL: s.cfg.Addresses[0], Site: s.cfg.Identity.Site}
	if _, err := io.ReadFull(s.cfg.Random, inv.Token[:]); err != nil {
		return inv, err
	}
	s.store.Put(inviteKey(inv.Token), pack.Record(invite{Name: name, Ward: ward, Override: override}))
	return inv, nil
}

func (s *Server) checkNameFree(name string) error {
	if slices.ContainsFunc(s.roster.Members(), func(m roster.Member) bool { return m.Label == name && expected(m) }) {
		return fmt.Errorf("a phone named %q is already enrolled; choose another name, or write that phone off first", name)
	}
	return nil
}

// enrol returns nil once the joining phone is on the roster and other phones know it.
func (s *Server) enrol(c *session) error {
	waited := s.now.Mono - c.challenged
	if s.term == 0 {
		return notYet(waited, ErrNotStamping)
	}
	join := c.proof.Join
	member, enrolled := s.roster.Member(c.proof.Phone)
	if !enrolled {
		if err := s.addMember(join, waited); err != nil {
			return err
		}
		member, _ = s.roster.Member(c.proof.Phone)
	}
	if member.Key != join.Key {
		return errors.New("this phone's number is taken; join again from an empty folder")
	}
	witnesses, offered := 0, 0
	for other := range s.phonesOnline {
		if other.rosterHeld.Has(member.Record) {
			witnesses++
		} else if offered++; offered <= 2*event.SafeCopies {
			s.shareRoster(other)
		}
	}
	if member.Early || witnesses >= event.SafeCopies-1 || witnesses > 0 && (offered == 0 || waited > secondWitnessWait) {
		return nil
	}
	return notYet(waited, errNoWitness)
}

func notYet(waited time.Duration, otherwise error) error {
	if waited < enrolTimeout {
		return errNotYet
	}
	return otherwise
}

func (s *Server) addMember(join *wire.Join, waited time.Duration) error {
	var inv invite
	if pack.Load(s.store, inviteKey(join.Token), &inv) != nil {
		return errors.New("this server did not make that invitation; ask for a new one")
	}
	id := roster.IDOf(join.Key)
	if inv.UsedBy != 0 && inv.UsedBy != id {
		return errors.New("that invitation has already been used; ask for a new one")
	}
	if err := s.checkNameFree(inv.Name); err != nil {
		return err
	}
	early := inv.Override || len(s.extent) == 0 || s.expectedLines() < event.SafeCopies
	if !early && s.online() == 0 {
		return notYet(waited, errNoWitness)
	}
	if !s.termHasRoom(0) {
		s.openTerm()
	}
	inv.UsedBy = id
	s.store.Put(inviteKey(join.Token), pack.Record(inv))
	return s.record(roster.Change{Enrol: &roster.Enrolment{Key: join.Key, Name: inv.Name, Ward: inv.Ward, Early: early}})
}
