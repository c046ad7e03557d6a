package app

import "lifeboat/internal/clinic"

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
}

func (a *App) checkUnit(label Label) (clinic.Check, error) {
	site := a.site()
	if label.Moving != "" {
		return checkMovement(site, label, a.siteNow())
	}
	key, err := site.UnitKey(label.Number, label.Code)
	if err != nil {
		return clinic.Check{}, err
	}
	if !label.Receiving {
		who, _ := site.Summary(label.Patient) // reading the chart cache cannot fail
		return site.CheckTransfusion(key, who.BloodGroup, a.siteNow(), clinic.DefaultLimits)
	}
	check, err := site.CheckReceipt(key, label.Product)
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
