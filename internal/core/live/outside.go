package live

import (
	"cmp"
	"slices"

	"lifeboat/internal/format/post"
	"lifeboat/internal/format/wire"
)

// A record that a server saved just before it went is on a few phones, and may have no author to post it: it came from the
// API, or its phone is off. Those that hold it say which chart it is on, so that an app which lacks it can tell.

// Outside gives each author's last such record on a topic, as far as the phones in touch know.
func (v *View) Outside(topic post.Topic) []wire.Outside { return slices.Clone(v.outside[topic]) }

// findOutside looks through what this phone holds, once in each outage.
func (v *View) findOutside() {
	if v.searched || !v.serverless || !v.hub && v.uplink == nil {
		return
	}
	v.searched = true
	for _, e := range v.cfg.Phone.Outside() {
		for _, topic := range v.chartTopics(&e.Event) {
			v.noteOutside(wire.Outside{Topic: topic, Position: e.Position, ID: e.ID})
		}
	}
}

func (v *View) noteOutside(o wire.Outside) {
	known := v.outside[o.Topic]
	switch i := slices.IndexFunc(known, func(k wire.Outside) bool { return k.ID.Phone == o.ID.Phone }); {
	case i >= 0 && known[i].Position.Before(o.Position):
		known[i] = o
	case i < 0 && v.outsides < wire.MaxOutside:
		v.outside[o.Topic] = append(known, o)
		v.outsides++
	default:
		return
	}
	for _, p := range v.peers {
		p.feed.owesHeard = p.feed.owesHeard || p.feed.all || p.feed.topics[o.Topic]
	}
}

// outsideFor gives what a peer needs of those, and is not known to have.
func (v *View) outsideFor(p *peer) (list []wire.Outside) {
	f := &p.feed
	for topic, known := range v.outside {
		if p != v.uplink && !f.all && !f.topics[topic] {
			continue
		}
		for _, o := range known {
			if f.learnsOutside(o) {
				list = append(list, o)
			}
		}
	}
	slices.SortStableFunc(list, func(a, b wire.Outside) int { return cmp.Compare(a.Topic, b.Topic) })
	return list
}

// learnsOutside notes that a peer has one, and reports whether that is new.
func (f *feed) learnsOutside(o wire.Outside) (isNew bool) {
	if f.hasOutside == nil || len(f.hasOutside) > 2*wire.MaxOutside {
		f.hasOutside = map[wire.Outside]bool{}
	}
	isNew, f.hasOutside[o] = !f.hasOutside[o], true
	return isNew
}
