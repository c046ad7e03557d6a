package check

import (
	"bytes"
	"slices"
	"time"

	"lifeboat/internal/format/post"
	"lifeboat/internal/model/event"
)

// A View is an app that is open while there is no server.
type View struct {
	Name   string
	Charts []event.Entity // those that it says it has caught up on
	Shown  map[event.ID]bool
}

// Posted checks that a record which an app shows with no stamp is what its author wrote.
func (r *Record) Posted(e event.Event) error {
	if w := r.writes[e.ID]; w == nil || !bytes.Equal(w.Body, e.Body) || w.Kind != e.Kind || w.Time != e.Time || !slices.Equal(w.Entities, e.Entities) {
		return finding(ErrStranger, "an app shows %.14s as %s, which nobody wrote", e.Body, e.ID)
	}
	return nil
}

// Shows checks that a view has every write on its charts that a phone made before some time. A write that was safe by
// savedBy, at a stamp no later than unposted, is excused, since the app says that only a server can give those. If unposted
// is beyond every term, the app claims nothing.
func (r *Record) Shows(v View, author event.PhoneID, before time.Duration, unposted event.Position, savedBy time.Duration) error {
	for _, w := range r.order {
		if w.ID.Phone != author || w.sent >= before || !w.queued || v.Shown[w.ID] || ^unposted.Term == 0 {
			continue
		}
		open := slices.ContainsFunc(w.Entities, func(chart event.Entity) bool { return slices.Contains(v.Charts, chart) })
		mayBeUnposted := w.safe <= savedBy || len(w.Body) > post.MaxBytes
		excused := mayBeUnposted && slices.ContainsFunc(w.stamps, func(at event.Position) bool { return !unposted.Before(at) })
		if open && !excused {
			return finding(ErrHidden, "%s should have all that its author wrote before %s, and does not show %s", v.Name, before, w)
		}
	}
	return nil
}
