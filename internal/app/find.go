package app

import (
	"cmp"

	"lifeboat/internal/clinic"
)

// A Match is a patient of any ward.
type Match struct {
	Key  string `json:"key"`
	Name string `json:"name"`
	Ward string `json:"ward"`
}

// find looks for patients by wristband, name or alias.
func (a *App) find(text string) []Match {
	const most = 30
	matches, cards := []Match{}, a.files().Find(clinic.PatientType, text)
	for _, card := range cards[:min(len(cards), most)] {
		matches = append(matches, Match{Key: card.Entity.Key, Name: cmp.Or(card.Name, card.Alias), Ward: card.Ward})
	}
	return matches
}
