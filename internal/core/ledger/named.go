package ledger

import "lifeboat/internal/model/event"

// Named is every entity that the ledger has met, in the order of meeting. It costs no copy, and must not be changed.
func (l *Ledger) Named() []event.Entity { return l.files.charts.all() }
