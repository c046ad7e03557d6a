package phone

import (
	"slices"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// Status is where a phone stands.
type Status struct {
	Self       roster.Member
	Site       trust.Key
	Enrolled   bool
	Online     bool // a server of the site has admitted it
	Syncing    bool
	Busy       bool // a transfer or a write is under way
	Copying    bool // it is waiting for another phone, or has something to pass on to one
	Rebuilding bool // so the server last said
	NoRoom     bool // the disk takes nothing more
	Term       event.Term
	// The outbox, by state.
	Local, Stamped, SetAside int
	Unreadable               int    // writes that the disk cannot give just now, which are in none of those
	Copied                   int    // those of the outbox that other phones hold too
	Elsewhere                int    // those of the outbox that a mirror keeps in the phones' place
	Carried                  int    // the writes that it has vouched to other phones for holding
	Spread                   int    // the further ones that it holds for them
	Phones                   int    // enrolled and not revoked
	AsOf                     int64  // the server's time at the last complete sync, in Unix milliseconds
	Standing                 string // the site's, at that time
	Bytes                    int64
	Damage                   []string
}

// Status says where the phone stands.
func (p *Phone) Status() Status {
	s := Status{
		Self: p.self(), Site: p.id.Site, Enrolled: p.id.Token == nil, Phones: p.roster.Phones(), AsOf: p.state.AsOf, Standing: p.state.Standing,
		Bytes: p.runStore.Bytes() + p.shares.Bytes() + p.outbox.bytes, Damage: slices.Concat(p.store.Damage(), p.faults.lines),
	}
	s.Bytes += p.carried.AllBytes()
	s.Copied = p.mesh.Copied().Intersect(p.outbox.ids).Len()
	s.Carried = p.carried.FirstIDs().Len()
	s.Spread = p.carried.IDs().Len() - s.Carried
	s.Elsewhere = p.elsewhere().Len()
	s.Copying = p.mesh.Busy()
	s.NoRoom = p.durability.noRoom
	if l := p.link; l != nil && l.welcomed {
		s.Online = true
		s.Syncing = l.syncing
		s.Rebuilding = l.news.Rebuilding
		s.Term = l.term
		s.Self.Revoked = s.Self.Revoked || l.revoked
		s.Busy = l.busy() || l.unanswered > 0 || l.waiting
	}
	s.Local, s.Stamped, s.SetAside = p.outbox.writes.counts()
	s.Unreadable = p.outbox.unreadable()
	return s
}
