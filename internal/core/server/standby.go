package server

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/operator/acts"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/model/unlock"
)

// A Standby is what the site knows of one.
type Standby = acts.Standby

// A StandbyState says whether a standby would work if it were needed now.
type StandbyState = acts.StandbyState

// The states of a standby, and how often one should be tried.
const (
	StandbyReady    = acts.StandbyReady
	StandbyPending  = acts.StandbyPending
	StandbyUntried  = acts.StandbyUntried
	StandbyOutdated = acts.StandbyOutdated
	StandbyUnlocked = acts.StandbyUnlocked
	StandbyFull     = acts.StandbyFull
	StandbyUsed     = acts.StandbyUsed
	StandbyRevoked  = acts.StandbyRevoked
	TryStandbyEvery = acts.TryStandbyEvery
)

// MeetStandby puts a standby on the roster, so that phones learn its address, and notes whether it was reached there.
func (s *Server) MeetStandby(cert trust.Cert, url string, protocol int, lock unlock.Lock, barred unlock.Barred, reached bool) {
	if s.terms.Open() != 0 && !slices.Contains(s.cfg.Addresses, url) {
		s.noteServer(cert)
		_ = s.act(s.members.desk.MeetStandby(cert.Key, url, protocol, lock, barred, reached), nil) // the term is open, so it cannot fail
	}
}

// NoteStandbyDisk records whether the disk of a standby that has just been met is too full for the site.
func (s *Server) NoteStandbyDisk(key trust.Key, full bool) {
	if s.terms.Open() != 0 {
		_ = s.act(s.members.desk.NoteStandbyDisk(key, full), nil) // the term is open, so it cannot fail
	}
}

// HistoryBytes is about what the history takes on a server's disk, with the files that are made from it.
func (s *Server) HistoryBytes() int64 {
	const forEachRecord = 140 // as the guide allows
	return max(s.history.Runs.Bytes(), forEachRecord*int64(s.history.Extent.Len()))
}

// Standbys lists the site's standbys.
func (s *Server) Standbys() []Standby { return s.members.desk.Standbys(s.witnesses) }

// StandbyState is that of the standby with a key, or empty if there is none.
func (s *Server) StandbyState(key trust.Key) StandbyState {
	return s.members.desk.StandbyState(key, s.witnesses)
}

// Gathering reports whether the server is fetching records, or waiting for more phones so that it can.
func (s *Server) Gathering() bool { return s.wasWorking || s.rebuild.planner.Shortfall() > 0 }

// Time is the site's.
func (s *Server) Time() time.Time { return time.UnixMilli(s.clock.Present()) }

// SiteTime is the time of day and the date. Unlike Time, it follows the phones if the server's own clock is slow.
func (s *Server) SiteTime() time.Time { return time.UnixMilli(s.clock.Site()) }
