package clinic

import (
	"cmp"
	"slices"

	"lifeboat/internal/clinic/record"
)

// The app warns only of what a chart has when Record is pressed. This file raises what two people wrote unknown to
// each other, as they do with no server, or on two wristbands that are merged afterwards.

// secondOrders raises each open order of a drug that had one already.
func secondOrders(in *record.Inbox, p person, open record.History) {
	k := record.NewSight(p.passage().Knowledge, p.History)
	keys := drugKeys{}
	earlier := map[string]record.History{}
	for _, r := range open {
		key := keys.of(DrugOf(r))
		others := record.Tail(earlier[key], record.LeastReach)
		if i := slices.IndexFunc(others, func(other *record.Record) bool { return k.Unwarned(other, r) }); i >= 0 && key != "" {
			in.Raise(record.AlertDuplicate, "One drug has two open orders. Stop one, unless both are meant", record.History{others[i], r}, Describe)
		}
		earlier[key] = append(earlier[key], r)
	}
}

// againstAllergies raises each open order that matches an allergy, and the last dose of any other drug that does.
func againstAllergies(in *record.Inbox, p person, drugs *drugChart) error {
	const mostComparisons = 20_000
	check := allergyCheck{Sight: record.NewSight(p.passage().Knowledge, p.History), in: in, left: mostComparisons, raised: map[string]bool{}}
	for _, r := range p.Of(record.KindAllergy, record.KindRegister) {
		for _, a := range AllergiesOf(r) {
			check.allergies = append(check.allergies, statedAllergy{a.Substance, r})
		}
	}
	if len(check.allergies) == 0 {
		return nil
	}
	for _, r := range drugs.open() {
		check.weigh(r, DrugOf(r), "An open order matches an allergy. Have it reviewed")
	}
	for _, course := range drugs.courses() {
		if !check.raised[drugKey(course.Drug)] {
			check.weigh(record.History(course.Doses).Last(), course.Drug, "A drug that was given matches an allergy. Check the patient for a reaction")
		}
	}
	return check.err
}

type statedAllergy struct {
	substance string
	record    *record.Record
}

type allergyCheck struct {
	record.Sight
	in        *record.Inbox
	allergies []statedAllergy
	classes   DrugClasses // read only if needed, which it seldom is
	err       error
	left      int             // comparisons, after which the chart is too large to check
	raised    map[string]bool // by drug
}

func (c *allergyCheck) weigh(r *record.Record, drug, headline string) {
	for _, a := range c.allergies {
		const bytesInOne = 256
		c.left -= 1 + (len(drug)+len(a.substance))/bytesInOne
		if c.left < 0 {
			c.in.CutShort = true
			return
		}
		// An open order is a hazard whoever had seen what. Outside systems are shown no warning, and pass for one author.
		unwarned := a.record.ByOutsider() && r.ByOutsider() || c.Unwarned(a.record, r)
		if (unwarned || r.Kind == record.KindOrder) && c.clashes(drug, a.substance) {
			c.raised[drugKey(drug)] = true
			if alert := c.in.Raise(record.AlertAllergy, headline, record.History{a.record, r}, Describe); r.Kind == record.KindOrder {
				alert.Remedy = "Stop the order, or correct the allergy, to settle it."
			}
			return
		}
	}
}

func (c *allergyCheck) clashes(drug, substance string) bool {
	if c.classes == nil && c.err == nil {
		c.classes, c.err = ParseDrugClasses(cmp.Or(c.in.Site.DrugClasses, DefaultDrugClasses))
	}
	_, clashes := c.classes.clash(drug, substance)
	return clashes
}
