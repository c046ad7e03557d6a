package phone

import (
	"slices"

	"lifeboat/internal/model/event"
)

// Restore puts back in the outbox one of the phone's own writes whose record is lost or unreadable, from an exact copy.
// It keeps its id, so it counts once if a server has it already.
func (p *Phone) Restore(e event.Event) { p.restore(e, "") }

// restore is told the write's form, if that is known.
func (p *Phone) restore(e event.Event, token string) {
	o := p.outbox
	if e.ID.Phone != o.next.Phone || e.Body == nil || o.byID[e.ID] != nil || p.id.retired {
		return
	}
	w := newPending(&e, 0, token)
	if i := slices.IndexFunc(o.suspended, func(w *pending) bool { return w.id == e.ID }); i >= 0 {
		w.number, w.form = o.suspended[i].number, o.suspended[i].form
		o.setReceipt(o.suspended[i], nil)
		o.suspended = slices.Delete(o.suspended, i, i+1)
	} else {
		if token != "" && e.ID.Counter == 1 && e.After == o.last.ID { // this start saw none of that boot's writes
			o.latest.Wrote = e.ID.Boot
			o.saveLatest()
		}
		w.number = o.numberFor(e.ID)
	}
	w.tried = true
	w.size = o.put(w, pendingRecord{Event: e.Append(nil), Form: token})
	w.size += o.headerSize(w)
	o.track(w)
	o.saveNewest()
	o.cache.add(w, &e)
	if o.next.Counter == 1 {
		o.link = o.last.ID
	}
	p.reportSoon()
}

// numberFor gives a free number for a lost write. The next boot is linked to the write with the highest, so only the
// newest write may have that.
func (o *outbox) numberFor(id event.ID) uint64 {
	newest := id == o.last.ID || id.Boot == o.latest.Wrote && (id.Boot != o.last.ID.Boot || id.Counter > o.last.ID.Counter)
	taken := o.store.List()
	for number := o.last.Number; !newest && number > 0; number-- {
		if _, used := taken[numberedKey(outboxPrefix, number-1)]; !used {
			return number - 1
		}
	}
	return o.last.Number + 1
}
