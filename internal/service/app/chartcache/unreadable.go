package chartcache

import (
	"errors"

	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

// A failure is why a stored chart could not be read at the last try.
type failure struct {
	err       error
	refetched bool // the server has given the chart since, and that is in its tray
}

func (c *Cache) noteRead(entity event.Entity, err error) {
	if errors.Is(err, store.ErrUnreadable) {
		c.failures[entity] = failure{err: err, refetched: c.failures[entity].refetched}
	} else if c.Unreadable(entity) {
		delete(c.failures, entity)
		c.changed(entity, nil)
	}
}

// Unreadable reports whether the last try to read a chart failed. It is reported as changed when a try succeeds.
func (c *Cache) Unreadable(entity event.Entity) bool { return c.failures[entity].err != nil }

// Retry reads again a few of the charts that could not be read. Each failure may take the disk a long time.
func (c *Cache) Retry() {
	failuresLeft := 4
	for entity := range c.failures {
		if _, err := c.frames(c.cards[entity]); err != nil {
			failuresLeft--
		}
		if failuresLeft == 0 {
			return
		}
	}
}

// Read is History for a fold whose result is kept. It fails where History would give only the end of a chart.
func (c *Cache) Read(entity event.Entity) ([]event.Entry, error) {
	history := c.ToFold(entity)
	if f := c.failures[entity]; f.err != nil && !f.refetched {
		return nil, f.err
	}
	return history, nil
}
