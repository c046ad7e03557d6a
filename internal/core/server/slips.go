package server

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

const (
	invitePrefix     = "si"
	generationPrefix = "sg"
	maxNameBytes     = 64
)

// An invite is the stored form of an invitation.
type invite struct {
	_          struct{} `cbor:",toarray"`
	Name, Ward string
	Override   bool
	UsedBy     event.PhoneID
}

// A slip is an invitation that this server made.
type slip struct {
	invite
	id roster.SlipID
	// generation is that of its name when it was made. The slip dies when a phone joins under the name or is revoked,
	// whichever server saw to that.
	generation int
}

// A Slip is an invitation that can still be used.
type Slip struct {
	Name     string `json:"name"`
	Ward     string `json:"ward"`
	Override bool   `json:"override"`
}

// slipID hides the token, so that a copy of the server's folder holds no usable invitation.
func slipID(token wire.Token) roster.SlipID {
	sum := sha256.Sum256(append([]byte{'I'}, token[:]...))
	return roster.SlipID(sum[:len(roster.SlipID{})])
}

// loadSlips reads the slips once. One that is damaged is no slip.
func (s *Server) loadSlips() error {
	if s.slips != nil {
		return nil
	}
	slips := map[roster.SlipID]*slip{}
	for key := range s.store.List() {
		id, isSlip := strings.CutPrefix(key, invitePrefix)
		if !isSlip || len(id) != len(roster.SlipID{}) {
			continue
		}
		found := &slip{id: roster.SlipID([]byte(id))}
		err := pack.Load(s.store, key, &found.invite)
		errGeneration := pack.Load(s.store, generationPrefix+id, &found.generation) // none is stored for a new name
		if failed := errors.Join(err, errGeneration); errors.Is(failed, store.ErrUnreadable) {
			return failed
		}
		if err == nil {
			slips[found.id] = found
		}
	}
	s.slips = slips
	return nil
}

func (s *Server) saveSlip(made *slip) {
	s.slips[made.id] = made
	s.store.Put(invitePrefix+string(made.id[:]), pack.Record(made.invite))
	if made.generation > 0 {
		s.store.Put(generationPrefix+string(made.id[:]), pack.Record(made.generation))
	}
}

// generation counts the enrolments and revocations under a name.
func (s *Server) generation(name string) (n int) {
	for _, m := range s.roster.Members() {
		if m.Name == name {
			n++
		}
		if m.Name == name && m.Revoked {
			n++
		}
	}
	return n
}

func (s *Server) usable(made *slip) bool {
	return made.UsedBy == 0 && !s.roster.Cancelled(made.id) && s.generation(made.Name) <= made.generation
}

// Invite makes a one-use invitation, and cancels any earlier one in the name.
// With override, the enrolment does not wait for other phones to hold it.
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
	if _, err := s.cancelSlips(name); err != nil {
		return inv, err
	}
	inv = wire.Invitation{URL: s.cfg.Addresses[0], Site: s.cfg.Identity.Site}
	if _, err := io.ReadFull(s.cfg.Random, inv.Token[:]); err != nil {
		return inv, err
	}
	s.saveSlip(&slip{invite: invite{Name: name, Ward: ward, Override: override}, id: slipID(inv.Token), generation: s.generation(name)})
	return inv, nil
}

// Slips lists this server's unused invitations, by name.
func (s *Server) Slips() ([]Slip, error) {
	err := s.loadSlips()
	unused := []Slip{}
	for _, made := range s.slips {
		if s.usable(made) {
			unused = append(unused, Slip{Name: made.Name, Ward: made.Ward, Override: made.Override})
		}
	}
	slices.SortFunc(unused, func(a, b Slip) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Ward, b.Ward)) })
	return unused, err
}

// CancelSlip kills the unused invitation in a name.
func (s *Server) CancelSlip(name string) error {
	cancelled, err := s.cancelSlips(name)
	if err == nil && cancelled == 0 {
		return fmt.Errorf("no unused slip is in the name %q", name)
	}
	return err
}

func (s *Server) cancelSlips(name string) (int, error) {
	if err := s.loadSlips(); err != nil {
		return 0, err
	}
	var doomed []roster.SlipID
	for id, made := range s.slips {
		if made.Name == name && s.usable(made) {
			doomed = append(doomed, id)
		}
	}
	slices.SortFunc(doomed, func(a, b roster.SlipID) int { return slices.Compare(a[:], b[:]) })
	for _, id := range doomed {
		if err := s.announce(roster.Change{Cancel: &roster.Cancellation{Slip: id, Name: name}}); err != nil {
			return 0, err
		}
	}
	return len(doomed), nil
}

// slipFor finds the slip that a joining phone shows, or says why it is no good.
func (s *Server) slipFor(join *wire.Join) (*slip, error) {
	if err := s.loadSlips(); err != nil {
		return nil, err
	}
	made := s.slips[slipID(join.Token)]
	switch {
	case made == nil:
		return nil, errors.New("this server did not make that invitation; ask for a new one")
	case made.UsedBy == roster.IDOf(join.Key): // a crash kept this, and lost the enrolment
	case made.UsedBy != 0:
		return nil, errors.New("that invitation has already been used; ask for a new one")
	case !s.usable(made):
		return nil, errors.New("that invitation has been cancelled, or a newer one was made in its name; ask for a new one")
	}
	return made, s.checkNameFree(made.Name)
}
