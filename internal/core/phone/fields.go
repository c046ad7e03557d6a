package phone

import (
	"slices"

	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// fieldsOf gives the fields of a write's event: its edges, and the circumstances of its writing.
func (p *Phone) fieldsOf(w event.Write, now clock.Now) event.Fields {
	served := p.link != nil && p.link.welcomed
	for _, id := range w.Basis.Referred {
		if _, enrolled := p.roster.Member(id.Phone); enrolled && !served {
			w.Basis.Unstamped = append(slices.Clip(w.Basis.Unstamped), id)
		}
	}
	// Every reader knows that an author has seen the earlier writes of its own boot.
	own := func(id event.ID) bool { return id.OfBoot() == p.outbox.next.OfBoot() }
	w.Basis.Unstamped = slices.DeleteFunc(slices.Clone(w.Basis.Unstamped), own)
	w.Basis.Latest = slices.DeleteFunc(slices.Clone(w.Basis.Latest), own)
	flags := w.Circumstances() | p.clockDoubts(now) | p.signInFlags(w.Body)
	switch {
	case !served && p.mesh.InTouch():
		flags |= event.NoServer | event.InTouch
	case !served:
		flags |= event.NoServer
	case slices.ContainsFunc(w.Basis.Unstamped, func(id event.ID) bool { return slices.Contains(w.Replaces, id) }):
		flags |= event.NamesUnstamped
	}
	return w.Fields().WithCircumstances(flags)
}
