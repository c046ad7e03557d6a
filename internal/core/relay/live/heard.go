package live

import (
	"maps"
	"slices"
	"time"

	"lifeboat/internal/format/post"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// InTouchFor is how long ago a phone that is in touch may last have been heard. Its word waits for its own next Watch, for
// one between two hubs, and for the reader's.
const InTouchFor = 2*renewEvery + renewHubsEvery + 3*time.Second

// oldestReport bounds a report's Age. It is over a century, and far from overflowing a Duration.
const oldestReport = 1<<32 - 1

// A hearing says that all that a phone had posted by some moment has come here.
type hearing struct {
	at       time.Duration // by View.clock
	unposted event.Position
	posted   stretch.Ranges
	row      uint64        // the number of its row then
	through  event.PhoneID // the peer that said so
}

// Heard is how much of another phone's care is here, on the topics that are covered.
type Heard struct {
	// Ago is how long ago the phone last had nothing more to post.
	Ago time.Duration
	// Unposted is a position. The phone's writes up to there are safe, and only a server can give them.
	Unposted event.Position
	Row      uint64 // the number of its row then
}

// Heard reports false of a phone that the hub has not heard in this outage.
func (v *View) Heard(phone event.PhoneID) (_ Heard, ok bool) {
	h, ok := v.heard[phone]
	return Heard{Ago: v.clock - h.at, Unposted: h.unposted, Row: h.row}, ok
}

// Has reports whether the hub has had all that a row names as unsaved, and so has sent it here, on the topics that are covered.
func (v *View) Has(row post.Row) bool {
	h, ok := v.heard[row.Phone]
	return len(row.Unsaved) == 0 || ok && h.row >= row.Number && h.unposted != never
}

// Unposted is the last position that any heard phone has saved, and does not post, or that any phone knows to be settled.
// An app whose charts do not reach it was behind when the server went, and may lack a record on any chart.
func (v *View) Unposted() event.Position {
	last := v.unposted
	for _, settled := range []event.Position{v.cfg.Phone.Settled(), v.cfg.Table.Settled()} {
		if last.Before(settled) {
			last = settled
		}
	}
	for phone, h := range v.heard {
		if last.Before(h.unposted) && h.unposted != never && (phone != v.cfg.Self || v.hub) {
			last = h.unposted
		}
	}
	return last
}

// heardFor is the word on the phones that a peer wants to know about. Only a hub speaks for others.
func (v *View) heardFor(p *peer) (list []wire.Heard) {
	phones, detailed := p.feed.phones, true
	switch {
	case !v.hub:
		phones = []event.PhoneID{v.cfg.Self}
	case p.feed.all:
		phones = slices.Sorted(maps.Keys(v.heard))
	case p.feed.owesHeard:
		detailed = false
	default:
		phones, detailed = slices.Sorted(maps.Keys(p.feed.owesHeardOf)), false
	}
	ranges := 0
	for _, phone := range phones[:min(len(phones), wire.MaxHeard)] {
		if _, known := v.heard[phone]; known {
			report := v.reportOn(phone)
			if ranges += len(report.Posted); !detailed || ranges > wire.MaxHeard {
				report.Posted = nil // at worst, the phone posts those writes again
			}
			list = append(list, report)
			v.cfg.Table.NoteShared(&p.table, phone)
		}
	}
	return list
}

func (v *View) reportOn(phone event.PhoneID) wire.Heard {
	h := v.heard[phone]
	age := int64((v.clock - h.at + time.Second - 1) / time.Second)
	return wire.Heard{Phone: phone, Age: age, Unposted: h.unposted, Posted: h.posted[:min(len(h.posted), wire.MaxPosted)], Row: h.row}
}

// takeHeard believes a peer about itself, and about others if it has answered this phone's subscription.
func (v *View) takeHeard(p *peer, news *wire.PostsNews) {
	sent := min(time.Duration(news.Echo)*time.Millisecond, v.clock)
	if (p == v.uplink || v.hub) && v.unposted.Before(news.Unposted) {
		v.unposted = news.Unposted
	}
	v.takeOutside(p, news)
	for _, report := range news.Heard {
		if report.Phone == v.cfg.Self {
			continue
		}
		believed := p.watch != nil && p.watch.answered() || p.feed.started && v.hub && report.Phone == p.Phone
		if _, trusted := v.cfg.KeyOf(report.Phone); !believed || !trusted {
			continue
		}
		old, known := v.heard[report.Phone]
		at := sent - time.Duration(report.Age)*time.Second
		if known && at <= old.at && report.Row <= old.row {
			continue
		}
		v.heard[report.Phone] = hearing{at: at, unposted: report.Unposted, posted: report.Posted, row: report.Row, through: p.Phone}
		v.cfg.Table.Hear(report.Phone, v.clock-at)
		v.cfg.Table.NoteShared(&p.table, report.Phone)
		if v.hub && (!known || at-old.at > InTouchFor/2) {
			v.announce(report.Phone)
		}
	}
}

// announce tells the peers who want to know that a phone is back.
func (v *View) announce(phone event.PhoneID) {
	for _, p := range v.peers {
		if slices.Contains(p.feed.phones, phone) {
			p.feed.oweHeardOf(phone)
		}
	}
}

func validHeard(report wire.Heard) bool {
	return report.Age >= 0 && report.Age <= oldestReport && len(report.Posted) <= wire.MaxPosted && report.Posted.Valid()
}
