package api

import (
	"context"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// lackingBags gives the units of blood that a patient's fold read, and whose charts may lack what a hazard rests on.
func (read reading) lackingBags() (bags []event.Entity) {
	for entity, c := range read {
		hasEssentials := c.Early != nil && !c.Early.WrittenOff
		if record.TypeOf(entity) == record.UnitType && c.Lacking() && !hasEssentials {
			bags = append(bags, entity)
		}
	}
	return bags
}

// judgeBags marks a patient's chart whose blood could not be checked, and has the server fetch those units first.
// Care does not wait for them. Only a reader who wants the chart complete does.
func (a *api) judgeBags(ctx context.Context, c *chart, read reading) error {
	bags := read.lackingBags()
	if c.Patient == nil || len(bags) == 0 {
		return nil
	}
	c.Partial = true
	c.Lacks = phrase.Join(" ", phrase.Say("lacks.bloodUnchecked"), phrase.When(c.Lacks != phrase.Say("lacks.nothing"), c.Lacks))
	for _, bag := range bags {
		if st := read[bag].Standing; c.complete && st.Unsettled() {
			c.Standing.State = st.State
		}
	}
	return a.peek(ctx, func(s *server.Server) {
		for _, bag := range bags {
			if read[bag].Standing.State == server.Rebuilding {
				s.HurryInUse(bag, read[bag])
			}
		}
	})
}
