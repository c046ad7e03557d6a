package phone

import (
	"cmp"
	"slices"

	"lifeboat/internal/format/run"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// What a phone may send without being asked, so that live writes are quick and backlogs are paced.
const (
	unaskedWrites = wire.MaxUnasked
	unaskedBytes  = 8 << 10
)

// submit sends new writes, or says that they are waiting.
func (p *Phone) submit(now clock.Now) {
	l := p.link
	o := p.outbox
	if l.term == 0 || len(o.queue) == 0 {
		return
	}
	if l.waiting {
		p.hurry()
		return
	}
	size := 0
	for _, w := range o.queue[:min(len(o.queue), unaskedWrites)] {
		size += p.bytesInBatch(w)
	}
	// A phone that held writes back in silence would be taken to have none, however long its receipts took.
	if len(o.queue) > unaskedWrites || size > unaskedBytes || l.unanswered >= wire.MaxUnanswered {
		l.waiting = true
		l.hurried = true
		p.send(&wire.Waiting{})
		return
	}
	batch, events := p.batch(now, slices.Clone(o.queue), wire.MaxBatch)
	batch.Posts = p.mesh.ViewAt(now).PostWithSubmit(events, p.SiteTime(now))
	p.send(batch)
}

// recentWrites is the ages, in milliseconds, of the last few unsent writes that were made lately. Staff may still be
// waiting for those, so the server asks for this outbox before others.
func (p *Phone) recentWrites(now clock.Now) (ages []int64) {
	const few, lately = 4, 15_000
	queue := p.outbox.queue
	for _, w := range queue[max(0, len(queue)-few):] {
		if age := p.SiteTime(now) - w.time; age >= 0 && age <= lately {
			ages = append(ages, age)
		}
	}
	return ages
}

// hurry tells the server of the first write that joins a waiting outbox after its report.
func (p *Phone) hurry() {
	l := p.link
	if !l.hurried && l.batch == nil && len(p.outbox.queue) > l.declared {
		l.hurried = true
		p.send(&wire.Waiting{Again: true})
	}
}

// onAskOutbox sends the oldest writes that the server lacks: those with no receipt, and those stamped by a server
// that died before they were copied.
func (p *Phone) onAskOutbox(now clock.Now, m *wire.AskOutbox) {
	if p.mirror != nil {
		if p.link.heldSent == "" {
			p.sendVoids()
		}
		p.answerWithBatch(now, m.Read, p.nextHeld())
		return
	}
	due := p.storedOf(p.outbox.writes.due(m.Held, wire.MaxBatch+1)) // one more than a batch holds shows whether any are left
	batch, _ := p.batch(now, due, min(p.outbox.nextBatch(due), cmp.Or(m.Most, wire.MaxBatch)))
	if p.link.term == 0 {
		p.durability.unreceipted.asked(slices.DeleteFunc(due, func(w *pending) bool { return !w.sent }))
	}
	p.answerWithBatch(now, m.Read, batch)
}

// nextBatch is how many writes may go in a batch that is asked for. One that is sent again takes none that have been
// written since, so that it is the same bytes and can be resumed.
func (o *outbox) nextBatch(due []*pending) int {
	if len(due) > 0 && due[0] != o.batchHead {
		o.batchHead = due[0]
		o.batchLen = min(len(due), wire.MaxBatch)
	}
	return o.batchLen
}

// batch packs as many of the writes as one batch holds, and marks them sent. Those that are stamped already await no receipt.
func (p *Phone) batch(now clock.Now, due []*pending, most int) (batch *wire.Submit, events []event.Event) {
	for size := 0; len(due) > 0 && len(events) < most && size < wire.MaxBatchBytes; due = due[1:] {
		w := due[0]
		e, ok := p.readWrite(w)
		if !ok {
			most-- // it takes its place all the same, so that a later write still shows that there are more
			continue
		}
		w.sent = true
		w.tried = true
		if p.sendsBare(w) {
			e.Body = nil
		}
		w.awaited = w.state == event.Local && !e.Bare() // a picture's receipt waits for its blob
		w.changed()
		if w.awaited {
			p.link.unanswered++
		}
		events = append(events, e)
		size += len(e.Body)
	}
	batch = wire.NewSubmit(events, p.shortcuts.effort())
	batch.More = len(due) > 0
	p.outbox.dequeueSent()
	if len(p.outbox.suspended) > 0 {
		p.report(now) // first, or the server would take this batch to be all that the phone has
	}
	return batch, events
}

func (o *outbox) dequeueSent() {
	for ; len(o.queue) > 0 && o.queue[0].sent; o.queue = o.queue[1:] { // local writes go oldest first
		o.queue[0] = nil
	}
}

// unsend puts every write back in line, for a new connection or term.
func (o *outbox) unsend() {
	o.queue = o.queue[:0]
	for w := range o.writes.all() {
		w.sent = false
		w.awaited = false
		w.changed()
		if w.state == event.Local {
			o.queue = append(o.queue, w)
		}
	}
}

// takeReceipt notes where the run's index puts the phone's own writes.
func (p *Phone) takeReceipt(r run.Run, receipt event.Spans) error {
	if !receipt.Overlaps(r.Seal.Span()) || r.Encrypted() { // a holder learns its positions when it next sends those writes
		return nil
	}
	r = r.Only(run.Index)
	entries, err := r.Open()
	var moved []*pending
	for i := range entries {
		if e := &entries[i]; receipt.Has(e.Position) {
			moved = p.noteStamp(moved, e.ID, e.Position)
		}
	}
	p.outbox.saveReceipt(moved)
	return err
}

// noteStamp takes the position of a write that has been sent. If that is news, it adds the write to those that have moved.
func (p *Phone) noteStamp(moved []*pending, id event.ID, at event.Position) []*pending {
	w := p.outbox.byID[id]
	if w == nil || !w.sent {
		return moved
	}
	first := w.state == event.Local
	if first || w.position != at {
		p.outbox.setState(w, event.Stamped, at)
		moved = append(moved, w)
	}
	p.answered(w)
	if first {
		p.out.Notices = append(p.out.Notices, w.notice())
	}
	return moved
}

func (p *Phone) onSetAside(m *wire.SetAside) {
	if w := p.outbox.byID[event.ID{Phone: p.outbox.next.Phone, Boot: m.Boot, Counter: m.Counter}]; w != nil && w.sent && m.Reason != "" {
		p.outbox.refuse(w, m.Reason)
		p.answered(w)
		p.out.Notices = append(p.out.Notices, w.notice())
	}
}

func (p *Phone) answered(w *pending) {
	if w.awaited && p.link != nil && p.link.welcomed {
		p.link.unanswered--
	}
	w.awaited = false
}

func (p *Phone) onSafe(m *wire.Safe) {
	p.out.Notices = append(p.out.Notices, p.outbox.release(m.Positions)...)
}
