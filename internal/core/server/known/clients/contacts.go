package clients

import (
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"time"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

const contactPrefix = "sc"

// Contacts keeps, on a server's own disk, when each phone last came or left. Checkpoints have such times too, but they
// are minutes apart, and none is signed in a rebuild or with gaps.
type Contacts struct {
	store   store.Store
	earlier map[event.PhoneID]int64 // as they were when it was opened, in Unix milliseconds
	latest  int64                   // of those
}

// OpenContacts reads what earlier runs have stored. It does without any that it cannot read.
func OpenContacts(st store.Store) *Contacts {
	c := &Contacts{store: st, earlier: map[event.PhoneID]int64{}}
	for _, key := range slices.Sorted(maps.Keys(st.List())) {
		var at int64
		if line, is := strings.CutPrefix(key, contactPrefix); is && len(line) == 4 && pack.Load(st, key, &at) == nil {
			c.earlier[event.PhoneID(binary.BigEndian.Uint32([]byte(line)))] = at
			c.latest = max(c.latest, at)
		}
	}
	return c
}

// Keep stores a phone's last contact.
func (c *Contacts) Keep(h *Client) {
	if h.Mirror == nil {
		c.store.Put(string(binary.BigEndian.AppendUint32([]byte(contactPrefix), uint32(h.Member.Line))), pack.Record(h.Contact))
	}
}

// SilentBetween is when an earlier run last heard a line, and when it last heard any. Both are zero if none stored the line's.
func (c *Contacts) SilentBetween(line event.PhoneID) (heard, until time.Time) {
	at, stored := c.earlier[line]
	if !stored {
		return heard, until
	}
	return time.UnixMilli(at).UTC(), time.UnixMilli(c.latest).UTC()
}
