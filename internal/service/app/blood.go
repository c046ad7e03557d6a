package app

import (
	"cmp"

	"lifeboat/internal/clinic"
)

// A Label is what was typed or scanned from a blood unit, and what is about to be done with it.
type Label struct {
	Number  string `json:"number"`
	Code    string `json:"code"`
	Patient string `json:"patient"` // who is to be given it
	// Receiving says that the unit is about to be taken into stock, as Product.
	Receiving bool   `json:"receiving"`
	Product   string `json:"product"`
	// Moving says that the unit whose key is Number is about to go "out" of the cold store, or "back" to it.
	Moving string `json:"moving"`
	// At is when that was done, in Unix milliseconds, if it is being written up afterwards.
	At int64 `json:"at"`
}

func (a *App) checkUnit(label Label) (check clinic.Check, err error) {
	site := a.site()
	at := min(cmp.Or(label.At, a.siteNow()), a.siteNow())
	if label.Moving != "" {
		return checkMovement(site, label, at)
	}
	key, err := site.UnitKey(label.Number, label.Code)
	if err != nil {
		return check, err
	}
	if label.Receiving {
		check, err = a.checkReceipt(site, key, label.Product)
	} else {
		who, _ := site.Summary(label.Patient) // reading the chart cache cannot fail
		check, err = site.CheckTransfusion(key, who.BloodGroup, at, clinic.DefaultLimits)
	}
	check.Warnings = append(check.Warnings, clinic.Unchecked(label.Number)...)
	return check, err
}

func (a *App) checkReceipt(site clinic.Site, key, product string) (clinic.Check, error) {
	check, err := site.CheckReceipt(key, product)
	if len(check.Warnings) == 0 && a.files().Card(unit(key)).Owed {
		check.Warnings = []string{key + " has older records, and may have been received already. " +
			"For another product of the same donation, give its product code."}
	}
	return check, err
}

func checkMovement(site clinic.Site, label Label, now int64) (clinic.Check, error) {
	u, err := site.Unit(label.Number)
	if err != nil {
		return clinic.Check{}, err
	}
	if label.Moving == "back" {
		return clinic.Check{Key: u.Key, Warnings: u.ReturnWarnings(now, clinic.DefaultLimits)}, nil
	}
	return clinic.Check{Key: u.Key, Warnings: u.Cautions(now, clinic.DefaultLimits)}, nil
}

// A Bag is a unit in a list.
type Bag struct {
	*clinic.Unit
	Cautions   []string `json:"cautions"`
	Recipients []Match  `json:"recipients"`
}

func (a *App) bag(u *clinic.Unit) Bag {
	bag := Bag{Unit: u, Cautions: u.Cautions(a.siteNow(), clinic.DefaultLimits), Recipients: []Match{}}
	for _, key := range u.Patients {
		bag.Recipients = append(bag.Recipients, matchOf(a.files().Card(patient(key))))
	}
	return bag
}

// donation gives every unit of the donation that a number, a scan or a key names, whatever has become of it.
func (a *App) donation(number string) ([]Bag, error) {
	site := a.site()
	key, err := site.UnitKey(number, "")
	bags := []Bag{}
	if err != nil || len(site.Kin(unit(key))) == 0 {
		return bags, err
	}
	units, _ := site.Bags(key) // reading the chart cache cannot fail
	for _, u := range units {
		u.Timeline = nil
		bags = append(bags, a.bag(u))
	}
	return bags, nil
}
