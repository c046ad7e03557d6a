package live

import (
	"slices"
	"sort"

	"lifeboat/internal/format/post"
	"lifeboat/internal/format/wire"
)

// Two phones' posts of a topic mostly differ in the newest few. So a digest's newest mark sums up newestMark posts, and each
// older one markGrowth times as many, up to largestMark. That bounds what one difference costs: two full topics nearly always
// differ in their oldest posts.
const (
	newestMark  = 8
	markGrowth  = 4
	largestMark = 64
)

// digest sums up the pool's posts of a topic.
func (p *pool) digest(topic post.Topic) wire.Digest {
	d := wire.Digest{Topic: topic}
	for items, size := p.of(topic), newestMark; len(items) > 0; size = min(size*markGrowth, largestMark) {
		if len(d.Marks) == wire.MaxMarks-1 { // the topic is far over its limit
			size = len(items)
		}
		from := countThrough(items, items[max(0, len(items)-size)].second-1)
		d.Marks = append(d.Marks, markOf(items[from:], items[len(items)-1].second))
		items = items[:from]
	}
	slices.Reverse(d.Marks)
	return d
}

// countThrough counts the posts that are dated no later than some second.
func countThrough(items []*Item, second int64) int {
	return sort.Search(len(items), func(i int) bool { return items[i].second > second })
}

func markOf(items []*Item, through int64) wire.Mark {
	mark := wire.Mark{Through: through, Count: len(items)}
	for _, it := range items {
		mark.Sum ^= uint32(it.hash)
	}
	return mark
}

// compare gives the posts that a digest's maker may lack, the oldest first. It also reports whether that phone is sure to
// have some that the pool lacks.
func (p *pool) compare(d wire.Digest) (lacked []*Item, behind bool) {
	items := p.of(d.Topic)
	for _, theirs := range d.Marks {
		n := countThrough(items, theirs.Through)
		if markOf(items[:n], theirs.Through) != theirs {
			lacked = append(lacked, items[:n]...)
			behind = behind || theirs.Count >= n
		}
		items = items[n:]
	}
	return append(lacked, items...), behind
}
