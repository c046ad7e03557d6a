package ledger

import (
	"slices"
	"sync"

	"lifeboat/internal/model/event"
)

// longChart is the number of entries from which a chart's fingerprint is worth remembering.
const longChart = 8192

// hashed remembers how far the fingerprints of long charts have been worked out, since hashing is most of the cost of
// reading one. Its methods are safe on any goroutine.
type hashed struct {
	mutex   sync.Mutex
	byChart map[event.Entity]hashedPrefix
}

// A hashedPrefix is a chart's fingerprint after the first decoded pages of the history, which their own fingerprints name.
type hashedPrefix struct {
	decodedPages []event.Hash
	fingerprint  event.Fingerprint
}

// A hasher works out one chart's fingerprint, from its entries in each decoded page of a view in turn.
type hasher struct {
	event.Fingerprint
	memory *hashed
	chart  event.Entity
	filed  []event.Hash // the decoded pages before the first that is in memory
	done   int          // how many decoded pages the fingerprint has from an earlier read
}

func (h *hashed) resume(c chain) *hasher {
	x := &hasher{memory: h, chart: c.entity}
	if c.length() < longChart {
		return x
	}
	for i := 0; i < len(c.decodedPages) && c.decodedPages[i].base != nil; i++ {
		x.filed = append(x.filed, c.decodedPages[i].fingerprint)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if p := h.byChart[c.entity]; len(p.decodedPages) <= len(x.filed) && slices.Equal(p.decodedPages, x.filed[:len(p.decodedPages)]) {
		x.Fingerprint = p.fingerprint
		x.done = len(p.decodedPages)
	}
	return x
}

func (x *hasher) add(decodedPage int, entries []event.Entry) {
	if decodedPage < x.done {
		return
	}
	for i := range entries {
		x.Add(&entries[i])
	}
	if decodedPage == len(x.filed)-1 {
		x.memory.keep(x.chart, hashedPrefix{decodedPages: x.filed, fingerprint: x.Fingerprint})
	}
}

func (h *hashed) keep(chart event.Entity, p hashedPrefix) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.byChart == nil {
		h.byChart = map[event.Entity]hashedPrefix{}
	}
	h.byChart[chart] = p
}
