package mesh

import (
	"cmp"
	"slices"
	"time"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

const (
	tallyKey = "pt"
	// The tally only spares a restarted phone from offering its outbox again, so it is not worth a sync for each reply.
	saveEvery = 5 * time.Second
	// A holder that no hub has seen for this long is taken to be lost, and its copies are made again.
	lostAfter = 10 * time.Minute
)

// A tally is who has vouched for holding which of the phone's own writes.
type tally struct {
	holdings []holding
	unsaved  bool
	saveAt   time.Duration
}

// A holding is one holder's line of the tally.
type holding struct {
	_      struct{} `cbor:",toarray"`
	Holder event.PhoneID
	IDs    stretch.Ranges

	away      bool
	awaySince time.Duration
	lost      bool
}

func (t *tally) load(st store.Store) {
	_ = pack.Load(st, tallyKey, &t.holdings) // without the record, holders are asked again
}

func (t *tally) find(holder event.PhoneID) *holding {
	if i := slices.IndexFunc(t.holdings, func(h holding) bool { return h.Holder == holder }); i >= 0 {
		return &t.holdings[i]
	}
	return nil
}

func (t *tally) add(holder event.PhoneID, ids stretch.Range) {
	t.unsaved = true
	if h := t.find(holder); h != nil {
		*h = holding{Holder: holder, IDs: h.IDs.Union(stretch.Ranges{ids})}
		return
	}
	t.holdings = append(t.holdings, holding{Holder: holder, IDs: stretch.Ranges{ids}})
}

// holders is those to ask a hub about: the ones that hold most, if they are too many for one message.
func (t *tally) holders() (phones []event.PhoneID) {
	most := slices.SortedStableFunc(slices.Values(t.holdings), func(a, b holding) int { return cmp.Compare(b.IDs.Len(), a.IDs.Len()) })
	for _, h := range most[:min(len(most), wire.MaxNamed)] {
		phones = append(phones, h.Holder)
	}
	return phones
}

// notePresence takes one hub's word on which holders are its members. A holder is lost only when two answers that are far
// apart say that it is away, with no hub's word between them that it is here.
func (t *tally) notePresence(now time.Duration, here, away []event.PhoneID) {
	for i := range t.holdings {
		switch h := &t.holdings[i]; {
		case slices.Contains(here, h.Holder):
			h.away, h.lost = false, false
		case !slices.Contains(away, h.Holder):
		case !h.away:
			h.away, h.awaySince = true, now
		default:
			h.lost = now-h.awaySince >= lostAfter
		}
	}
}

// tend forgets the writes that have left the outbox, and stores the tally if it has changed.
func (t *tally) tend(st store.Store, now time.Duration, outbox stretch.Ranges) {
	if len(t.holdings) == 0 || now < t.saveAt {
		return
	}
	t.saveAt = now + saveEvery
	for i := range t.holdings {
		h := &t.holdings[i]
		left := h.IDs.Intersect(outbox)
		t.unsaved = t.unsaved || left.Len() < h.IDs.Len()
		h.IDs = left
	}
	t.holdings = slices.DeleteFunc(t.holdings, func(h holding) bool { return len(h.IDs) == 0 })
	if t.unsaved {
		st.Put(tallyKey, pack.Record(t.holdings))
		t.unsaved = false
	}
}
