package app

import "lifeboat/internal/model/event"

// passedOver reports whether a unit of blood is one that an early list says nothing of: it has been used, and is not listed.
// Nothing can show such a chart to be current, so to wait for it would be to ask for it again under every list.
func (a *App) passedOver(unit event.Entity) bool {
	list, _ := a.files().List()
	if !list.Early() {
		return false
	}
	_, listed := list.Find(unit)
	shown := a.board.Lines[unit].Unit
	return !listed && (shown == nil || !shown.InStock())
}
