package clinic

import "lifeboat/internal/model/event"

// An order can outlive its page, among the essentials or in a snapshot. Doses do not, so it may have been carried out.

// doubtLostDoses says nothing of when such an order is due, until it has a dose.
func (c *drugChart) doubtLostDoses(writtenOff event.Spans) {
	for i, r := range c.records {
		if o := &c.orders[i]; o.Open() && o.ownDose == 0 && o.Withheld == nil && writtenOff.Has(r.Position) {
			o.DosesUnknown = true
			o.DueAt = 0
		}
	}
}

// lostDoses raises those orders, since no board shows them as due.
func (in *inbox) lostDoses(drugs *drugChart) {
	for i, r := range drugs.records {
		if drugs.orders[i].DosesUnknown {
			in.raise(AlertLost, "Doses of this order may be among the records that were lost. Find out when it was last given", history{r}, (*Record).Describe)
		}
	}
}
