package chartcache

import "lifeboat/internal/model/event"

// An Assurance is a server's word that a list had the site's records up to some time.
type Assurance struct {
	AsOf     int64  // Unix milliseconds; zero if no server has given its word
	Standing string // the site's at that time, which says whether any earlier records were missing or on unheard phones

	Term          event.Term // of the server that gave it
	UnheardBefore int64      // as in wire.List
}

// Assurance is the last one that the cache was given.
func (c *Cache) Assurance() Assurance { return *c.read.Assurance }

// Assure replaces it.
func (c *Cache) Assure(a Assurance) { c.read.Assurance = &a }
