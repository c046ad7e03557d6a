package server

import (
	"fmt"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
)

// longestZone is more than the bytes in any zone's name.
const longestZone = 64

// Set changes one of the site's settings, for every phone and every later server.
func (s *Server) Set(name, value string) error {
	if len(value) > roster.MaxSetting {
		return fmt.Errorf("a setting may have at most %d bytes, and this has %d", roster.MaxSetting, len(value))
	}
	return s.announce(roster.Change{Set: &roster.Setting{Name: name, Value: value}})
}

// SetDefault gives a setting a value that no operator chose. It replaces nothing.
func (s *Server) SetDefault(name, value string) error {
	return s.announce(roster.Change{Set: &roster.Setting{Name: name, Value: value, Default: true}})
}

// countVote takes a phone's vote on the time. That needs no term, so that a term's number can go by it.
func (s *Server) countVote(c *session, reading wire.ClockReading) {
	if c.Client.Mirror != nil || c.Client.Member.Revoked {
		return
	}
	s.clock.Vote(c.Client.Member.Phone, reading.Wall, s.history.LatestPage())
}

// onClock tells a phone if its clock is wrong. A site with no zone takes the phone's, since a small server is often left on UTC.
func (s *Server) onClock(c *session, reading wire.ClockReading) {
	if c.Client.Mirror != nil {
		return
	}
	if verdict, news := s.clock.Poll.Judge(reading, s.now.Mono, s.cfg.Identity.Founded*1000); news {
		s.send(c, &wire.SetClock{Wall: reading.Wall, Verdict: verdict})
	}
	if reading.Zone != "" && len(reading.Zone) <= longestZone && s.roster.Setting(roster.SettingZone) == "" {
		zone := roster.Setting{Name: roster.SettingZone, Value: reading.Zone, Default: true}
		_ = s.announce(roster.Change{Set: &zone}) // the phone offers it again with its next report
	}
}
