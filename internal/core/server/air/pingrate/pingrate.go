// Package pingrate decides when idle phones are to ping less often.
//
// In a long rebuild the channel is full, and Wi-Fi charges for each turn however little it carries. A thousand phones'
// pings would take much of it.
//
// Its invariants:
//  1. Phones learn of a hush as they speak, so that starting one wakes none. They are told of its end at once.
//  2. A hush lasts only while much is still to come. If the server dies then, the next one has that much to fetch before
//     it needs the idle phones, and any phone that writes or sends notices at once.
//  3. A mirror is never hushed, since a spare must notice at once that its leader has gone.
package pingrate

import (
	"time"

	"lifeboat/internal/core/server/known/clients"
)

const (
	// WhileMissing is the fewest entries that must be still to come.
	WhileMissing = 200_000
	reviewEvery  = 50 * time.Millisecond
)

// A Hush is whether phones are to ping less often, and which have been told so. The zero value is off.
type Hush struct {
	phase
	reviewed time.Duration
	told     clients.Notes[*clients.Session, phase]
}

type phase struct{ on, long bool }

// On reports whether there is a hush.
func (h *Hush) On() bool { return h.on }

// LongRebuild reports whether one that began a hush has yet to end.
func (h *Hush) LongRebuild() bool { return h.long }

// Review starts or ends the hush now and then, by how many entries are still to come. It returns the sessions that must
// be told of its end.
func (h *Hush) Review(now time.Duration, table *clients.Table, rebuilding bool, toCome func() int) (wake []*clients.Session) {
	if now-h.reviewed < reviewEvery {
		return nil
	}
	h.reviewed = now
	h.on = toCome() >= WhileMissing
	if h.long = h.on || h.long && rebuilding; h.on {
		return nil
	}
	for _, client := range table.All {
		if c := client.Session; c != nil && h.told.Of(c).on {
			wake = append(wake, c)
		}
	}
	return wake
}

// Untold reports whether a session has yet to hear that a long rebuild has begun, or ended. An app that is in use always has
// something to say, and never pings.
func (h *Hush) Untold(c *clients.Session) bool {
	return c.Client.Mirror == nil && *h.told.Of(c) != h.phase
}

// Tell is what to say to a session, which is taken to have been told.
func (h *Hush) Tell(c *clients.Session) (hushed bool) {
	if c.Client.Mirror == nil {
		*h.told.Of(c) = h.phase
	}
	return h.told.Of(c).on
}
