package syncs

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
)

// An open app asks to sync every few seconds, and so is sent every write of the site: once loose, and again in its page.
// In a busy hour at a large site, that is more than the whole channel. So then only a few fast phones of each ward follow
// the tail, which keeps a raid from losing more than seconds. The others' requests are declined. They get their wards'
// entries with their lists, and the rest as pages, in the syncs that fall due.

const (
	// So many phones follow the tail in a busy hour, shared out among the wards. As many hold each write with no server.
	followers = 24
	// A site of up to this many phones has air for all of them.
	smallSite = 2 * followers
	// A follower that has not asked for this long gives up its place.
	placeKept = 20 * time.Second
	// Whether the hour is busy is judged this often.
	judgeRushEvery = time.Second
)

// following is the phones that follow the tail, while not all may.
type following struct {
	places    []*place
	perWard   int
	judgeAt   time.Duration
	rushUntil time.Duration
}

// A place is one follower's.
type place struct {
	session *clients.Session
	askedAt time.Duration
	// A haul is a long sync, as after an outage.
	hauling   bool
	haulBegan time.Duration
}

func (f *following) placeOf(c *clients.Session) *place {
	if i := slices.IndexFunc(f.places, func(p *place) bool { return p.session == c }); i >= 0 {
		return f.places[i]
	}
	return nil
}

func (f *following) inWardOf(c *clients.Session) []*place {
	return slices.DeleteFunc(slices.Clone(f.places), func(p *place) bool { return p.session.Client.Member.Ward != c.Client.Member.Ward })
}

// crowded reports whether only followers may sync at will. That outlasts a rush by a little, so that a lull does not
// send the whole tail to every phone.
func (s *Syncer) crowded() bool {
	f, now := &s.following, s.Clock.Now.Mono
	if now >= f.judgeAt && s.History.Roster.Size() > smallSite && !s.NoCustody {
		f.judgeAt = now + judgeRushEvery
		if pages, _ := s.Accounts.Catalogue(); s.History.Roster.Phones() > smallSite && s.rushed(pages) {
			wards := max(1, len(roster.Wards(slices.Values(s.History.Roster.Members()))))
			f.rushUntil, f.perWard = now+s.Period/8, (followers+wards-1)/wards
		}
	}
	return now < f.rushUntil
}

// serveFollowers goes on with the syncs of the waiting phones that have a place or can take one, and declines the
// optional syncs of the others.
func (s *Syncer) serveFollowers(r *round) {
	f := &s.following
	if !s.crowded() {
		f.places = nil
		return
	}
	f.places = slices.DeleteFunc(f.places, func(p *place) bool { return !s.keepsPlace(p) })
	s.phonesWaiting.Serve(func(c *clients.Session) bool {
		asked := s.sessions.Of(c)
		if asked.appetite == nil {
			return true
		}
		if p := s.takePlace(c); p != nil {
			return s.serveFollower(r, p)
		}
		if !asked.appetite.Optional || s.begun(c) {
			return false
		}
		asked.appetite = nil
		s.Lanes.Add(c, delivery.Routine, delivery.Ready(&wire.Synced{Declined: true}))
		return true
	})
}

func (s *Syncer) keepsPlace(p *place) bool {
	c := p.session
	active := s.sessions.Of(c).syncing != nil || s.Clock.Now.Mono-p.askedAt < placeKept
	return active && !c.Closed && !c.Stalled && !c.Client.Slow()
}

// takePlace gives a waiting session's place, if it has one or there is one for it. A ward's followers haul one at a time,
// so that the first is soon done.
func (s *Syncer) takePlace(c *clients.Session) *place {
	f := &s.following
	p := f.placeOf(c)
	if !s.sessions.Of(c).appetite.Follows || c.Stalled || c.Client.Slow() {
		return nil
	}
	if p == nil {
		others := f.inWardOf(c)
		if len(others) >= f.perWard || slices.ContainsFunc(others, s.isHauling) {
			return nil
		}
		p = &place{session: c}
		f.places = append(f.places, p)
	}
	p.askedAt = s.Clock.Now.Mono
	return p
}

// serveFollower neither waits for a turn nor pauses after the shares.
func (s *Syncer) serveFollower(r *round, p *place) (done bool) {
	c := p.session
	done = s.serve(r, c)
	if begun := &s.phones.Of(c.Client).begun; !done && s.begun(c) && begun.long {
		begun.long = false
		p.hauling, p.haulBegan = true, s.Clock.Now.Mono
	}
	return done
}

// isHauling is false of a haul that has taken so long that it should hold up nobody.
func (s *Syncer) isHauling(p *place) bool {
	return p.hauling && s.Clock.Now.Mono-p.haulBegan < s.Period/8
}

// awaitsFirstCopies reports whether some ward's only follower is hauling while many phones wait. No other sync starts meanwhile.
// One readable copy in each ward takes a tenth of the air of everybody's shares, and lets any ward bring back an outage's writes.
func (s *Syncer) awaitsFirstCopies() bool {
	f := &s.following
	first := func(p *place) bool { return s.isHauling(p) && len(f.inWardOf(p.session)) == 1 }
	return len(s.phonesWaiting) > followers && slices.ContainsFunc(f.places, first)
}

// endHaul follows the end of any sync.
func (f *following) endHaul(c *clients.Session) {
	if p := f.placeOf(c); p != nil {
		p.hauling = false
	}
}
