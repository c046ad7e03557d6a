// Package sitetime works out a site's time from the clocks of its server and its phones, any of which may be wrong.
//
// Each clock has one vote. The largest group of two or more that agree gives the time, and the server's group wins a
// tie. With no such group the server's clock stands, and a phone that differs is told only that there is a dispute.
//
// The server has no special trust, because a replacement is often a machine that has lost its date. The site's time is
// for people, as in when a dose is due. No entry is put in order by its time.
package sitetime

import (
	"maps"
	"slices"
	"time"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// All of these are in milliseconds.
const (
	// agree is how close two clocks must be to count as one time. It allows for a report's time on the way.
	agree = int64(2 * time.Minute / time.Millisecond)
	// moved is the least change that is worth acting on.
	moved = agree / 4
	// Unset is the start of 2025. Clocks that are earlier have lost their date, and mean nothing by agreeing.
	Unset = 1_735_689_600_000
	day   = int64(24 * time.Hour / time.Millisecond)
)

// A Poll holds the latest vote of each phone. The zero value is ready to use.
//
// A clock is kept as its origin: what it read when the server's monotonic clock began. That stays the same as time passes.
type Poll struct {
	votes      map[event.PhoneID]vote
	own        int64 // the origin of the server's clock
	correction int64 // from the server's clock to the site's time
	agreed     bool
}

type vote struct {
	origin int64
	cast   time.Duration
}

// Correct turns a reading of the server's clocks into the site's time. It must be given every reading.
func (p *Poll) Correct(now clock.Now) clock.Now {
	// The monotonic clock stops while a machine sleeps, so after a jump the old votes could all be behind.
	if own := now.Wall - now.Mono.Milliseconds(); distance(own, p.own) > moved {
		*p = Poll{own: own}
	}
	now.Wall += p.correction
	return now
}

// Correction is how far the site's time is ahead of the server's clock.
func (p *Poll) Correction() time.Duration { return time.Duration(p.correction) * time.Millisecond }

// Phones is the middle one of the phones' clocks, whether or not any agree, or zero if none has a date. It is for a
// server that knows its own clock to be wrong.
func (p *Poll) Phones(mono time.Duration) int64 {
	var walls []int64
	for _, v := range p.votes {
		if wall := v.origin + mono.Milliseconds(); wall >= Unset {
			walls = append(walls, wall)
		}
	}
	if len(walls) == 0 {
		return 0
	}
	slices.Sort(walls)
	return walls[(len(walls)-1)/2]
}

// Vote takes a phone's clock, as read at about the given monotonic time.
func (p *Poll) Vote(phone event.PhoneID, wall int64, mono time.Duration) {
	if p.votes == nil {
		p.votes = map[event.PhoneID]vote{}
	}
	origin := wall - mono.Milliseconds()
	last, voted := p.votes[phone]
	unchanged := voted && distance(origin, last.origin) <= moved
	if unchanged {
		origin = last.origin
	}
	p.votes[phone] = vote{origin: origin, cast: mono}
	// Most votes only add to the winner, and need no new count.
	forWinner := p.agreed && distance(origin, p.own+p.correction) <= moved
	if !unchanged && !forWinner {
		p.count(mono)
	}
}

func (p *Poll) count(mono time.Duration) {
	maps.DeleteFunc(p.votes, func(_ event.PhoneID, v vote) bool { return (mono - v.cast).Milliseconds() > day })
	origins := []int64{p.own}
	for _, v := range p.votes {
		origins = append(origins, v.origin)
	}
	origins = slices.DeleteFunc(origins, func(origin int64) bool { return origin+mono.Milliseconds() < Unset })
	slices.Sort(origins)
	best := p.own
	support := agreeing(origins, best)
	for _, origin := range origins {
		if n := agreeing(origins, origin); n > support && n >= 2 {
			best = origin
			support = n
		}
	}
	p.agreed = support >= 2
	p.correction = 0
	if distance(best, p.own) > agree {
		p.correction = best - p.own
	}
}

// agreeing counts the sorted origins that agree with one.
func agreeing(origins []int64, with int64) int {
	from, _ := slices.BinarySearch(origins, with-agree)
	to, _ := slices.BinarySearch(origins, with+agree+1)
	return to - from
}

// Judge gives the verdict on a phone's clock, and whether the phone has yet to hear it. Founded is when the site was
// made, in Unix milliseconds: a clock that is well before that needs no third to show it wrong.
func (p *Poll) Judge(reading wire.ClockReading, mono time.Duration, founded int64) (verdict wire.ClockVerdict, news bool) {
	site := p.own + p.correction + mono.Milliseconds()
	switch {
	case distance(site, reading.Wall) <= agree:
	case p.agreed || reading.Wall < founded-day && site >= founded:
		verdict.Correction = site - reading.Wall
	case distance(reading.Wall+reading.Verdict.Correction, site) <= agree:
		verdict.Correction = site - reading.Wall // an earlier majority said the same
	case reading.Verdict.Correction != 0:
		return reading.Verdict, false // a majority's word stands until there is another
	default:
		verdict.Dispute = site - reading.Wall
	}
	known := reading.Verdict
	return verdict, distance(verdict.Correction, known.Correction) > moved || distance(verdict.Dispute, known.Dispute) > moved
}

func distance(a, b int64) int64 { return max(a-b, b-a) }
