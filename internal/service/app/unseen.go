package app

import (
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/topics"
	"lifeboat/internal/core/relay/live"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// doubtOfUnseen is the last word on care that could harm, once nothing else is in doubt. It says so if the check rests on a
// record that may exist, and that this phone has not seen.
func (c *check) doubtOfUnseen(about Scope, who clinic.Summary) phrase.Phrase {
	engine, f := c.host.Status(), &c.confirmation
	isUnit := func(chart event.Entity) bool { return record.TypeOf(chart) == record.UnitType }
	switch {
	case !engine.Enrolled:
	case !f.ByServer && !f.Relayed && slices.ContainsFunc(about.Charts, isUnit):
		return notYetHeard
	case about.Dose != nil && c.restsOnOmittedDoses(about.Dose, who):
		return onlyBrief
	case c.hubIsLate():
		return notAllPosts
	case c.apart():
		return someUnheard
	case serving(engine) || !f.Relayed:
	case c.serverIsOutOfReach():
		return notYetHeard
	case c.missedSaved(engine) != "" || slices.ContainsFunc(who.Chains, c.lacksNamed):
		c.waiting = true // it is being fetched
		return c.lacksLastSaved(engine)
	case slices.ContainsFunc(about.Charts, c.lacksPostsOn):
		return notAllPosts
	case slices.ContainsFunc(about.Charts, isUnit): // the hub may be cut off together with this phone
		if unheard := c.nameUnheardOfWard(engine); unheard != "" {
			return phrase.Join(" ", partOfUnit, unheard)
		}
	}
	return ""
}

// serverIsOutOfReach reports whether the phone's hub has a server that the phone has not. No hub passes on the API's records.
func (a *App) serverIsOutOfReach() (out bool) {
	a.view(func(v *live.View) { out = v.HubHasServer() })
	return out
}

// apart reports whether there is no server, and the phone's hub has lost touch with a group of others.
func (a *App) apart() (apart bool) {
	a.view(func(v *live.View) { apart = v.Apart() })
	return apart && !serving(a.host.Status())
}

// lacksPostsOn reports whether the hub has yet to give, or no longer has, some posts that could have an allergy or the fate of
// a unit. Doses have their own doubt.
func (c *check) lacksPostsOn(chart event.Entity) (lacks bool) {
	c.view(func(v *live.View) {
		for _, topic := range topics.Care(chart) {
			if topic != topics.Doses(chart) {
				c.waiting = c.waiting || v.CatchingUp(topic)
				lacks = lacks || v.CatchingUp(topic) || !v.Covers(topic)
			}
		}
	})
	return lacks
}

// restsOnOmittedDoses reports whether a day's total of a draft's drug is limited, and the chart is only a summary. That keeps
// the doses that an order's maximum counted when it was made, and no others but the last.
func (c *check) restsOnOmittedDoses(dose *record.Record, who clinic.Summary) bool {
	if !slices.ContainsFunc(who.Chains, c.onlySummary) {
		return false
	}
	table, err := c.drugTable()
	if err != nil {
		return true
	}
	p, _ := c.site().Patient(who.Key) // reading the chart cache cannot fail
	return table.LimitsDay(dose, p.Orders)
}

// onlySummary reports whether a chart was cut down for another ward, and has not had the rest since.
func (a *App) onlySummary(chart event.Entity) bool {
	return a.files().Card(chart).Owed && a.files().LeftOut(chart) > 0
}
