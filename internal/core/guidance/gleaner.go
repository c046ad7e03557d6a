package guidance

import (
	"slices"

	"lifeboat/internal/core/clients"
	"lifeboat/internal/core/history"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/model/event"
)

// A Gleaner takes out of snapshots the entries whose pages have been written off. A server signed each with its position
// and its body, and nothing else has them any more, so they are sealed again and join the history.
type Gleaner struct {
	history    *history.History
	offers     *Offers
	consultant *Consultant

	own     gleaned // from the snapshots that the consultant has
	ownFrom int     // how many it had taken
	phones  clients.Notes[*clients.Client, gleaned]
}

// gleaned is what was found in a snapshot.
type gleaned struct {
	writtenOff event.Spans // when it was looked at
	found      event.Spans
}

// NewGleaner has looked at nothing yet.
func NewGleaner(h *history.History, offers *Offers, consultant *Consultant) *Gleaner {
	return &Gleaner{history: h, offers: offers, consultant: consultant}
}

// Own gives the entries to seal from the snapshots that the rebuild took, once after each change. The ledger must have
// caught up with the stored runs.
func (g *Gleaner) Own() []event.Entry {
	c := g.consultant
	if slices.Equal(g.own.writtenOff, g.history.Roster.WrittenOff()) && g.ownFrom == c.snapshots {
		return nil
	}
	g.ownFrom = c.snapshots
	guide := c.Guide()
	if len(guide.Snapshot().Covers) == 0 && !c.firstGuide.Revoked(g.history.Roster) {
		guide = c.firstGuide
	}
	return g.glean(&g.own, guide.Snapshot())
}

// Wanted is a phone's snapshot, if that may have entries which would go when the phone erases itself.
func (g *Gleaner) Wanted(phone *clients.Client) (wanted directory.Holding, _ bool) {
	_, lost := g.history.Missing()
	wanted.Snapshot = g.offers.Of(phone).Snapshot
	wanted.Sections = g.offers.Of(phone).Sections
	return wanted, lost > 0 && len(wanted.Snapshot) > 0 && !slices.Equal(g.phones.Of(phone).writtenOff, g.history.Roster.WrittenOff())
}

// Take gives the entries to seal from a phone's answer. If that has no snapshot, one is still wanted.
func (g *Gleaner) Take(from *clients.Client, parts []directory.Part) []event.Entry {
	if len(parts) == 0 {
		return nil
	}
	parts = slices.DeleteFunc(parts, func(p directory.Part) bool { return !p.Genuine(g.history.Roster) })
	guide := directory.Guide{}.With(g.consultant.key.Unlock(parts...))
	return g.glean(g.phones.Of(from), guide.Snapshot())
}

// Found is the written-off positions that a phone's snapshot has.
func (g *Gleaner) Found(phone *clients.Client) event.Spans { return g.phones.Of(phone).found }

// glean gives those that are not held, in order of position.
func (g *Gleaner) glean(note *gleaned, snapshot *directory.Snapshot) []event.Entry {
	h := g.history
	*note = gleaned{writtenOff: h.Roster.WrittenOff()}
	entries := snapshot.Within(note.writtenOff.Intersect(h.Extent))
	for i := range entries {
		note.found = note.found.Extend(entries[i].Position.Span())
	}
	return slices.DeleteFunc(entries, func(e event.Entry) bool { return h.Ledger.Holds(e.Position) })
}
