package live

import (
	"slices"
	"time"

	"lifeboat/internal/format/post"
	"lifeboat/internal/model/event"
)

// A hub's members take its word that it has nothing more for them to mean that nobody has. That is not so while it is apart from
// another hub, whose link with it is cut or far behind. It then says so in each batch, so that forms warn and boards say that
// they may lack something.

const (
	// apartAfter is longer than any word of a hub takes to be renewed over a link that keeps up.
	apartAfter = renewHubsEvery + time.Second + behindAfter
	// leftAfter is the same for a member's own word.
	leftAfter = renewEvery + behindAfter
	// A hub that has only been switched off leaves no group, since its members go to another. One flat battery must not pass for one.
	leastGroup = 2
	// A hub looks through all that it has heard only this often.
	apartEvery = 250 * time.Millisecond
)

// apartness is whether a hub has lost a group of phones, as it last found.
type apartness struct {
	lost              bool
	hubs              []event.PhoneID // those with which it has exchanged posts in this outage
	foundAt, servedAt time.Duration   // by View.clock; the second is when the phone last had a server
	joinedAt          time.Duration   // likewise, when it last did not await a first word
}

// Apart reports whether a group of phones that were in use is out of touch with this one's hub, and may be at work.
func (v *View) Apart() bool {
	if !v.hub {
		return v.uplink != nil && v.uplink.apart
	}
	return v.apart.lost || slices.ContainsFunc(v.peers, func(p *peer) bool { return p.apart && p.watch != nil && !v.lapsed(p) })
}

// apartFor is what a peer is told. Another hub is told only what this one has found, or a ring of them could keep that up for good.
func (v *View) apartFor(p *peer) bool {
	if p.feed.all {
		return v.hub && v.apart.lost
	}
	return v.hub && v.Apart()
}

func (v *View) measureApartness(s Situation) {
	a := &v.apart
	if !s.Serverless {
		*a = apartness{servedAt: v.clock, joinedAt: v.clock}
		return
	}
	if v.clock-a.foundAt < apartEvery {
		return
	}
	for _, p := range v.peers {
		if v.hub && p.watch != nil && !slices.Contains(a.hubs, p.Phone) {
			a.hubs = append(a.hubs, p.Phone)
		}
	}
	a.lost, a.foundAt = v.hub && slices.ContainsFunc(a.hubs, v.lostWithGroup), v.clock
	if !v.awaitsFirstWord() {
		a.joinedAt = v.clock
	}
	a.lost = a.lost || v.clock-a.joinedAt > behindAfter
}

// awaitsFirstWord reports whether a hub has subscribed at another, and has not caught up with that or any other. One that becomes a
// hub in a jam may stay so for minutes.
func (v *View) awaitsFirstWord() bool {
	isHeard := func(hub event.PhoneID) bool { return v.heard[hub].at > max(v.apart.servedAt, v.clock-apartAfter) }
	return v.hub && v.uplink != nil && v.uplink.watch.current < v.uplink.watch.first && !slices.ContainsFunc(v.apart.hubs, isHeard)
}

// lostWithGroup reports whether another hub has gone unheard in this outage, at about the same time as some phones in use that may
// be with it. Those are its members, and any of this hub's that have left. Powered ones are not counted, since they may be other hubs
// that were heard through it, and lost their power with it.
func (v *View) lostWithGroup(other event.PhoneID) bool {
	hub := v.heard[other]
	if hub.at <= v.apart.servedAt || v.clock-hub.at <= apartAfter {
		return false
	}
	group := 0
	for phone, h := range v.heard {
		withIt := h.through == other || h.through == phone && v.clock-h.at > leftAfter
		if withIt && phone != other && (hub.at-h.at).Abs() <= InTouchFor && inHand(v.cfg.Table.Row(phone)) {
			group++
		}
	}
	return group >= leastGroup
}

func inHand(row post.Row) bool { return !row.PutAway && !row.Fixed }
