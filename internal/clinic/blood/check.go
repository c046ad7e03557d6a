package blood

import (
	"cmp"
	"slices"
	"strings"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/event"
)

// A Check is the key to write under for a label that was typed or scanned, and the reasons to look at the bag again.
type Check struct {
	Key      string   `json:"key"`
	Warnings []string `json:"warnings"`
}

// UnitKey gives the key that a label names. See UnitKeyOf.
func (s Site) UnitKey(number, productCode string) (string, error) {
	return UnitKeyOf(number, productCode, s.knows)
}

// knows reports whether a label's donation has any records.
func (s Site) knows(key string) bool {
	return s.Kin != nil && len(s.Kin(event.Entity{Type: record.UnitType, Key: key})) > 0
}

// CheckTransfusion gives the reasons not to give the bag with a label to a patient of a blood group, at a time.
// A label that is merely short for a bag's becomes that bag's. Any other is kept, since it may prove to be another bag.
func (s Site) CheckTransfusion(key, patientGroup string, now int64) (Check, error) {
	check := Check{Key: key, Warnings: []string{}}
	if number := key[:max(strings.LastIndexByte(key, '-'), 0)]; !s.knows(key) && s.knows(number) { // a site's own number
		check.Warnings = append(check.Warnings, "No unit was received as "+key+", so this is taken to be "+number+". If the bag is another, receive it first.")
		check.Key, key = number, number
	}
	d, err := s.donation(key)
	if err != nil {
		return Check{}, err
	}
	b := d.holding(key)
	meant := []*bag{b}
	switch {
	case len(b.candidates) > 0:
		meant = b.candidates
		check.Warnings = append(check.Warnings, "This label could be "+inWords(meant)+". Give the bag's product code.")
	case labelOf(key).shortFor(b.label):
		check.Key = b.key
		if b.code == "" && len(d) > 1 { // it may be another of the donation, whose code was left out
			check.Warnings = append(check.Warnings, "This is taken to be "+b.inWords()+". Give its product code if the bag is another.")
		}
	default:
		check.Warnings = append(check.Warnings, "No unit was received as "+key+", so this is taken to be "+b.inWords()+
			". Check the product code. If the bag is another, receive it first.")
	}
	var reasons []string // about a bag that is known, which matter more than its label, and so come first
	for _, one := range meant {
		for _, warning := range s.unit(one).Warnings(patientGroup, now) {
			if len(meant) > 1 {
				check.Warnings = append(check.Warnings, "If it is "+one.key+": "+warning)
			} else {
				reasons = append(reasons, warning)
			}
		}
	}
	check.Warnings = slices.Insert(check.Warnings, 0, reasons...)
	return check, nil
}

// CheckReceipt gives the reasons not to receive a product under a label. Its expiry, which is zero if it is not known, and
// the time of the receipt are in Unix milliseconds.
func (s Site) CheckReceipt(key, product string, expires, now int64) (Check, error) {
	d, err := s.donation(key)
	if err != nil {
		return Check{}, err
	}
	check := Check{Key: key, Warnings: []string{}}
	if expires != 0 && now > expires {
		check.Warnings = append(check.Warnings, hasExpired)
	}
	own := labelOf(key)
	if own.code != "" && !own.whole() {
		check.Warnings = append(check.Warnings, own.code+" is not a whole product code, such as E0336V00. "+
			"Scan the bar code at the bottom left of the label.")
	}
	for _, b := range d {
		sameProduct := cmp.Or(b.product, product) == cmp.Or(product, b.product)
		switch {
		case !b.received:
		case own == b.label || sameProduct && (!own.whole() || !b.whole()):
			check.Warnings = append(check.Warnings, words.Joined(" ", b.inWords()+" was received already, and this would change that unit.",
				s.unit(b).used(), "For another product of the same donation, give its whole product code."))
		case product != "" && product == b.product:
			check.Warnings = append(check.Warnings, b.inWords()+" is of the same donation and product. Be sure that this is another bag.")
		}
	}
	return check, nil
}

// Bags gives each unit that has records and shares a key's donation number, in order of key.
func (s Site) Bags(key string) ([]*Unit, error) {
	units, err := s.Donation(key)
	bags := []*Unit{}
	for _, u := range units {
		if u.SameAs == "" && len(u.Timeline) > 0 {
			bags = append(bags, u)
		}
	}
	slices.SortFunc(bags, func(a, b *Unit) int { return cmp.Compare(a.Key, b.Key) })
	return bags, err
}

// Basis gives the records that a new record of some kind on a unit replaces, or is weighed against. The most important come last.
func (s Site) Basis(key, kind string) (records record.History, _ error) {
	d, err := s.donation(key)
	if err != nil {
		return nil, err
	}
	if kind == record.KindBloodReceive { // the form asks whether this is one of the donation's other bags
		for _, other := range record.Head(d, record.LeastReach) {
			records = append(records, record.Head(other.own.Of(record.KindBloodReceive), 1)...)
		}
	}
	h := d.holding(key).chains.Together()
	c := contentsOf(h)
	return slices.Concat(records, c.expiries, c.products, c.groups, record.Knowledge{}.Unreplaced(h.Of(record.CustodyKinds...))), nil
}

// DonationOf is the same for all the labels of one donation.
func DonationOf(key string) string { return labelOf(key).donation }

// SameDonation reports whether two keys, or donation numbers, are of one donation.
func SameDonation(a, b string) bool { return labelOf(a).donation == labelOf(b).donation }
