package rescue

import (
	"bytes"
	"slices"

	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/model/event"
)

// addSections keeps one of each section of a snapshot, since most phones have the same.
func (p *Pool) addSections(parts []directory.Part) {
	for _, part := range parts {
		same := func(kept directory.Part) bool {
			return bytes.Equal(kept.Data, part.Data) && kept.Digest() == part.Digest()
		}
		if part.Name.Kind.IsSection() && !slices.ContainsFunc(p.sections, same) {
			p.sections = append(p.sections, part)
		}
	}
}

// glean takes in what the snapshots have of the missing entries, as a server does once those are written off.
// It returns those that only an operator can vouch for: the void ones, and any that a thief could have signed.
func (p *Pool) glean(site *history.History) (doubtful []event.Entry, _ error) {
	missing := site.Extent.Minus(site.Ledger.Held(site.Extent))
	lacked := missing.Union(site.Void)
	var found []event.Entry
	for _, part := range p.sections {
		if len(lacked) == 0 || !part.WorthKeeping(p.roster) && !part.EverSigned(p.roster) {
			continue
		}
		opened := p.DirectoryKeys.Unlock(part)
		if len(opened[0].Data) == 0 && (len(missing) > 0 || site.MayHaveVoid(part.Name.Span, part.Name.Signer)) {
			p.report.LockedSnapshot = true
		}
		snapshot := directory.Guide{}.With(opened).Snapshot()
		if part.WorthKeeping(p.roster) {
			found = append(found, snapshot.Within(missing)...)
			doubtful = append(doubtful, snapshot.Within(site.Void)...)
		} else {
			doubtful = append(doubtful, snapshot.Within(lacked)...)
		}
	}
	malformed := func(e event.Entry) bool { return e.AsWritten().Check() != nil }
	return slices.DeleteFunc(doubtful, malformed), p.takeIn(site.Ledger, eachOnce(found))
}
