package live

import (
	"errors"

	"lifeboat/internal/format/post"
	"lifeboat/internal/model/event"
)

var errUntrusted = errors.New("a post by a phone that is revoked, or not on the roster")

// take checks a post that a peer has sent, and keeps it if it is new.
func (v *View) take(from *peer, p post.Post, fresh bool) error {
	hash := p.Hash()
	if v.pool.has(hash) {
		return nil
	}
	it, err := v.Shortcuts.check(hash, func() (*Item, error) { return v.check(p) })
	switch {
	case err == nil:
		v.add(from, it, fresh)
	case errors.Is(err, errUntrusted): // the peer may not know of the revocation, and an operator may yet dismiss it
		for _, topic := range it.topics {
			v.noteCut(from, topic)
		}
	default:
		return err
	}
	return nil
}

func (s Shortcuts) check(hash uint64, check func() (*Item, error)) (*Item, error) {
	if s.Check != nil {
		return s.Check(hash, check)
	}
	return check()
}

// check gives an item with errUntrusted too, which is good only for its topics.
func (v *View) check(p post.Post) (*Item, error) {
	e, err := p.Event()
	if err != nil {
		return nil, err
	}
	switch key, trusted := v.cfg.KeyOf(e.ID.Phone); {
	case !trusted:
		return v.item(p, &e), errUntrusted
	case !p.SignedBy(v.cfg.Site, key):
		return nil, post.ErrForged
	}
	return v.item(p, &e), nil
}

func (v *View) item(p post.Post, e *event.Event) *Item {
	return &Item{post: p, id: e.ID, hash: p.Hash(), mark: p.Mark(), second: e.Time / 1000, topics: v.Topics(e)}
}

// add keeps a post, and queues it for the screens and the peers that subscribe to it. from is nil for the phone's own.
func (v *View) add(from *peer, it *Item, fresh bool) {
	if len(it.topics) == 0 || v.pool.has(it.hash) {
		return
	}
	v.pool.add(it)
	v.keepUntil = v.time.Now + keepFor
	v.screens.offer(it)
	for _, p := range v.peers {
		if p != from && p.feed.wants(it) && !p.feed.shown[it.mark] {
			p.feed.queue(it, fresh)
		}
	}
	if v.hub && !v.onServer && fresh {
		v.noteLatest(it)
	}
	if s := v.server; s != nil && s.bridging && fresh && from != &s.peer {
		s.queue(it)
	}
}
