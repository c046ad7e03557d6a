package app

import (
	"lifeboat/internal/core/phone"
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
	if found := c.find(typed); found.Exact {
		result.Wearer = found.Matches[0].Key
		return result, nil
	}
	unheard := c.mayHavePast(entity, c.host.Status()) && (!c.consult(entity) || c.answers[entity].mayLack)
	unheard = unheard || c.lacksSaved(c.host.Status())
	if unread := len(c.doubtsOfUnread()) > 0; unheard || unread {
		result.Doubts = append(result.Doubts, phrase.Label("lacks.wristband", typed))
	}
	return result, nil
}

// lacksSaved reports whether, with no server, this phone knows that the last one saved records which it has not had.
func (a *App) lacksSaved(engine phone.Status) bool {
	return !serving(engine) && a.missedSaved(engine) != ""
}
