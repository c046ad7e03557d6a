package phone

import (
	"slices"

	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
)

// hasUnarchivedSlice reports whether a closed mission's archive may lack a body in one of the phone's slices. A server
// knows a slice only by its span, so it cannot tell that of a page with written-off entries.
func (p *Phone) hasUnarchivedSlice() bool {
	archived := p.roster.Archived()
	for _, it := range p.runStore.Items() {
		if !p.roster.Closed() || !it.Parts.Has(run.Sliced) || archived.Covers(it.Span) {
			continue
		}
		r, err := p.runStore.Read(it)
		if err != nil {
			return true
		}
		entries, err := r.Open()
		if err != nil || slices.ContainsFunc(entries, func(e event.Entry) bool { return e.Body != nil && !archived.Has(e.Position) }) {
			return true
		}
	}
	return false
}
