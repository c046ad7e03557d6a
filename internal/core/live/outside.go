package live

import (
	"maps"
	"slices"

	"lifeboat/internal/format/post"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// A record that the API gave a server just before it went is on a few phones, and has no author to post it. Those phones
// say which chart it is on, so that an app which lacks it can tell.

// Outside is the position of a topic's last record from the API, as far as the phones in touch know. It may be zero.
func (v *View) Outside(topic post.Topic) event.Position { return v.outside[topic] }

// findOutside looks through what this phone holds, once in each outage.
func (v *View) findOutside() {
	if v.searched || !v.serverless || !v.hub && v.uplink == nil {
		return
	}
	v.searched = true
	for _, e := range v.cfg.Phone.Outside() {
		for _, topic := range v.chartTopics(&e.Event) {
			v.noteOutside(wire.Outside{Topic: topic, Position: e.Position})
		}
	}
}

func (v *View) noteOutside(o wire.Outside) {
	last, known := v.outside[o.Topic]
	if !last.Before(o.Position) || !known && len(v.outside) >= wire.MaxOutside {
		return
	}
	v.outside[o.Topic] = o.Position
	for _, p := range v.peers {
		p.feed.owesHeard = p.feed.owesHeard || p.feed.all || p.feed.topics[o.Topic]
	}
}

// outsideFor gives what a peer needs of those, and has not been sent.
func (v *View) outsideFor(p *peer) (list []wire.Outside) {
	f := &p.feed
	for _, topic := range slices.Sorted(maps.Keys(v.outside)) {
		if at := v.outside[topic]; f.toldOutside[topic] != at && (p == v.uplink || f.all || f.topics[topic]) {
			if f.toldOutside == nil {
				f.toldOutside = map[post.Topic]event.Position{}
			}
			f.toldOutside[topic] = at
			list = append(list, wire.Outside{Topic: topic, Position: at})
		}
	}
	return list
}
