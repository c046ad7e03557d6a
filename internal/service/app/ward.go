package app

import (
	"lifeboat/internal/clinic/stays"
)

// A WardCheck says whether any phone belongs to a ward that was typed, and which wards have one.
type WardCheck struct {
	Staffed bool     `json:"staffed"`
	Wards   []string `json:"wards"`
}

func (a *App) checkWard(ward string) WardCheck {
	wards := append([]string{}, a.wards()...)
	return WardCheck{Staffed: stays.Among(wards)(ward), Wards: wards}
}
