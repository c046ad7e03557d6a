package clinic

import (
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/phrase"
)

// raisePartedItems raises each open item, such as a drain, that was ended on another chart, from which a split or an undone
// merge has parted it. It stays open, as a task does.
func (p person) raisePartedItems(in *record.Inbox) {
	closers := map[string]*record.Record{}
	for _, r := range p.Relatives().Of(record.ListedKinds...) {
		if item := r.Closes(); item != "" {
			closers[item] = r
		}
	}
	if len(closers) == 0 {
		return
	}
	for _, item := range p.Items() {
		if closer := closers[item.Identity()]; item.Closer == nil && closer != nil && closer.Kind == item.Kind {
			in.Raise(record.AlertParted, phrase.Label("alert.partedItem", closer.Key(record.PatientType)), record.History{closer}, Describe)
		}
	}
}
