package app

import (
	"fmt"
	"strings"

	"lifeboat/internal/clinic"
)

// A Label is what was typed or scanned from a blood unit, and who the unit is meant for, if anyone.
type Label struct {
	Number  string `json:"number"`
	Code    string `json:"code"`
	Patient string `json:"patient"`
	// Receiving says that the unit is about to be taken into stock.
	Receiving bool `json:"receiving"`
}

// A Check is the unit that a label names, and the reasons not to give it, or to receive it.
type Check struct {
	Key      string   `json:"key"`
	Warnings []string `json:"warnings"`
}

// checkUnit needs no product code where the phone knows of only one unit from the donation.
func (a *App) checkUnit(label Label) (Check, error) {
	donation, err := clinic.ParseDonation(label.Number)
	if err != nil {
		return Check{}, err
	}
	check := Check{Key: clinic.UnitKey(donation, label.Code), Warnings: []string{}}
	switch known := a.files().Find(clinic.UnitType, donation); {
	case strings.TrimSpace(label.Code) != "":
	case len(known) > 1:
		return Check{}, fmt.Errorf("%d units have this donation number; give the product code too", len(known))
	case len(known) == 1:
		check.Key = known[0].Entity.Key
	}
	switch site := a.site(); {
	case label.Receiving:
		u, _ := site.Unit(check.Key) // reading the cabinet cannot fail
		check.Warnings = u.ReceiptWarnings()
	case label.Patient != "":
		u, _ := site.Unit(check.Key)
		who, _ := site.Summary(label.Patient)
		check.Warnings = u.Warnings(who.BloodGroup, now(), clinic.DefaultLimits)
	}
	return check, nil
}
