package blood

import (
	"cmp"
	"slices"
	"strings"

	"lifeboat/internal/clinic/finding"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// A Check is the key to write under for a label that was typed or scanned, and the reasons to look at the bag again.
type Check struct {
	Key      string       `json:"key"`
	Findings finding.List `json:"findings"`
}

func (c *Check) ask(question phrase.Phrase) {
	c.Findings = append(c.Findings, finding.Question(question))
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
// A site's own number is looked for among the keys in stock, since nothing else ties it to that number with a code.
func (s Site) CheckTransfusion(key, patientGroup string, now int64, stock ...string) (Check, error) {
	check := Check{Key: key, Findings: finding.List{}}
	coded := slices.DeleteFunc(slices.Clone(stock), func(bag string) bool { return record.KeyOf(withoutCode(bag)) != record.KeyOf(key) })
	switch number := withoutCode(key); {
	case s.knows(key):
	case len(coded) == 1 && strings.ContainsAny(record.KeyOf(key), words.Digits):
		check.ask(phrase.Say("label.takenForBag", "label", key, "unit", coded[0]))
		check.Key, key = coded[0], coded[0]
	case len(coded) > 0:
		check.ask(phrase.Say("label.couldBe", "units", phrase.List(phrase.Or, record.Head(coded, mostNamed))))
	case s.knows(number):
		check.ask(phrase.Say("label.takenForNumber", "label", key, "unit", number))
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
		check.ask(phrase.Say("label.couldBe", "units", inWords(meant)))
	case labelOf(key).shortFor(b.label):
		check.Key = b.key
		if b.code == "" && len(d) > 1 { // it may be another of the donation, whose code was left out
			check.ask(phrase.Say("label.short", "unit", b.inWords()))
		}
	default:
		check.ask(phrase.Say("label.takenForBag", "label", key, "unit", b.inWords()))
	}
	var reasons finding.List // about a bag that is known, which matter more than its label, and so come first
	for _, one := range meant {
		u, err := s.unit(one)
		if err != nil {
			return Check{}, err
		}
		undated := phrase.When(!u.Unreceived && u.Expires == 0 && u.UnreadExpires == "", phrase.Say("unit.noExpiry"))
		for _, f := range finding.Of(append(u.CheckGiving(patientGroup, now), finding.Question(undated))...) {
			if len(meant) > 1 {
				check.Findings = append(check.Findings, f.Worded(phrase.Say("label.ifItIs", "unit", one.key, "warning", f.Text)))
			} else {
				reasons = append(reasons, f)
			}
		}
	}
	check.Findings = slices.Insert(check.Findings, 0, reasons...)
	return check, nil
}

func withoutCode(key string) string { return key[:max(strings.LastIndexByte(key, '-'), 0)] }

// CheckReceipt gives the reasons not to receive a product under a label. Its expiry, which is zero if it is not known, and
// the time of the receipt are in Unix milliseconds.
func (s Site) CheckReceipt(key, product string, expires, now int64) (Check, error) {
	d, err := s.donation(key)
	if err != nil {
		return Check{}, err
	}
	check := Check{Key: key, Findings: finding.List{}}
	if expires != 0 && now > expires {
		check.ask(hasExpired)
	}
	own := labelOf(key)
	if own.code != "" && !own.whole() {
		check.ask(phrase.Label("label.partCode", own.code))
	}
	for _, b := range d {
		sameProduct := cmp.Or(b.product, product) == cmp.Or(product, b.product)
		switch {
		case !b.received:
		case own == b.label || sameProduct && (!own.whole() || !b.whole()):
			u, err := s.unit(b)
			if err != nil {
				return Check{}, err
			}
			check.ask(phrase.Join(" ", phrase.Say("label.receivedAlready", "unit", b.inWords()),
				u.used(), phrase.Say("label.anotherProduct")))
		case product != "" && product == b.product:
			check.ask(phrase.Say("label.sameProduct", "unit", b.inWords()))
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
