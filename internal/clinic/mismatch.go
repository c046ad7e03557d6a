package clinic

import "slices"

// mismatches raises each transfusion of a unit that does not suit the patient, as the records now stand. Whoever gave it
// may have had no warning, if the unit's receipt or the patient's group reached them only afterwards.
func (in *inbox) mismatches(w witness, p person) error {
	transfusions := p.of(KindTransfusion)
	if len(transfusions) == 0 {
		return nil
	}
	groupings := w.current(p.groupings()) // all of them, since a group that is disputed may be the true one
	for _, r := range transfusions {
		if r.Key(UnitType) == "" || len(groupings) == 0 {
			continue
		}
		d, err := in.site.donation(r.Key(UnitType))
		if err != nil {
			return err
		}
		b := d.holding(r.Key(UnitType))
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
	for _, receipt := range groupReceipts(b.chains.together()) {
		unit := Unit{Group: receipt.Field("group"), Product: b.contents.Product}
		for _, grouping := range groupings {
			if why := unit.clash(writtenGroup(grouping)); why != "" {
				return why
			}
		}
	}
	return ""
}

// groupReceipts gives the receipts with a group that nobody has knowingly replaced. More than one must agree.
func groupReceipts(h history) history {
	return witness{}.current(slices.DeleteFunc(h.of(KindBloodReceive), func(r *Record) bool { return r.Field("group") == "" }))
}
