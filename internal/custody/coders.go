package custody

import (
	"slices"
	"sync"

	"lifeboat/internal/run"
	"lifeboat/internal/share"
	"lifeboat/internal/stock"
)

// codersBytes is how much of the history is kept ready to code. It has room for all that closes in a shift.
const codersBytes = 16 << 20

// PageCoders makes the shares of each layer of one page, or those of one large body.
type PageCoders [share.LayerCount]*share.Coder

// Coders reads and wraps a page once for all the phones that want its shares at about the same time. It is safe for
// concurrent use.
type Coders struct {
	read func(stock.Item) (run.Run, error)

	mu     sync.Mutex
	recent []*coded // the least recently used first
	bytes  int
}

type coded struct {
	item   stock.Item
	coders func() (PageCoders, error)
}

// NewCoders takes a function that is safe on any goroutine.
func NewCoders(read func(stock.Item) (run.Run, error)) *Coders { return &Coders{read: read} }

// Of gives a page's coders. A failed read is not remembered.
func (c *Coders) Of(page stock.Item) (PageCoders, error) {
	entry := c.use(page)
	coders, err := entry.coders()
	if err != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.take(page)
	}
	return coders, err
}

func (c *Coders) use(page stock.Item) *coded {
	c.mu.Lock()
	defer c.mu.Unlock()
	entry := c.take(page)
	if entry == nil {
		entry = &coded{item: page, coders: sync.OnceValues(func() (PageCoders, error) { return c.wrap(page) })}
	}
	for len(c.recent) > 0 && c.bytes+page.Size > codersBytes {
		c.take(c.recent[0].item)
	}
	c.recent = append(c.recent, entry)
	c.bytes += page.Size
	return entry
}

// take removes a page's entry from the list, and returns it if there was one.
func (c *Coders) take(page stock.Item) *coded {
	i := slices.IndexFunc(c.recent, func(entry *coded) bool { return entry.item.Key == page.Key })
	if i < 0 {
		return nil
	}
	entry := c.recent[i]
	c.recent = slices.Delete(c.recent, i, i+1)
	c.bytes -= entry.item.Size
	return entry
}

func (c *Coders) wrap(page stock.Item) (coders PageCoders, err error) {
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
