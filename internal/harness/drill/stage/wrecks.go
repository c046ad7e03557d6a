package stage

import (
	"slices"

	"lifeboat/internal/harness/drill/logbook"
	"lifeboat/internal/model/event"
)

// noteWreck records what is on a phone's disk, which is about to be destroyed or harmed.
func (p *Phone) noteWreck() {
	held := p.HoldingEntire()
	wreck := logbook.Wreck{Phone: p.N, T: p.stage.Clock.T(), Carried: held.Carried, Outbox: held.Outbox}
	wreck.Text = held.Bodies.Union(held.Coded()).Union(p.Sliced())
	held.Large = p.stage.Site.Book.Large()
	wreck.Large = held.PartOfBodies()
	p.stage.Site.Book.Wrecked(wreck)
}

// noteServerWreck is the same for a server.
func (s *Stage) noteServerWreck(server *Server) {
	held := server.Last().Held
	for _, term := range server.Stamped() { // it may have stamped more since it was last asked
		held = held.Union(event.Spans{{Term: term, From: 1, To: event.MaxSeq}})
	}
	s.Site.Book.Wrecked(logbook.Wreck{Phone: -1, T: server.endS, Text: held, Large: held})
}

// EnoughSurvived reports whether, hubs aside, all of some ward's phones or a third of the site's have come to no harm.
// Promises 14 and 15 hold only then.
func (s *Stage) EnoughSurvived() bool {
	enrolled := slices.DeleteFunc(slices.Clone(s.Phones), func(p *Phone) bool { return !p.state().enrolled && !p.state().present || p.isHub() })
	wardIsWhole := map[string]bool{}
	survivors := 0
	for _, p := range enrolled {
		unharmed := p.state().present && !p.state().harmed
		if unharmed {
			survivors++
		}
		whole, met := wardIsWhole[p.ward]
		wardIsWhole[p.ward] = unharmed && (whole || !met)
	}
	for _, whole := range wardIsWhole {
		if whole {
			return true
		}
	}
	return 3*survivors >= len(enrolled)
}
