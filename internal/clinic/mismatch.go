package clinic

import "slices"

// mismatches raises each transfusion of a unit that does not suit the patient, as the records now stand. Whoever gave it
// may have had no warning, if the unit's receipt or the patient's group reached them only afterwards.
func (in *inbox) mismatches(k knowledge, p person) error {
	transfusions := p.of(KindTransfusion)
	if len(transfusions) == 0 {
		return nil
	}
	groupings := k.current(p.groupings()) // all of them, since a group that is disputed may be the true one
	bags := map[string]*bag{}             // by label, so that each donation is read once
	for _, r := range transfusions {
		key := r.Key(UnitType)
		if key == "" || len(groupings) == 0 {
			continue
		}
		if bags[key] == nil {
			d, err := in.site.donation(key)
			if err != nil {
				return err
			}
			for _, b := range d {
				for label := range b.chains {
					bags[label.Key] = b
				}
			}
		}
		b := bags[key]
		for _, contents := range slices.Concat([]*bag{b}, b.candidates) {
			if why := contents.unsuitable(groupings); why != "" {
				in.raise(AlertMismatch, why+" Check the patient for a reaction", history{r}, (*Record).Describe)
				break
			}
		}
	}
	return nil
}

// unsuitable says why a bag, as any of its receipts gives it, does not suit one of a patient's groups.
func (b *bag) unsuitable(groupings history) string {
	for _, receipt := range b.receipts() {
		unit := Unit{Group: receipt.Field("group"), Product: b.contents.Product}
		for _, grouping := range groupings {
			if why := unit.clash(writtenGroup(grouping)); why != "" {
				return why
			}
		}
	}
	return ""
}

// receipts gives the bag's groupReceipts, under all of its labels.
func (b *bag) receipts() history {
	all := b.own
	for _, slip := range b.slips {
		if slip.received() {
			all = weave(all, slip.own)
		}
	}
	return groupReceipts(all)
}

// groupReceipts gives the receipts with a group that nobody has knowingly replaced. More than one must agree.
func groupReceipts(h history) history {
	return knowledge{}.current(slices.DeleteFunc(h.of(KindBloodReceive), func(r *Record) bool { return r.Field("group") == "" }))
}
