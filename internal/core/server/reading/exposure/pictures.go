package exposure

import (
	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/model/event"
)

// picturesCanLose goes by the thinnest picture, so it is low until the phones have synced the newest. It is given what each
// phone has as plain copies. With no picture, it is nil.
func (f Facts) picturesCanLose(plain []event.Spans, album *shareplan.Album) (canLose *int) {
	copies := shareplan.CountOf(plain)
	for _, span := range f.History.Ledger.Pictures().Held {
		for at := span.First(); at.Seq <= span.To; at.Seq++ {
			if f.History.Runs.Apart().Has(at) { // an early release kept a picture in its page, which counts as a record
				canLose = atMost(canLose, max(copies.Fewest(at.Span())-1, album.CanLose(at)))
			}
		}
	}
	return canLose
}
