package chartcache

import (
	"fmt"
	"strings"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// Saves are far apart, since the engine's runs give again what came after the last. They do not have a colleague's
// record, and may have only the index of one of the phone's own. So each of those is stored as it arrives, until the next save.

const arrivalPrefix = "arrival/"

type arrival struct {
	_     struct{} `cbor:",toarray"`
	Event []byte
	Post  bool
	Ours  []bool // of a post: which of its entities are followed in full
}

// arrivals counts those since the last save.
type arrivals struct {
	stored   int
	fetched  int // charts; see fetched.go
	unfiled  int // the first so many of those are from before this start
	unsynced bool
}

func arrivalKey(n int) string { return fmt.Sprint(arrivalPrefix, n) }

// NeededAtOpen picks the records that must be readable before a cache is opened, or its next save would write over them.
func NeededAtOpen(key string) bool { return !strings.HasPrefix(key, chartPrefix) }

func (c *Cache) storeArrival(a arrival) {
	c.store.Put(arrivalKey(c.arrivals.stored), pack.Record(a))
	c.arrivals.stored++
	c.arrivals.unsynced = true
}

// TakeUnsynced reports whether records have arrived since it was last called. The store should then be synced.
func (c *Cache) TakeUnsynced() (unsynced bool) {
	unsynced, c.arrivals.unsynced = c.arrivals.unsynced, false
	return unsynced
}

// Resume must follow Open on a store that has been used. It files again what had arrived since the last save.
func (c *Cache) Resume(self event.PhoneID, now int64) {
	c.mend(self)
	for key := range c.store.List() {
		var n int
		if _, err := fmt.Sscanf(key, arrivalPrefix+"%d", &n); err == nil {
			c.arrivals.stored = max(c.arrivals.stored, n+1)
		} else if _, err := fmt.Sscanf(key, fetchedPrefix+"%d", &n); err == nil {
			c.arrivals.fetched = max(c.arrivals.fetched, n+1)
		}
	}
	c.arrivals.unfiled = c.arrivals.fetched
	for n := range c.arrivals.stored {
		var a arrival
		if pack.Load(c.store, arrivalKey(n), &a) != nil {
			continue // it is damaged, which the store reports
		}
		r := event.NewReader(a.Event)
		switch e := r.Event(); {
		case !a.Post:
			c.RefileWrite(e, now)
		case c.filePost(e, now, a.Ours) && e.ID.Phone == self:
			c.NoteOwnPost(e.ID)
		}
	}
}

// dropArrivals follows a save that has left nothing out.
func (c *Cache) dropArrivals() {
	for n := range c.arrivals.stored {
		c.store.Delete(arrivalKey(n))
	}
	for n := c.arrivals.unfiled; n < c.arrivals.fetched; n++ {
		c.store.Delete(fetchedKey(n))
	}
	c.arrivals.stored, c.arrivals.fetched = 0, c.arrivals.unfiled
}
