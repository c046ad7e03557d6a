package chartcache

import (
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/silence"
)

// An Assurance is a server's word that a list had the site's records up to some time.
type Assurance struct {
	AsOf     int64  // Unix milliseconds; zero if no server has given its word
	Standing string // the site's at that time, which says whether any earlier records were missing or on unheard phones

	Term     event.Term        // of the server that gave it
	Silences []silence.Silence `cbor:"Silent"` // as in wire.List

	// These are how releases 0.7.0 and 0.8.0 stored their silences.
	UnheardBefore int64        `cbor:",omitempty"`
	OldSilences   []oldSilence `cbor:"Silences,omitempty"`
}

type oldSilence struct {
	_           struct{} `cbor:",toarray"`
	Phone       event.PhoneID
	Ward        string
	Knew, Until int64
	Held        event.Entity
	Opened      []byte
}

// Assurance is the last one that the cache was given.
func (c *Cache) Assurance() Assurance {
	a := *c.read.Assurance
	if a.UnheardBefore != 0 {
		a.Silences = []silence.Silence{silence.AfterOutage(a.UnheardBefore)}
	}
	for _, s := range a.OldSilences {
		a.Silences = append(a.Silences, silence.Silence{Phone: s.Phone, Ward: s.Ward, Knew: s.Knew, Until: s.Until, Held: s.Held})
	}
	a.UnheardBefore, a.OldSilences = 0, nil
	return a
}

// Assure replaces it.
func (c *Cache) Assure(a Assurance) { c.read.Assurance = &a }

// HasPassed is Reaches, for a position that the server may only have known of, and never held.
func (c *Cache) HasPassed(at event.Position) bool {
	listed := c.list.Header.Edition.Term > at.Term || !c.listedThrough().Before(at)
	return listed || c.Reaches(at)
}
