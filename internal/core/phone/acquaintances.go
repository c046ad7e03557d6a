package phone

import (
	"slices"
	"time"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/pack"
)

// A thief with the kit can enrol his own phones in a term of any number, with any date. What he cannot forge is when this
// phone first heard of them. So the phone notes for itself how much of the roster it had, once a day.

const (
	acquaintancesKey = "pacquaintances"
	// firstDaysKey has the time, by the phone's own clock, until which it goes on learning of the site's first phones.
	firstDaysKey = "pfirstdays"
	// An enrolment becomes long known after one or two of these. That is sooner than roster.SeniorAfter, so a phone that is
	// in use counts every agreement that a server does.
	acquaintEvery = 24 * time.Hour
)

// A rosterNote is how much of the roster the phone had at some time.
type rosterNote struct {
	_       struct{} `cbor:",toarray"`
	Records roster.Vector
	Seniors int // how many phones a server would have counted then, which says how many must agree
}

// acquaintances is the phone's last two notes. The first is made once the phone is enrolled and the site has begun work,
// and counts as old at once. If the site had under three phones then, it is made again as the rest of the first ones join.
type acquaintances struct {
	_           struct{} `cbor:",toarray"`
	Old, Recent rosterNote
	RecentAt    int64 // by the phone's own wall clock, which no server corrects
}

func (p *Phone) noteRoster(siteTime int64) rosterNote {
	return rosterNote{Records: p.roster.Vector(), Seniors: p.roster.CountPhones(p.roster.SeniorAt(siteTime))}
}

// longKnown is the part of the roster whose phones count when they agree to a change of kit.
func (p *Phone) longKnown() rosterNote {
	if p.acquaintances == nil {
		return p.noteRoster(0)
	}
	return p.acquaintances.Old
}

// tendAcquaintances makes a note when one is due.
func (p *Phone) tendAcquaintances(now clock.Now) {
	switch a := p.acquaintances; {
	case p.mirror != nil || p.id.Token != nil || p.id.retired || p.durability.noRoom || !p.roster.Begun():
		return
	case a == nil:
		if !p.roster.Founded(nil) && p.self().Early {
			p.firstDaysUntil = now.Wall + roster.SeniorAfter.Milliseconds()
			p.store.Put(firstDaysKey, pack.Record(p.firstDaysUntil))
		}
		p.acquaintances = &acquaintances{Old: p.noteRoster(p.SiteTime(now)), Recent: p.noteRoster(p.SiteTime(now)), RecentAt: now.Wall}
	case p.firstDaysUntil != 0 && (now.Wall >= p.firstDaysUntil || a.RecentAt-now.Wall >= acquaintEvery.Milliseconds()):
		p.endFirstDays()
		return
	case p.firstDaysUntil != 0 && !slices.Equal(a.Old.Records, p.roster.Vector()):
		a.Old, a.Recent = p.noteRoster(p.SiteTime(now)), p.noteRoster(p.SiteTime(now))
		if p.roster.Founded(nil) {
			p.endFirstDays()
		}
		_ = p.LearnRoster(nil) // more agreements may count now; with no pieces, it cannot fail
	case now.Wall-a.RecentAt >= acquaintEvery.Milliseconds():
		*a = acquaintances{Old: a.Recent, Recent: p.noteRoster(p.SiteTime(now)), RecentAt: now.Wall}
		_ = p.LearnRoster(nil) // more agreements may count now; with no pieces, it cannot fail
	case a.RecentAt-now.Wall >= acquaintEvery.Milliseconds(): // the clock has been set back
		a.RecentAt = now.Wall
	default:
		return
	}
	p.store.Put(acquaintancesKey, pack.Record(p.acquaintances))
}

func (p *Phone) endFirstDays() {
	p.firstDaysUntil = 0
	p.store.Delete(firstDaysKey)
}
