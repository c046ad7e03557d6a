package rescue

import (
	"errors"
	"maps"
	"slices"

	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/core/server/rebuild/review"
	"lifeboat/internal/format/held"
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
				if !p.roster.Salvaged().Has(e.Position) && !e.IsWrapper() && void.Has(e.Position) {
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

// openDockets returns their events, at their void positions if they have any.
func (p *Pool) openDockets() (held []event.Entry) {
	for _, r := range p.dockets {
		entries, err := r.Open()
		if err != nil {
			p.report.Damage = append(p.report.Damage, "records for review: "+err.Error())
		}
		for _, e := range entries {
			at, _ := e.CutVoidStamp()
			held = append(held, event.Entry{Event: e.Event, Position: at})
		}
	}
	return held
}

// holdAll holds some entries for review, the records in their wrappers and in the history's, and the history's twins. It
// gives those that have positions, under the ids that they go by.
func holdAll(queue *review.Queue, entries []event.Entry) (stamped []event.Entry, _ error) {
	for read := queue.ReadWrappers(); read != nil; read = queue.ReadWrappers() {
		records, err := queue.Unwrap(read())
		if err != nil {
			return nil, err
		}
		entries = append(entries, records...)
	}
	for find := queue.FindTwins(); find != nil; find = queue.FindTwins() {
		found, err := find()
		if err = errors.Join(err, queue.HoldTwins(found)); err != nil {
			return nil, err
		}
	}
	var excluded held.Unwrapper
	for _, e := range entries {
		for complete := true; complete && e.IsWrapper(); {
			if e, _, complete = excluded.Add(&e); e.Position.Seq == 0 {
				e.Position, _ = e.CutVoidStamp()
			}
		}
		if e.Body == nil || e.IsWrapper() {
			continue
		}
		id, err := queue.Hold(&e.Event)
		if err != nil {
			return nil, err
		}
		if e.ID = id; e.Position.Seq == 0 {
			continue
		}
		if queue.Has(id) {
			stamped = append(stamped, e)
		}
		queue.HoldEntries([]event.Entry{e}) // so that it can go back to its position
	}
	return eachOnce(stamped), nil
}

// withUnstamped adds those of some held events that have no entry, in order of time, at made-up positions from a first.
func withUnstamped(entries []event.Entry, held []event.Event, next event.Position) []event.Entry {
	stamped := map[event.ID]bool{}
	for i := range entries {
		stamped[entries[i].ID] = true
	}
	byBoot := map[event.ID][]offer{}
	for _, e := range held {
		if !stamped[e.ID] {
			byBoot[e.ID.OfBoot()] = append(byBoot[e.ID.OfBoot()], offer{Event: e})
		}
	}
	var boots [][]offer
	for _, boot := range slices.SortedFunc(maps.Keys(byBoot), event.ID.Compare) {
		boots = append(boots, byBoot[boot])
	}
	for _, o := range byTime(boots) {
		entries = append(entries, event.Entry{Event: o.Event, Position: next})
		next.Seq++
	}
	return entries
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
func (h *History) noteOmitted(site *history.History, queue *review.Queue, named []event.ID, unread stretch.Ranges) {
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
	h.Unreadable = unread.Minus(atHand).Minus(aside).Minus(keptOut.Rejected).Minus(h.omitted.Lacked)
	h.omitted.Lacked = h.omitted.Lacked.Union(h.Unreadable)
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
