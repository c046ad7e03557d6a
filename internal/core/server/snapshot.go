package server

import (
	"fmt"
	"slices"
	"time"

	"lifeboat/internal/core/ledger"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// OutsideAuthor is the author's name for writes that no phone made.
const OutsideAuthor = "(outside)"

// A Snapshot is the site at one moment. Its methods are safe on any goroutine, and may read the disk.
type Snapshot struct {
	*ledger.View
	standing   Standing
	extent     event.Spans
	known      event.Spans
	writtenOff event.Spans
	members    map[event.PhoneID]roster.Member
	absent     []absentee
	zone       string
	intruded   []event.ID // in the order of compareIDs
}

// An absentee is a phone that is not connected.
type absentee struct {
	roster.Member
	contact time.Time
	heard   bool
	whole   event.Spans // as it last reported
}

// Snapshot is cheap to take.
func (s *Server) Snapshot() *Snapshot {
	standing := s.standing()
	snap := &Snapshot{
		View: s.ledger.View(), standing: standing, extent: s.history.Extent, known: s.ledger.Known(),
		writtenOff: s.roster.WrittenOff(), members: map[event.PhoneID]roster.Member{}, intruded: s.intruded(),
	}
	snap.zone = s.roster.Setting(roster.SettingZone)
	snap.Sure = standing.State == Rebuilding
	for _, m := range s.roster.Members() {
		snap.members[m.Line] = m
		if h := s.clients.Line(m.Line); h == nil {
			snap.absent = append(snap.absent, absentee{Member: m})
		} else if !h.Ready {
			snap.absent = append(snap.absent, absentee{m, time.UnixMilli(h.Contact).UTC(), h.Heard, h.Holdings.Whole})
		}
	}
	return snap
}

// Standing is the site's.
func (s *Snapshot) Standing() Standing { return s.standing }

// Zone is the name of the site's time zone, or empty if it has none.
func (s *Snapshot) Zone() string { return s.zone }

// Author is the name of the phone that wrote an event, flagged if the event came in after that phone was revoked.
func (s *Snapshot) Author(id event.ID) string {
	name := nameOf(s.members[id.Phone], id.Phone)
	if _, flagged := slices.BinarySearchFunc(s.intruded, id, compareIDs); flagged {
		return name + " (after it was revoked)"
	}
	return name
}

func nameOf(m roster.Member, phone event.PhoneID) string {
	switch {
	case phone == 0:
		return OutsideAuthor
	case m.Line == 0:
		return fmt.Sprintf("(former phone %08x)", uint32(phone)) // its events were imported
	}
	return m.Name
}

// Ward is the ward of the phone that wrote an event.
func (s *Snapshot) Ward(id event.ID) string { return s.members[id.Phone].FirstWard }
