package rescue

import (
	"slices"

	"lifeboat/internal/core/ledger"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// sortOutExcluded does with the runs that a server's revocation excludes what a server would. It returns the entries
// that the revocation allows, and those that are for review.
func (p *Pool) sortOutExcluded() (valid, doubtful []event.Entry) {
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
			case inTime && !void.Has(e.Position) && !disavowed.Has(e.Position):
				valid = append(valid, e)
			default:
				doubtful = append(doubtful, e)
			}
		}
	}
	return eachOnce(valid), eachOnce(doubtful)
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
