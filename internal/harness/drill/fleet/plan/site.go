package plan

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"time"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/harness/drill/history"
	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/kit"
)

const (
	// mostListed is the most phones whose boots fit, one by one, in a result file.
	mostListed = 250
	// mostUnhurried is the longest history that is played with all its compression.
	mostUnhurried = 80_000
)

// A Site is one site of a fleet, and the machines that it runs on.
type Site struct {
	*scenario.Scenario
	Timetable
	N     int
	Group Group
	// First has the server that dies, and Second has those that replace it.
	First, Second int
	// Crews are the machines of its phones. Phone n is in crew n mod their number.
	Crews []int
}

// Sites lays the fleet out on so many machines. First servers are on even ones, and their replacements on odd ones.
// No phone shares a machine with a server of its own site.
func (p *Plan) Sites(machines int) (sites []*Site, err error) {
	reserved := 0
	for _, g := range p.Groups {
		if g.Dedicated {
			reserved += 2 * g.Count
		}
	}
	l := layout{reserved: reserved, common: machines - reserved}
	for _, g := range p.Groups {
		if l.common < 1 || l.common < 3 && !g.Dedicated {
			return nil, fmt.Errorf("%d machines are too few to keep the phones of group %q apart from its servers", machines, g.Name)
		}
		for range g.Count {
			s := &Site{N: len(sites), Group: g}
			s.Scenario, err = p.scenario(g, p.Seed<<20+uint64(s.N))
			if err != nil {
				return nil, err
			}
			s.Name = fmt.Sprintf("%s-%d", g.Name, s.N)
			s.Timetable = p.timetable(s.Scenario)
			s.RunS = s.T(p.ZeroS() + p.RunS)
			l.place(s)
			sites = append(sites, s)
		}
	}
	return sites, nil
}

// A layout deals machines out in turn.
type layout struct {
	reserved, common         int
	dedicated, shared, crews int // how many of each have been dealt
}

func (l *layout) place(s *Site) {
	free := l.common
	if s.Group.Dedicated {
		s.First = 2 * l.dedicated
		l.dedicated++
	} else {
		s.First = l.reserved + 2*(l.shared%(l.common/2))
		l.shared++
		free -= 2
	}
	s.Second = s.First + 1
	for len(s.Crews) < min(s.Group.Crews, s.Phones.Count, free) {
		if m := l.reserved + l.crews%l.common; m != s.First && m != s.Second {
			s.Crews = append(s.Crews, m)
		}
		l.crews++
	}
}

// Folded reports whether the site has so many phones that it is judged by crew, and not by boot.
func (s *Site) Folded() bool { return s.Phones.Count > mostListed }

// Hasty reports whether the history is too long to compress what its pages will replace.
func (s *Site) Hasty() bool { return s.Events > mostUnhurried }

// OnRadio reports whether the site's links cross the emulated radio once its history is over.
func (s *Site) OnRadio() bool { return s.Group.OutsideMbitS == 0 }

// MbitS is the rate of all the site's channels together, or of its cap.
func (s *Site) MbitS() float64 {
	total := 0.0
	for _, c := range s.Channels {
		total += c.MbitS
	}
	if s.OnRadio() {
		return total
	}
	return s.Group.OutsideMbitS
}

// Kit is the site's kit. Anyone who knows the seed has it, so it is fit only for a drill.
func (s *Site) Kit(start time.Time) (*kit.Kit, error) {
	founded := start.Add(-time.Duration(s.HistoryHours+1) * time.Hour)
	return kit.New(s.Name, nil, founded, rand.NewChaCha8(s.secret(-1)))
}

// Invitation is the one that the first server is made with for a phone.
func (s *Site) Invitation(site trust.Key, phone int) wire.Invitation {
	secret := s.secret(phone)
	return wire.Invitation{URL: history.URL(0), Site: site, Token: [16]byte(secret[:])}
}

func (s *Site) secret(n int) [32]byte { return sha256.Sum256(fmt.Append(nil, "fleet ", s.Seed, n)) }
