package reclaim

import (
	"errors"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// A Proof tells a holder which of its released stretches have the very writes that the history has.
type Proof struct {
	To     *clients.Session
	Answer *wire.ProvedCarried
}

// Prove returns a job that checks each stretch's signatures against the server's own writes. One whose writes cannot be read
// is said to differ. Its holder then hands it over, and it is compared write by write.
func (b *Books) Prove(c *clients.Session, m *wire.ProveCarried, keysFor func(stretch.Ranges) Keys) (func() Proof, error) {
	if len(m.Stretches) > wire.MaxProvedStretches {
		return nil, errors.New("too many stretches to prove")
	}
	var ids stretch.Ranges
	reads := make([]func() []event.Event, len(m.Stretches))
	for i, s := range m.Stretches {
		if !s.IDs.Valid() || s.IDs.Len() > stretch.MaxWrites {
			return nil, stretch.ErrMalformed
		}
		ids = ids.Union(stretch.Ranges{s.IDs})
		reads[i] = b.reader(s.IDs)
	}
	keys := keysFor(ids)
	return func() Proof {
		answer := &wire.ProvedCarried{}
		for i, s := range m.Stretches {
			if author, known := keys.Authors[s.IDs.Phone]; known && s.SignedAs(keys.Site, author, reads[i]()) {
				answer.Same = append(answer.Same, s.Mark())
			} else {
				answer.Differing = append(answer.Differing, s.Mark())
			}
		}
		return Proof{c, answer}
	}, nil
}

// reader returns a function, safe on any goroutine, that gives those of some writes that can be read, as their author made them.
func (b *Books) reader(ids stretch.Range) func() []event.Event {
	var lots stretch.Lots
	for id, at := range b.history.HeldOf(ids) {
		lots = lots.With(id, at)
	}
	var reads []func() ([]event.Entry, error)
	for _, lot := range lots {
		for piece := range (event.Spans{lot.Span()}).ByPage() {
			read, _ := b.history.Ledger.Reader(piece)
			reads = append(reads, read)
		}
	}
	return func() (events []event.Event) {
		for _, read := range reads {
			entries, _ := read()
			for i := range entries {
				events = append(events, *entries[i].AsWritten())
			}
		}
		return events
	}
}
