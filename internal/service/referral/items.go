package referral

import (
	"lifeboat/internal/clinic/record"
)

// Problems and devices, of every stay, become the receiver's own, so that its staff can end them. Their lines are in a file's
// History all the same, since a release that has no such lists would refuse the whole file if they were among the Current.

// isOfList reports whether a line begins an item, or ends one.
func (l Line) isOfList() bool {
	r := l.draft()
	return r.Descriptor().List != nil && r.InOwnFields()
}

// renameClosed changes how a line names the item that it ends, if it ends one.
func (l Line) renameClosed(rename func(string) string) Line {
	if item := l.draft().Closes(); item != "" {
		l.Body = withField(l.Body, record.FieldCloses, rename(item))
	}
	return l
}

// takeItem makes a line of a list count here, unless it does already or staff have corrected it.
func (w *writer) takeItem(l Line) {
	if f := l.fact(); !w.items[f] && w.lacks(f) {
		w.items[f] = true
		w.takeCurrent(l.renameClosed(w.site.atHome))
	}
}
