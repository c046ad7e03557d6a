package shareplan

import (
	"container/list"
	"sync"
	"time"

	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
)

const (
	// leastCodersBytes is how much of the history can always be ready to code. It has room for all that closes in a shift.
	leastCodersBytes = 16 << 20
	// Wrapping a page takes longer than coding one phone's share of it. Phones that are new to a site each go through
	// all its pages, so the more phones there are, the more of the pages are worth keeping ready.
	codersBytesPerPhone = 192 << 10
	// A page that no phone has wanted for this long is let go.
	keepCodersFor = time.Minute
)

// PageCoders makes the shares of each layer of one page, or those of one large body.
type PageCoders [share.LayerCount]*share.Coder

// Coders reads and wraps a page once for all the phones that want its shares at about the same time. It is safe for
// concurrent use.
type Coders struct {
	read func(runstore.Item) (run.Run, error)

	mu     sync.Mutex
	recent list.List // of *coded, the least recently used first
	byKey  map[string]*list.Element
	bytes  int
	limit  int
	now    time.Duration
}

type coded struct {
	item   runstore.Item
	coders func() (PageCoders, error)
	usedAt time.Duration
}

// NewCoders takes a function that is safe on any goroutine.
func NewCoders(read func(runstore.Item) (run.Run, error)) *Coders {
	return &Coders{read: read, byKey: map[string]*list.Element{}, limit: leastCodersBytes}
}

// Tend takes the time and how many phones are on the site, and lets go of the pages that are no longer wanted.
func (c *Coders) Tend(now time.Duration, phones int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.now = now
	c.limit = max(leastCodersBytes, phones*codersBytesPerPhone)
	for c.recent.Len() > 0 && now-c.oldest().usedAt > keepCodersFor {
		c.take(c.oldest().item)
	}
}

// Of gives a page's coders. A failed read is not remembered.
func (c *Coders) Of(page runstore.Item) (PageCoders, error) {
	entry := c.use(page)
	coders, err := entry.coders()
	if err != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.take(page)
	}
	return coders, err
}

func (c *Coders) use(page runstore.Item) *coded {
	c.mu.Lock()
	defer c.mu.Unlock()
	entry := c.take(page)
	if entry == nil {
		entry = &coded{item: page, coders: sync.OnceValues(func() (PageCoders, error) { return c.wrap(page) })}
	}
	for c.recent.Len() > 0 && c.bytes+page.Size > c.limit {
		c.take(c.oldest().item)
	}
	entry.usedAt = c.now
	c.byKey[page.Key] = c.recent.PushBack(entry)
	c.bytes += entry.item.Size
	return entry
}

func (c *Coders) oldest() *coded { return c.recent.Front().Value.(*coded) }

// take removes a page's entry from the list, and returns it if there was one.
func (c *Coders) take(page runstore.Item) *coded {
	element := c.byKey[page.Key]
	if element == nil {
		return nil
	}
	entry := c.recent.Remove(element).(*coded)
	delete(c.byKey, page.Key)
	c.bytes -= entry.item.Size
	return entry
}

func (c *Coders) wrap(page runstore.Item) (coders PageCoders, err error) {
	r, err := c.read(page)
	if err != nil {
		return coders, err
	}
	if page.IsLarge() {
		coders[share.Large] = share.NewCoder(r, share.Large)
		return coders, nil
	}
	for _, layer := range share.Layers {
		coders[layer] = share.NewCoder(r, layer)
	}
	return coders, nil
}
