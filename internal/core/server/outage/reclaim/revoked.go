package reclaim

import (
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

// What a phone was known to have written before it was revoked is believed, but not from a holder that is revoked too.
// If such a holder happens to answer first, its copy goes to review, and another holder must still be asked.

// noteSource keeps track of the writes that are held for review only because of who brought them.
func (b *Books) noteSource(from *holder, id event.ID, outcome Outcome) {
	if !from.client.Member.Revoked {
		b.fromRevoked.Remove(id)
	} else if author, _ := b.history.Roster.Member(id.Phone); outcome == ForReview && author.Written.Has(id) {
		b.fromRevoked.Add(id)
	}
}

// onTrustedHolders is those of some writes that a holder carries which is in reach and not revoked.
func (b *Books) onTrustedHolders(ids stretch.Ranges) (found stretch.Ranges) {
	if len(ids) == 0 {
		return nil
	}
	for _, h := range b.holders {
		if !h.client.Member.Revoked && b.inReach(h) {
			found = found.Union(ids.Intersect(h.list.IDs))
		}
	}
	return found
}
