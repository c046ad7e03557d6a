package app

import (
	"cmp"
	"encoding/json"
	"slices"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// A Label is what was typed or scanned from a blood unit, and what is about to be done with it. If nothing is, the unit is only looked up.
type Label struct {
	Number  string `json:"number"`
	Code    string `json:"code"`
	Patient string `json:"patient"` // who is to be given it
	// Receiving says that the unit is about to be taken into stock, as Product.
	Receiving bool   `json:"receiving"`
	Product   string `json:"product"`
	// Expires is the receipt's field of that name.
	Expires json.RawMessage `json:"expires"`
	// Moving says that the unit whose key is Number is about to go "out" of the cold store, "back" to it, or to be thrown "away".
	Moving string `json:"moving"`
	// At is when that was done, in Unix milliseconds, if it is being written up afterwards.
	At int64 `json:"at"`
}

// label gives the key that a label names, and the reasons not to go ahead.
func (c *check) label(label Label) (found blood.Check, err error) {
	if label.Patient == "" && label.Moving == "" && !label.Receiving {
		return c.lookUp(label.Number)
	}
	at := min(cmp.Or(label.At, c.siteNow()), c.siteNow())
	if label.Moving != "" {
		found, err = checkMovement(c.site(), label, at)
	} else {
		found, err = c.typedLabel(label, at)
	}
	if err == nil {
		found.Warnings = append(append(found.Warnings, c.doubtsOfUnit(found.Key)...), c.doubtsOfUnread()...)
	}
	return found, err
}

func (c *check) typedLabel(label Label, at int64) (found blood.Check, err error) {
	site := c.site()
	key, err := site.Blood().UnitKey(label.Number, label.Code)
	if err != nil {
		return found, err
	}
	if label.Receiving {
		found, err = site.Blood().CheckReceipt(key, label.Product, blood.Expiry(gjson.ParseBytes(label.Expires), site.Zone), at)
	} else {
		who, _ := site.Summary(label.Patient) // reading the chart cache cannot fail
		found, err = site.Blood().CheckTransfusion(key, who.BloodGroup, at, c.board.stock()...)
		found.Warnings = append(found.Warnings, c.doubtsOfPatient(who)...)
	}
	found.Warnings = append(found.Warnings, blood.Unchecked(label.Number)...)
	return found, err
}

// lookUp fetches a donation if need be, and warns only that the phone may lack some of it.
func (c *check) lookUp(number string) (found blood.Check, err error) {
	site := c.site()
	found.Key, err = site.Blood().UnitKey(number, "")
	if err != nil {
		return found, err
	}
	found.Warnings = append([]phrase.Phrase{}, c.doubtsOfUnread()...)
	if c.lacksUnit(found.Key, len(site.Kin(unit(found.Key))) > 0) {
		found.Warnings = append(found.Warnings, partOfUnit)
	}
	return found, nil
}

func checkMovement(site clinic.Site, label Label, now int64) (blood.Check, error) {
	u, err := site.Blood().Unit(label.Number)
	if err != nil {
		return blood.Check{}, err
	}
	switch label.Moving {
	case "away":
		return blood.Check{Key: u.Key, Warnings: u.DiscardWarnings()}, nil
	case "back":
		return blood.Check{Key: u.Key, Warnings: u.ReturnWarnings(now)}, nil
	}
	return blood.Check{Key: u.Key, Warnings: u.Cautions(now)}, nil
}

// A Bag is a unit in a list.
type Bag struct {
	*blood.Unit
	Cautions   []phrase.Phrase `json:"cautions"`
	Recipients []Match         `json:"recipients"`
}

func (a *App) bag(u *blood.Unit) Bag {
	bag := Bag{Unit: u, Cautions: u.Cautions(a.siteNow()), Recipients: []Match{}}
	for _, key := range u.Patients {
		bag.Recipients = append(bag.Recipients, matchOf(a.files().Card(patient(key))))
	}
	return bag
}

// donation gives every unit of the donation that a number, a scan or a key names, whatever has become of it.
func (a *App) donation(number string) ([]Bag, error) {
	site := a.site()
	key, err := site.Blood().UnitKey(number, "")
	bags := []Bag{}
	if err != nil || len(site.Kin(unit(key))) == 0 {
		return bags, err
	}
	units, _ := site.Blood().Bags(key) // reading the chart cache cannot fail
	for _, u := range units {
		u.Timeline = nil
		bags = append(bags, a.bag(u))
	}
	return bags, nil
}

// stock gives the keys of the units that can still be given.
func (b *board) stock() (keys []string) {
	for entity, l := range b.Lines {
		if l.Unit != nil && l.Unit.InStock() && l.Unit.SameAs == "" {
			keys = append(keys, entity.Key)
		}
	}
	slices.Sort(keys)
	return keys
}

// touchBagsOf has the units folded again that a label may mean.
func (b *board) touchBagsOf(label event.Entity) {
	if record.TypeOf(label) != record.UnitType || !blood.IsLocal(label.Key) {
		return
	}
	for entity, l := range b.Lines {
		if l.Unit == nil {
			continue
		}
		if slices.ContainsFunc(l.Unit.OtherLabels(), func(other event.Entity) bool { return clinic.AreKin(other, label) }) {
			b.stale[entity] = true
		}
	}
}
