package app

import (
	"fmt"
	"slices"

	"lifeboat/internal/app/cabinet"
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

func (a *App) checkUnit(label Label) (Check, error) {
	check, err := a.identify(label)
	if err != nil {
		return Check{}, err
	}
	switch site := a.site(); {
	case label.Receiving:
		u, _ := site.Unit(check.Key) // reading the cabinet cannot fail
		if check.Warnings = u.ReceiptWarnings(); len(check.Warnings) == 0 && a.files().Card(unit(check.Key)).Owed {
			check.Warnings = []string{check.Key + " has older records, and may have been received already. " +
				"For another product of the same donation, give its product code."}
		}
	case label.Patient != "":
		u, _ := site.Unit(check.Key)
		who, _ := site.Summary(label.Patient)
		check.Warnings = append(check.Warnings, u.Warnings(who.BloodGroup, now(), clinic.DefaultLimits)...)
	}
	return check, nil
}

// identify needs no product code where the phone knows of only one unit from the donation. A label that fits no
// other unit is taken, with a warning, for one that was received without its code.
func (a *App) identify(label Label) (Check, error) {
	donation, err := clinic.ParseDonation(label.Number)
	if err != nil {
		return Check{}, err
	}
	key, known := clinic.UnitKey(donation, label.Code), a.files().Find(clinic.UnitType, donation)
	isKnown := func(key string) bool {
		return slices.ContainsFunc(known, func(card cabinet.Card) bool { return card.Entity.Key == key })
	}
	ambiguous := key == donation && len(known) > 1
	if !label.Receiving && isKnown(donation) && (ambiguous || !isKnown(key)) {
		if u, _ := a.site().Unit(donation); u.Contents() != "" {
			return Check{Key: donation, Warnings: []string{"This is taken to be the unit that was received with no product code, as " +
				u.Contents() + ". If the bag is another, give its product code, and receive it first if nobody has."}}, nil
		}
	}
	if ambiguous {
		return Check{}, fmt.Errorf("%d units have this donation number; give the product code too", len(known))
	}
	if key == donation && len(known) == 1 {
		key = known[0].Entity.Key
	}
	return Check{Key: key, Warnings: []string{}}, nil
}
