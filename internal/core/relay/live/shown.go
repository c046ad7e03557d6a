package live

import (
	"slices"
	"time"

	"lifeboat/internal/format/post"
	"lifeboat/internal/format/wire"
)

// When a server dies, authors post their last saved writes again, since nobody knows which apps it had shown them to.
// It had shown nearly all, and sending them again would take seconds of air just as every phone needs it. So a phone names
// those to its hub.

// shownFor is a little longer than authors keep a saved write for posting.
const shownFor = 15 * time.Second

// shownPosts is those that a server has lately given the screens, the oldest first.
type shownPosts []shownPost

type shownPost struct {
	mark   uint64
	topics []post.Topic // those of its topics that the screens had then
	at     time.Duration
}

func (s *shownPosts) add(it *Item, wanted map[post.Topic]bool, now time.Duration) {
	for len(*s) >= wire.MaxShown || len(*s) > 0 && now-(*s)[0].at > shownFor {
		*s = (*s)[1:]
	}
	if topics := slices.DeleteFunc(slices.Clone(it.topics), func(t post.Topic) bool { return !wanted[t] }); len(topics) > 0 {
		*s = append(*s, shownPost{it.mark, topics, now})
	}
}

// keepTo forgets the posts of topics that the screens have dropped, since the app may have dropped those posts too.
func (s *shownPosts) keepTo(wanted map[post.Topic]bool) {
	*s = slices.DeleteFunc(*s, func(p shownPost) bool {
		return slices.ContainsFunc(p.topics, func(t post.Topic) bool { return !wanted[t] })
	})
}

func (s shownPosts) marks() (marks []uint64) {
	for _, p := range s {
		marks = append(marks, p.mark)
	}
	return marks
}

// noteShown is the hub's side. It holds only until the subscriber drops a topic.
func (f *feed) noteShown(w *wire.Watch) {
	if len(w.Shown)+len(w.Drop) > 0 {
		f.shown = map[uint64]bool{}
	}
	for _, mark := range w.Shown {
		f.shown[mark] = true
	}
}
