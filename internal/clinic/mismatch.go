package clinic

import (
	"cmp"
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
)

// mismatches raises each transfusion of a unit that does not suit the patient, as the records now stand. Whoever gave it
// may have had no warning, if the unit's receipt or the patient's group reached them only afterwards.
func mismatches(in *record.Inbox, k record.Knowledge, p person) error {
	transfusions := p.Of(record.KindTransfusion)
	if len(transfusions) == 0 {
		return nil
	}
	groups := currentGroups(k, groupingsOf(p.History)).Values(writtenGroup) // all of them, since one that is disputed may be the true one
	if len(groups) == 0 {
		return nil
	}
	check := groupCheck{site: Site(in.Site), groups: groups, bags: map[string]*bag{}, reasons: map[*bag]string{}}
	for _, r := range transfusions {
		var reasons []string
		for _, label := range r.Units() {
			reason, err := check.against(label)
			if err != nil {
				return err
			}
			reasons = append(reasons, reason)
		}
		if why := words.Joined(" ", slices.Compact(reasons)...); why != "" {
			in.Raise(record.AlertMismatch, why+" Check the patient for a reaction", record.History{r}, Describe)
		}
	}
	return nil
}

// A groupCheck holds units against one patient's groups.
type groupCheck struct {
	site    Site
	groups  []string
	bags    map[string]*bag // by label, so that each donation is read once
	reasons map[*bag]string
}

// against says why the unit with a label does not suit the patient, or nothing.
func (c groupCheck) against(key string) (string, error) {
	if c.bags[key] == nil {
		d, err := c.site.donation(key)
		if err != nil {
			return "", err
		}
		for _, b := range d {
			for label := range b.chains {
				c.bags[label.Key] = b
			}
		}
	}
	b := c.bags[key]
	if _, judged := c.reasons[b]; !judged {
		for _, contents := range slices.Concat([]*bag{b}, b.candidates) {
			c.reasons[b] = cmp.Or(c.reasons[b], contents.unsuitable(c.groups))
		}
	}
	return c.reasons[b], nil
}

// unsuitable says why a bag, as any of its receipts gives it, does not suit one of a patient's groups.
func (b *bag) unsuitable(groups []string) string {
	for _, unit := range b.readings() {
		for _, group := range groups {
			if why := unit.clash(group); why != "" {
				return why
			}
		}
	}
	return ""
}

// readings gives what the bag may hold, by the receipts under all of its labels.
func (b *bag) readings() (units []Unit) {
	all := b.own
	for _, slip := range b.slips {
		if slip.received() {
			all = record.Weave(all, slip.own)
		}
	}
	products := []string{b.contents.Product}
	if disputed := receiptsGiving(all, productOf).Values(productOf); len(disputed) > 1 {
		products = disputed
	}
	for _, group := range receiptsGiving(all, groupOf).Values(groupOf) {
		for _, product := range products {
			units = append(units, Unit{Group: group, Product: product})
		}
	}
	return units
}
