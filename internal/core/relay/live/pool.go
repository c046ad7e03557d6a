package live

import (
	"cmp"
	"maps"
	"slices"

	"lifeboat/internal/format/post"
	"lifeboat/internal/model/event"
)

const (
	// A hub keeps the whole site's posts, and any other phone only its ward's.
	hubBytes    = 48 << 20
	memberBytes = 12 << 20
	// itemOverhead is about what a post takes in memory beyond its own bytes.
	itemOverhead = 128
	// maxTopics bounds how many topics are remembered, most of them only as having been cut.
	maxTopics = 1 << 16
)

// An Item is a post that has been checked. It never changes.
type Item struct {
	post       post.Post
	id         event.ID
	hash, mark uint64
	second     int64 // when it was written, by its author's clock in Unix seconds; this only orders posts
	topics     []post.Topic
}

func (it *Item) compare(other *Item) int {
	return cmp.Or(cmp.Compare(it.second, other.second), cmp.Compare(it.hash, other.hash))
}

func (it *Item) size() int { return len(it.post) + itemOverhead }

// A pool is the posts that a phone has in memory.
type pool struct {
	topics map[post.Topic]*thread
	places map[uint64]uint8 // by a post's hash, how many threads have it
	bytes  int
	added  uint64 // counts the posts that have been added
	allCut bool   // it no longer knows which topics are cut
}

// A thread is the posts of one topic.
type thread struct {
	items   []*Item // the oldest first
	touched uint64  // the pool's count when the last was added
	cut     bool
}

func newPool() pool { return pool{topics: map[post.Topic]*thread{}, places: map[uint64]uint8{}} }

func (p *pool) has(hash uint64) bool { return p.places[hash] > 0 }

func (p *pool) thread(topic post.Topic) *thread {
	if p.topics[topic] == nil {
		p.topics[topic] = &thread{}
	}
	return p.topics[topic]
}

// of gives a topic's posts, the oldest first. The slice is valid until the pool changes.
func (p *pool) of(topic post.Topic) []*Item {
	if t := p.topics[topic]; t != nil {
		return t.items
	}
	return nil
}

func (p *pool) isCut(topic post.Topic) bool {
	return p.allCut || p.topics[topic] != nil && p.topics[topic].cut
}

func (p *pool) add(it *Item) {
	p.added++
	p.bytes += it.size()
	p.places[it.hash] = uint8(len(it.topics))
	for _, topic := range it.topics {
		t := p.thread(topic)
		i, _ := slices.BinarySearchFunc(t.items, it, (*Item).compare)
		t.items, t.touched = slices.Insert(t.items, i, it), p.added
	}
}

// remove forgets a post, and any topic that has no other.
func (p *pool) remove(it *Item) {
	p.bytes -= it.size()
	delete(p.places, it.hash)
	for _, topic := range it.topics {
		t := p.thread(topic)
		if t.items = slices.DeleteFunc(t.items, func(other *Item) bool { return other == it }); len(t.items) == 0 {
			delete(p.topics, topic)
		}
	}
}

// byRecency lists the topics, from the one that last had a post.
func (p *pool) byRecency() []post.Topic {
	return slices.SortedFunc(maps.Keys(p.topics), func(a, b post.Topic) int {
		return cmp.Or(cmp.Compare(p.topics[b].touched, p.topics[a].touched), cmp.Compare(a, b))
	})
}

func (p *pool) overfull(room int) bool { return p.bytes > room || len(p.topics) > maxTopics }

// trim cuts each topic down to its limit. If the pool is still too large, it empties the topics that have been idle
// longest, which are mostly those of patients who have left.
func (p *pool) trim(room int) {
	for topic, t := range p.topics {
		p.shorten(t, topic.Limit())
	}
	if !p.overfull(room / 8 * 7) {
		return
	}
	tooMany := len(p.topics) > maxTopics
	for _, topic := range slices.Backward(p.byRecency()) {
		forget := tooMany && len(p.topics) > maxTopics/2
		if forget || p.bytes > room/4*3 {
			p.shorten(p.topics[topic], 0)
		}
		if forget {
			delete(p.topics, topic)
			p.allCut = true
		}
	}
}

// shorten drops all but so many of a thread's newest posts.
func (p *pool) shorten(t *thread, keep int) {
	extra := len(t.items) - keep
	if extra <= 0 {
		return
	}
	for _, it := range t.items[:extra] {
		if p.places[it.hash]--; p.places[it.hash] == 0 {
			delete(p.places, it.hash)
			p.bytes -= it.size()
		}
	}
	t.items, t.cut = append([]*Item(nil), t.items[extra:]...), true
}
