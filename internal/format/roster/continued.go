package roster

import (
	"slices"

	"lifeboat/internal/model/event"
)

// A site continues another by taking its entries at their own positions. No server of this site opened those terms, so an import
// names them, and admits each position before it seals the entry there. Any other position of theirs is void. If a file has
// its record, that can be accepted like one of a revoked server's.

type continued struct {
	named   event.Spans // by any import, void or not, so that what a revoked server sealed there can be reviewed
	settled event.Spans // those that were admitted when an import last came to its end
}

func (c *continued) name(positions event.Spans) { c.named = c.named.Union(positions.FromStart()) }

// Continued is the positions of other sites' terms that this one has taken over.
func (r *Roster) Continued() event.Spans {
	return slices.DeleteFunc(slices.Clone(r.continued.named), func(s event.Span) bool { return r.logs[s.Term] != nil })
}

// Continues reports whether a term is one of those.
func (r *Roster) Continues(term event.Term) bool {
	return r.logs[term] == nil && len(r.continued.named.OfTerm(term)) > 0
}

// HasTerm reports whether a term's positions can be in the history: a server of this site opened it, or the site continues it.
func (r *Roster) HasTerm(term event.Term) bool { return r.logs[term] != nil || r.Continues(term) }

// SupposeAdmitted admits some positions with no record, for a rescue, which has no server to sign one. It lasts until the
// roster next changes.
func (r *Roster) SupposeAdmitted(positions event.Spans) { r.admitted = r.admitted.Union(positions) }

// Unfinished is the admitted positions of an import that has not come to its end.
func (r *Roster) Unfinished() event.Spans {
	return r.admitted.Intersect(r.Continued()).Minus(r.continued.settled)
}

// ContinuedNotices is the revocations that were named by the files whose terms this site continues. A notice is judged by the
// terms of the file that names it, so an export of this site passes these on, and no others.
func (r *Roster) ContinuedNotices() []Notice {
	var all KeptOut
	for _, record := range r.imports.records {
		if slices.ContainsFunc(record.Extent, func(s event.Span) bool { return r.Continues(s.Term) }) {
			all = all.Union(KeptOut{Notices: record.KeptOut.Notices})
		}
	}
	return all.Notices
}

// ImportedBefore is the extent of the files that were imported before one.
func (r *Roster) ImportedBefore(later Import) (extent event.Spans) {
	for _, record := range r.imports.records {
		if record.Start == later.Start && slices.Equal(record.KeptOut.Phones, later.KeptOut.Phones) {
			break
		}
		extent = extent.Union(record.Extent)
	}
	return extent
}
