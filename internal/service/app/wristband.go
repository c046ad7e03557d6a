package app

import (
	"slices"

	"lifeboat/internal/clinic/identity"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/topics"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// A WristbandCheck says whether a wristband is somebody's already.
type WristbandCheck struct {
	// Wearer is the key of the chart that has it, if any is known to.
	Wearer string `json:"wearer,omitempty"`
	// Doubts are why the phone cannot tell that it is free.
	Doubts []phrase.Phrase `json:"doubts"`
}

// wristband asks the server too, if patients may have come and gone without this phone's hearing of them.
func (c *check) wristband(typed string) (WristbandCheck, error) {
	result := WristbandCheck{Doubts: []phrase.Phrase{}}
	entity := patient(typed)
	c.confirm(Scope{Charts: []event.Entity{entity}}) // a colleague may have just used it
	if found := c.search(typed); found.Exact {
		result.Wearer = found.Matches[0].Key
		return result, nil
	}
	unheard := c.mayHavePast(entity, c.host.Status()) && (!c.consult(entity) || c.answers[entity].mayLack)
	unheard = unheard || c.beingGathered(entity) || c.mayOwnGap(entity) || c.lacksSaved(c.host.Status()) || c.hubIsLate()
	if unread := len(c.doubtsOfUnread()) > 0; unheard || unread {
		result.Doubts = append(result.Doubts, phrase.Label("lacks.wristband", typed))
	}
	return result, nil
}

// touchLookalikes has the charts folded again whose wristbands look like that of one which may be new.
func (a *App) touchLookalikes(entity event.Entity, e *event.Entry) {
	mayBeNew := e == nil || e.Position.Seq == 0 || slices.Contains(e.Counts, 1)
	if !mayBeNew || record.TypeOf(entity) != record.PatientType {
		return
	}
	for _, twin := range identity.Lookalikes(a.chartCache.Kin, entity.Key) {
		if a.open.touch(twin, nil) {
			a.version++
		}
		if a.board.follows(twin, a.chartCache) {
			a.board.stale[twin] = true
		}
	}
}

// lacksSaved reports whether, with no server, this phone knows that the last one saved records which it has not had.
func (a *App) lacksSaved(engine phone.Status) bool {
	return !serving(engine) && a.missedSaved(engine) != "" || a.lacksNamedOn(engine, topics.Patients, topics.Blood)
}
