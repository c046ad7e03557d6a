package app

import (
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/clinic/finding"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// A Label is what was typed or scanned from a blood unit.
type Label struct {
	Number string `json:"number"`
	Code   string `json:"code"`
}

// checkUnit weighs a draft against the chart of its blood unit, and gives that unit's key. A draft of another kind has neither.
func (a *App) checkUnit(draft *record.Record, label *Label) (key string, found finding.List, err error) {
	site, at := a.site(), min(draft.At(), draft.Time)
	if label == nil {
		if !slices.Contains([]string{record.KindBloodHandover, record.KindBloodReturn, record.KindBloodDiscard}, draft.Kind) {
			return "", nil, nil
		}
		u, err := site.Blood().Unit(draft.Key(record.UnitType))
		if err != nil {
			return "", nil, err
		}
		return u.Key, u.CheckMovement(draft.Kind, at), nil
	}
	if key, err = site.Blood().UnitKey(label.Number, label.Code); err != nil {
		return "", nil, err
	}
	var check blood.Check
	if draft.Kind == record.KindBloodReceive {
		check, err = site.Blood().CheckReceipt(key, draft.Field("product"), blood.Expiry(draft.Get("expires"), site.Zone), at)
	} else {
		who, _ := site.Summary(draft.Key(record.PatientType)) // reading the chart cache cannot fail
		check, err = site.Blood().CheckTransfusion(key, who.BloodGroup, at, a.board.stock()...)
	}
	return check.Key, append(check.Findings, finding.Questions(blood.Unchecked(label.Number)...)...), err
}

// lookUpUnit fetches a donation if need be, and says so if the phone may lack some of it.
func (c *check) lookUpUnit(number string) ([]phrase.Phrase, error) {
	site := c.site()
	key, err := site.Blood().UnitKey(number, "")
	if err != nil {
		return nil, err
	}
	lacks := c.lacksUnit(key, len(site.Kin(unit(key))) > 0)
	return phrase.Said(append(c.doubtsOfUnread(), phrase.When(lacks, partOfUnit))...), nil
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
