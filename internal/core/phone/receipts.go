package phone

import (
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// The positions of the outbox's writes are stored apart from the writes, in one small record for each receipt. To store
// each write again with its position would copy a whole backlog, and leave the disk full of garbage.
//
// A write whose receipt is lost is only sent again, and counts once.

const receiptPrefix = "e"

// A receipt is one such record. It is deleted when no write of the outbox takes its position from it any more.
type receipt struct {
	number uint64
	writes int
}

// A stampRun says that some consecutive writes of one boot have consecutive positions.
type stampRun struct {
	_       struct{} `cbor:",toarray"`
	Boot    uint64
	Counter uint32 // of the first
	At      event.Position
	Count   uint32
}

// continuedBy reports whether a write is the next of the run.
func (s stampRun) continuedBy(w *pending) bool {
	next := event.Position{Term: s.At.Term, Seq: s.At.Seq + s.Count}
	return w.id.Boot == s.Boot && w.id.Counter == s.Counter+s.Count && w.position == next
}

// saveReceipt stores the positions that some writes have just been given.
func (o *outbox) saveReceipt(writes []*pending) {
	if len(writes) == 0 {
		return
	}
	var runs []stampRun
	for _, w := range writes {
		if last := len(runs) - 1; last >= 0 && runs[last].continuedBy(w) {
			runs[last].Count++
		} else {
			runs = append(runs, stampRun{Boot: w.id.Boot, Counter: w.id.Counter, At: w.position, Count: 1})
		}
	}
	o.receipts++
	saved := &receipt{number: o.receipts}
	o.store.Put(numberedKey(receiptPrefix, saved.number), pack.Record(runs))
	for _, w := range writes {
		o.setReceipt(w, saved)
	}
}

// setReceipt has a write take its position from another receipt, or from none.
func (o *outbox) setReceipt(w *pending, to *receipt) {
	if to != nil {
		to.writes++
	}
	if old := w.receipt; old != nil {
		old.writes--
		o.dropIfUnused(old)
	}
	w.receipt = to
}

func (o *outbox) dropIfUnused(r *receipt) {
	if r.writes == 0 {
		o.store.Delete(numberedKey(receiptPrefix, r.number))
	}
}

// loadReceipts gives the loaded writes their positions. The keys are in order, so a later receipt overrules an earlier.
func (o *outbox) loadReceipts(keys []string) {
	for _, key := range keys {
		number, ok := numberInKey(receiptPrefix, key)
		if !ok {
			continue
		}
		o.receipts = number
		var runs []stampRun
		if pack.Load(o.store, key, &runs) != nil {
			continue
		}
		loaded := &receipt{number: number}
		for _, s := range runs {
			o.loadStamps(s, loaded)
		}
		o.dropIfUnused(loaded)
	}
}

func (o *outbox) loadStamps(s stampRun, from *receipt) {
	for i := range s.Count {
		if w := o.byID[event.ID{Phone: o.next.Phone, Boot: s.Boot, Counter: s.Counter + i}]; w != nil && w.state != event.Refused {
			o.setState(w, event.Stamped, event.Position{Term: s.At.Term, Seq: s.At.Seq + i})
			o.setReceipt(w, from)
		}
	}
}
