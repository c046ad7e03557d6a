package live

import (
	"maps"
	"slices"
	"time"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// InTouchFor is how long ago a phone that is in touch may last have been heard. Its word waits for its own next Watch, for
// one between two hubs, and for the reader's.
const InTouchFor = 2*renewEvery + renewHubsEvery + 3*time.Second

// A hearing says that all that a phone had posted by some moment has come here.
type hearing struct {
	at       time.Duration // by View.clock
	unposted event.Position
	posted   stretch.Ranges
}

// Heard is how much of another phone's care is here, on the topics that are covered.
type Heard struct {
	// Ago is how long ago the phone last had nothing more to post.
	Ago time.Duration
	// Unposted is a position. The phone's writes up to there are safe, and only a server can give them.
	Unposted event.Position
}

// Heard reports false of a phone that the hub has not heard in this outage.
func (v *View) Heard(phone event.PhoneID) (_ Heard, ok bool) {
	h, ok := v.heard[phone]
	return Heard{Ago: v.clock - h.at, Unposted: h.unposted}, ok
}

// Unposted is the last position that any heard phone has saved, and does not post, or that a hub knows to be settled.
// An app whose charts do not reach it was behind when the server went, and may lack a record on any chart.
func (v *View) Unposted() event.Position {
	last := v.unposted
	if settled := v.cfg.Phone.Settled(); v.hub && last.Before(settled) {
		last = settled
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
	default:
		detailed = false
	}
	ranges := 0
	for _, phone := range phones[:min(len(phones), wire.MaxHeard)] {
		if _, known := v.heard[phone]; known {
			word := v.wordOn(phone)
			if ranges += len(word.Posted); !detailed || ranges > wire.MaxHeard {
				word.Posted = nil // at worst, the phone posts those writes again
			}
			list = append(list, word)
		}
	}
	return list
}

func (v *View) wordOn(phone event.PhoneID) wire.Heard {
	h := v.heard[phone]
	age := int64((v.clock - h.at + time.Second - 1) / time.Second)
	return wire.Heard{Phone: phone, Age: age, Unposted: h.unposted, Posted: h.posted[:min(len(h.posted), wire.MaxPosted)]}
}

// takeHeard believes a peer about itself, and about others if it has answered this phone's subscription.
func (v *View) takeHeard(p *peer, news *wire.PostsNews) {
	sent := min(time.Duration(news.Echo)*time.Millisecond, v.clock)
	if p == v.uplink && v.unposted.Before(news.Unposted) {
		v.unposted = news.Unposted
	}
	for _, word := range news.Heard {
		believed := p.watch != nil && p.watch.answered() || p.feed.started && v.hub && word.Phone == p.Phone
		if _, trusted := v.cfg.KeyOf(word.Phone); !believed || !trusted || word.Phone == v.cfg.Self {
			continue
		}
		old, known := v.heard[word.Phone]
		at := sent - time.Duration(word.Age)*time.Second
		if known && at <= old.at {
			continue
		}
		v.heard[word.Phone] = hearing{at: at, unposted: word.Unposted, posted: word.Posted}
		if v.hub && (!known || at-old.at > InTouchFor/2) {
			v.announce(word.Phone)
		}
	}
}

// announce tells the peers who want to know that a phone is back.
func (v *View) announce(phone event.PhoneID) {
	for _, p := range v.peers {
		p.feed.owesHeard = p.feed.owesHeard || slices.Contains(p.feed.phones, phone)
	}
}

func validHeard(word wire.Heard) bool {
	const mostAge = 1 << 32 // over a century, and far from overflowing a Duration
	return word.Age >= 0 && word.Age < mostAge && len(word.Posted) <= wire.MaxPosted && word.Posted.Valid()
}
