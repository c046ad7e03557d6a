package rescue

import (
	"slices"

	"lifeboat/internal/core/history"
	"lifeboat/internal/core/ledger"
	"lifeboat/internal/core/review"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

// sortOutExcluded does with the runs that a server's revocation excludes what a server would. It returns the entries
// that the revocation allows, those that are for review, and the writes that are only named.
func (p *Pool) sortOutExcluded() (valid, doubtful []event.Entry, named []event.ID) {
	void := p.roster.Void()
	for _, r := range p.excluded {
		entries, err := r.Open()
		if err != nil {
			p.report.Damage = append(p.report.Damage, runstore.Item{Span: r.Seal.Span()}.Fault(err))
		}
		disavowed := p.roster.Disavowed(r.Seal.Signer(), r.Seal.Span(), r.Seal.ID())
		for _, e := range entries {
			_, inTime := p.roster.Sealer(r.Seal.Signer(), e.Position.Span())
			switch {
			case e.Body == nil:
				if !p.roster.Salvaged().Has(e.Position) && void.Has(e.Position) {
					named = append(named, e.ID)
				}
			case inTime && !void.Has(e.Position) && !disavowed.Has(e.Position):
				valid = append(valid, e)
			default:
				doubtful = append(doubtful, e)
			}
		}
	}
	return eachOnce(valid), eachOnce(append(doubtful, p.openDockets()...)), named
}

// openDockets returns their events that have void positions. It puts the others with the unstamped writes for review.
func (p *Pool) openDockets() (void []event.Entry) {
	for _, r := range p.dockets {
		entries, err := r.Open()
		if err != nil {
			p.report.Damage = append(p.report.Damage, "records for review: "+err.Error())
		}
		for _, e := range entries {
			if at, had := e.CutVoidStamp(); had {
				void = append(void, event.Entry{Event: e.Event, Position: at})
			} else {
				p.keepOut(e.Event, true)
			}
		}
	}
	return void
}

func eachOnce(entries []event.Entry) []event.Entry {
	slices.SortStableFunc(entries, func(a, b event.Entry) int { return a.Position.Compare(b.Position) })
	return slices.CompactFunc(entries, func(a, b event.Entry) bool { return a.Position == b.Position && a.ID == b.ID })
}

// notIn leaves out the entries whose events a ledger holds, and second stamps.
func notIn(l *ledger.Ledger, entries []event.Entry) []event.Entry {
	listed := map[event.ID]bool{}
	return slices.DeleteFunc(entries, func(e event.Entry) bool {
		again := listed[e.ID]
		listed[e.ID] = true
		return again || slices.ContainsFunc(l.Stamps(e.ID), l.Holds)
	})
}

// noteOmitted works out what the history lacks besides its missing positions. It is given the writes that excluded runs only name.
func (h *History) noteOmitted(site *history.History, queue *review.Queue, named []event.ID) {
	var atHand, aside stretch.Ranges
	for i := range h.review {
		atHand.Add(h.review[i].ID)
	}
	for _, id := range h.Aside {
		aside.Add(id)
	}
	keptOut := queue.KeptOut(named...)
	keptOut.Held = keptOut.Held.Minus(atHand)
	h.omitted = site.Omitted(keptOut)
	h.Unreviewed = keptOut.Held.Minus(h.Locked)
	h.Unsent = h.omitted.Lacked.Minus(atHand).Minus(aside).Minus(keptOut.Held).Minus(h.Locked)
	h.omitted.Lacked = h.Locked.Union(h.Unreviewed).Union(h.Unsent)
}

// withoutRejected sets aside those of some entries that an operator has found false.
func (p *Pool) withoutRejected(entries []event.Entry) []event.Entry {
	return slices.DeleteFunc(entries, func(e event.Entry) bool {
		if p.roster.Rejected(e.ID) && !slices.Contains(p.report.Aside, e.ID) {
			p.report.Aside = append(p.report.Aside, e.ID)
		}
		return p.roster.Rejected(e.ID)
	})
}
