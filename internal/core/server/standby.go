package server

import (
	"encoding/hex"
	"slices"
	"time"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

const (
	// TryStandbyEvery is how long a standby may stay in its box before the site is warned.
	TryStandbyEvery = 30 * 24 * time.Hour
	// noteTryEvery keeps a standby that is left on from filling the roster.
	noteTryEvery = 6 * time.Hour
)

// A StandbyState says whether a standby would work if it were needed now.
type StandbyState string

// The states of a standby.
const (
	StandbyReady    StandbyState = "ready"
	StandbyPending  StandbyState = "pending"  // too few phones know its address yet
	StandbyUntried  StandbyState = "untried"  // no server has reached it at its address, or none lately
	StandbyOutdated StandbyState = "outdated" // it speaks another protocol than the site's phones
	StandbyUsed     StandbyState = "used"     // it has taken over, and is now a server like any other
	StandbyRevoked  StandbyState = "revoked"
)

// A Standby is what the site knows of one.
type Standby struct {
	Key   string       `json:"key"` // in hex
	URL   string       `json:"url"`
	State StandbyState `json:"state"`
	Tried time.Time    `json:"tried,omitzero"`
}

// MeetStandby puts a standby on the roster, so that phones learn its address. If it was reached there, that is
// noted too. Otherwise this is only its introduction, which could be an old one played again, and changes nothing that is known.
func (s *Server) MeetStandby(key trust.Key, url string, protocol int, reached bool) {
	if s.roster.ServerRevoked(key) || slices.Contains(s.cfg.Addresses, url) || s.terms.Open() == 0 {
		return
	}
	met := roster.Standby{Key: key, URL: url, Protocol: protocol}
	if reached {
		met.Tried = s.clock.Present() / 1000
	}
	for _, known := range s.roster.Standbys() {
		// A try from before this term says nothing to a server that has just taken over, and is waiting for one.
		lately := (time.Duration(met.Tried-known.Tried)*time.Second).Abs() < noteTryEvery && known.Tried >= min(met.Tried, s.roster.Opened())
		same := known.Key == key && known.URL == url && known.Protocol == protocol && lately
		if same || !reached && (known.Key == key || known.URL == url) {
			return
		}
	}
	_ = s.announce(roster.Change{Standby: &met}) // the term is open, so it cannot fail
}

// Warn has pings tell the phones what protection the site has lost.
func (s *Server) Warn(troubles wire.Troubles) { s.troubles = troubles }

// Gathering reports whether the server is fetching records, or waiting for more phones so that it can.
func (s *Server) Gathering() bool { return s.wasWorking || s.planner.Shortfall() > 0 }

// Time is the site's.
func (s *Server) Time() time.Time { return time.UnixMilli(s.clock.Present()) }

// Standbys lists the site's standbys.
func (s *Server) Standbys() []Standby {
	list := []Standby{}
	for _, known := range s.roster.Standbys() {
		standby := Standby{Key: hex.EncodeToString(known.Key[:]), URL: known.URL, State: s.standbyState(known)}
		if known.Tried != 0 {
			standby.Tried = time.Unix(known.Tried, 0).UTC()
		}
		list = append(list, standby)
	}
	return list
}

// StandbyState is that of the standby with a key, or empty if there is none.
func (s *Server) StandbyState(key trust.Key) StandbyState {
	for _, known := range s.roster.Standbys() {
		if known.Key == key {
			return s.standbyState(known)
		}
	}
	return ""
}

func (s *Server) standbyState(known roster.Standby) StandbyState {
	opened := func(log event.Span) bool {
		key, _ := s.roster.ServerOf(log.Term)
		return key == known.Key
	}
	switch {
	case s.roster.ServerRevoked(known.Key):
		return StandbyRevoked
	case slices.ContainsFunc(s.roster.Vector(), opened):
		return StandbyUsed
	case known.Protocol != wire.Version:
		return StandbyOutdated
	case time.UnixMilli(s.clock.Present()).Sub(time.Unix(known.Tried, 0)) > TryStandbyEvery:
		return StandbyUntried
	case !s.phonesKnow(known):
		return StandbyPending
	}
	return StandbyReady
}

// phonesKnow reports whether some record of a standby's address is safe on the phones.
func (s *Server) phonesKnow(standby roster.Standby) bool {
	var records []event.Span
	for _, act := range s.roster.Acts() {
		if told := act.Change.Standby; told != nil && told.URL == standby.URL {
			records = append(records, act.Record.Span())
		}
	}
	return len(s.witnessing().safe(event.SpansOf(records...))) > 0
}
