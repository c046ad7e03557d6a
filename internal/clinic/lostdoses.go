package clinic

import (
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// An order can outlive the pages that had its doses, and its own too, among the essentials or in a snapshot.
// So it may have been carried out since the last dose that is here.

// lastLoss is the latest position of a dose that is missing from a family's chains, or of an entry, written off or sought, that may be one.
func (s Site) lastLoss(f *family) (last event.Position) {
	var lost event.Spans
	for _, chain := range f.chains {
		if s.Sought != nil {
			lost = lost.Union(s.Sought(chain))
		}
		if s.Cleared == nil {
			lost = lost.Union(s.WrittenOff)
		} else if len(s.WrittenOff) > 0 {
			lost = lost.Union(s.WrittenOff.Minus(s.Cleared(chain)))
		}
	}
	if len(lost) > 0 {
		last = lost[len(lost)-1].Last()
	}
	for _, r := range f.all {
		if r.Kind == record.KindDose && r.Missing && !r.Struck && last.Before(r.Position) {
			last = r.Position
		}
	}
	return last
}

// doubtLostDoses says nothing of when such an order is due, until it has a dose from after the loss.
func (c *drugChart) doubtLostDoses(f *family) {
	if len(f.writtenOff) == 0 && f.lastLoss.Seq == 0 {
		return
	}
	lastDose := map[event.ID]*record.Record{}
	for _, d := range c.byTime {
		lastDose[d.Order] = d.record
	}
	sinceLoss := func(r *record.Record) bool { return r.Position.Seq == 0 || !r.Place().Before(f.lastLoss) }
	for i, r := range c.records {
		known := record.History{r}
		if dose := lastDose[r.ID]; dose != nil {
			known = append(known, dose)
		}
		outlived := len(known) == 1 && !r.Returned() && f.writtenOff.Has(r.Place())
		o := &c.orders[i]
		rulesOut := func(r *record.Record) bool { return sinceLoss(r) && o.leavesNoRoom(r, f.lastLoss) }
		if o.Open() && (outlived || f.lastLoss.Seq != 0 && !slices.ContainsFunc(known, rulesOut)) {
			o.DosesUnknown = true
			o.DueAt = 0
			c.doubted = append(c.doubted, known)
		}
	}
}

// leavesNoRoom reports whether an order or a dose that is later in the history than a loss rules out a dose there since.
// A dose from paper, or either from a phone that was away, does only if it is dated within half an interval of its stamp.
func (o *Order) leavesNoRoom(r *record.Record, lost event.Position) bool {
	at := r.Written()
	if r.Kind == record.KindDose && r.DoneEarlier() {
		at = r.At()
	} else if seen := r.Entry.Seen.All; len(seen) > 0 && lost.Before(seen[len(seen)-1].Last()) {
		return true
	}
	return max(r.Entry.Stamped*1000, r.Written())-at < max(o.every()/2, record.CloseCare.Milliseconds())
}

// lostDoses raises those orders, since no board shows them as due. A loss after another dose is another alert.
func lostDoses(in *record.Inbox, drugs *drugChart) {
	for _, known := range drugs.doubted {
		in.Raise(record.AlertLost, "Doses of this order may be among records that are missing. Find out when it was last given", known, Describe)
	}
}
