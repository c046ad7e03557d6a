package live

import (
	"cmp"
	"slices"

	"lifeboat/internal/format/post"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// A record that a server saved just before it went is on a few phones, and may have no author to post it: it came from the
// API, or its phone is off. Those that hold it say which topics it is on, so that an app which lacks it can tell, and fetch it.

// outsideRecords is what a phone knows of those.
type outsideRecords struct {
	byTopic map[post.Topic][]wire.Outside
	count   int
	// searched is the positions of which it knows every such record. Most phones hold the same ones, so a phone looks
	// through only those that its hub has not had searched, and each record crosses the air about once.
	searched, searchedForHub event.Spans
	due                      bool // it has yet to look, since it last had a server or found a new hub
}

func newOutsideRecords() outsideRecords {
	return outsideRecords{byTopic: map[post.Topic][]wire.Outside{}, due: true}
}

// Outside gives each author's last such record on a topic, as far as the phones in touch know.
func (v *View) Outside(topic post.Topic) []wire.Outside {
	return slices.Clone(v.outside.byTopic[topic])
}

// OutsideOnScreens is Outside for every topic that the screens rest on, in no order.
func (v *View) OutsideOnScreens() (all []wire.Outside) {
	for topic, known := range v.outside.byTopic {
		if v.screens.topics[topic] {
			all = append(all, known...)
		}
	}
	return all
}

// findOutside looks through what this phone holds.
func (v *View) findOutside() {
	o := &v.outside
	if !o.due || !v.serverless || !v.author.ready || !v.hub && v.uplink == nil {
		return
	}
	except := o.searched
	if !v.hub {
		except = except.Union(o.searchedForHub)
	}
	records, searched := v.cfg.Phone.Outside(except)
	for _, e := range records {
		for _, topic := range v.Topics(&e.Event) {
			if topic.Class() != post.Routine {
				v.noteOutside(wire.Outside{Topic: topic, Position: e.Position, ID: e.ID})
			}
		}
	}
	v.noteProgress()
	o.searched, o.due = o.searched.Union(searched), false
	if v.uplink != nil && len(searched) > 0 {
		v.uplink.feed.owesHeard = true
	}
}

// noteProgress takes the API's last records from the table, where the last server put them.
func (v *View) noteProgress() {
	for _, o := range v.cfg.Table.Progress().Outside {
		v.noteOutside(o)
	}
}

func (v *View) takeOutside(p *peer, news *wire.PostsNews) {
	for _, o := range news.Outside {
		p.feed.learnsOutside(o)
		v.noteOutside(o)
	}
	switch {
	case news.Yours != nil: // it has not sent those records, but only says that it has no need of them
		v.outside.searchedForHub = news.Searched
	case v.hub && len(v.outside.searched) < wire.MaxOutside:
		v.outside.searched = v.outside.searched.Union(news.Searched)
	}
}

func (v *View) noteOutside(o wire.Outside) {
	known := v.outside.byTopic[o.Topic]
	switch i := slices.IndexFunc(known, func(k wire.Outside) bool { return k.ID.Phone == o.ID.Phone }); {
	case i >= 0 && known[i].Position.Before(o.Position):
		known[i] = o
	case i < 0 && v.outside.count < wire.MaxOutside:
		v.outside.byTopic[o.Topic] = append(known, o)
		v.outside.count++
	default:
		return
	}
	for _, p := range v.peers {
		p.feed.owesHeard = p.feed.owesHeard || p.feed.all
		p.feed.owesOutside = p.feed.owesOutside || p.feed.topics[o.Topic]
	}
}

// addOutside puts in a batch's news what a peer needs of those, and is not known to have.
func (v *View) addOutside(p *peer, news *wire.PostsNews) {
	f, needsAll := &p.feed, p == v.uplink || p.feed.all
	for topic, known := range v.outside.byTopic {
		if !needsAll && !f.topics[topic] {
			continue
		}
		for _, o := range known {
			if f.learnsOutside(o) {
				news.Outside = append(news.Outside, o)
			}
		}
	}
	slices.SortStableFunc(news.Outside, func(a, b wire.Outside) int { return cmp.Compare(a.Topic, b.Topic) })
	if needsAll && !slices.Equal(f.hasSearched, v.outside.searched) {
		news.Searched, f.hasSearched = v.outside.searched, v.outside.searched
	}
}

// learnsOutside notes that a peer has one, and reports whether that is new.
func (f *feed) learnsOutside(o wire.Outside) (isNew bool) {
	if f.hasOutside == nil || len(f.hasOutside) > 2*wire.MaxOutside {
		f.hasOutside = map[wire.Outside]bool{}
	}
	isNew, f.hasOutside[o] = !f.hasOutside[o], true
	return isNew
}
