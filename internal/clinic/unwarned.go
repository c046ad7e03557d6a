package clinic

import (
	"cmp"
	"slices"
)

// The app warns only of what a chart has when Record is pressed. This file raises what two people wrote unknown to
// each other, as they do with no server, or on two wristbands that are merged afterwards.

// unaware reports whether neither record's author had seen the other.
func (k knowledge) unaware(a, b *Record) bool { return !k.wroteAfter(a, b) && !k.wroteAfter(b, a) }

// secondOrders raises each open order of a drug that had one already.
func (in *inbox) secondOrders(p person, open history) {
	k := p.sight()
	keys := drugKeys{}
	earlier := map[string]history{}
	for _, r := range open {
		key := keys.of(r.Drug())
		others := tail(earlier[key], leastReach)
		if i := slices.IndexFunc(others, func(other *Record) bool { return k.unwarned(other, r) }); i >= 0 && key != "" {
			in.raise(AlertDuplicate, "One drug has two open orders. Stop one, unless both are meant", history{others[i], r}, (*Record).Describe)
		}
		earlier[key] = append(earlier[key], r)
	}
}

// againstAllergies raises each open order that matches an allergy, and the last dose of any other drug that does.
func (in *inbox) againstAllergies(p person, drugs *drugChart) error {
	const mostComparisons = 20_000
	check := allergyCheck{sight: p.sight(), in: in, left: mostComparisons, raised: map[string]bool{}}
	for _, r := range p.of(KindAllergy, KindRegister) {
		for _, a := range r.Allergies() {
			check.allergies = append(check.allergies, statedAllergy{a.Substance, r})
		}
	}
	if len(check.allergies) == 0 {
		return nil
	}
	for _, r := range drugs.open() {
		check.weigh(r, r.Drug(), "An open order matches an allergy. Have it reviewed")
	}
	for _, course := range drugs.courses() {
		if !check.raised[drugKey(course.Drug)] {
			check.weigh(history(course.Doses).last(), course.Drug, "A drug that was given matches an allergy. Check the patient for a reaction")
		}
	}
	return check.err
}

type statedAllergy struct {
	substance string
	record    *Record
}

type allergyCheck struct {
	sight
	in        *inbox
	allergies []statedAllergy
	classes   DrugClasses // read only if needed, which it seldom is
	err       error
	left      int             // comparisons, after which the chart is too large to check
	raised    map[string]bool // by drug
}

func (c *allergyCheck) weigh(r *Record, drug, headline string) {
	for _, a := range c.allergies {
		const bytesInOne = 256
		c.left -= 1 + (len(drug)+len(a.substance))/bytesInOne
		if c.left < 0 {
			c.in.cutShort = true
			return
		}
		// An open order is a hazard whoever had seen what. Outside systems are shown no warning, and pass for one author.
		unwarned := a.record.byOutsider() && r.byOutsider() || c.unwarned(a.record, r)
		if (unwarned || r.Kind == KindOrder) && c.clashes(drug, a.substance) {
			c.raised[drugKey(drug)] = true
			if alert := c.in.raise(AlertAllergy, headline, history{a.record, r}, (*Record).Describe); r.Kind == KindOrder {
				alert.Remedy = "Stop the order, or correct the allergy, to settle it."
			}
			return
		}
	}
}

func (c *allergyCheck) clashes(drug, substance string) bool {
	if c.classes == nil && c.err == nil {
		c.classes, c.err = ParseDrugClasses(cmp.Or(c.in.site.DrugClasses, DefaultDrugClasses))
	}
	_, clashes := c.classes.clash(drug, substance)
	return clashes
}
