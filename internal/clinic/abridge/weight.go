package abridge

import (
	"lifeboat/internal/clinic/kinds"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// ChainWeight is about the memory that a fold takes for each chain that it reads, however short.
const ChainWeight = 2 << 10

// StateWeight is about the memory that a fold makes of some entries, on top of their own Weight: the orders, doses and
// alerts, and their words. For an order that is several times the entry.
func StateWeight(entries []event.Entry) (weight int64) {
	const line, state, heavyState = 450, 1100, 2800
	for i := range entries {
		switch kind := record.KindOf(entries[i].Kind); {
		case kind == record.KindOrder, kind == record.KindTransfusion, Ties(entries[i]), record.MayBeAwaited(&entries[i]):
			weight += heavyState
		case kinds.Of(kind).Keep == kinds.Essential, kinds.Of(kind).Keep == kinds.Whole:
			weight += state
		default:
			weight += line
		}
	}
	return weight
}
