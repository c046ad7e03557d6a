package phone

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

// Each write of the outbox has a record on disk, which is written once, and again only if the write is refused. After
// days with no server those can be gigabytes, so only the newest are in memory too. The others are read as they are sent.

const (
	outboxPrefix = "o"
	// The events in memory take up to one part in so many of the budget, and no more than mostCached bytes.
	cachedPart = 32
	mostCached = 2 << 20
)

type pendingRecord struct {
	_      struct{} `cbor:",toarray"`
	Event  []byte
	At     event.Spans // its position, if a release up to 0.6.0 took its receipt
	Form   string
	Reason string
}

func numberedKey(prefix string, number uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(prefix), number))
}

// numberInKey undoes numberedKey, and reports false for any other key.
func numberInKey(prefix, key string) (number uint64, ok bool) {
	rest, ok := strings.CutPrefix(key, prefix)
	if !ok || len(rest) != 8 {
		return 0, false
	}
	return binary.BigEndian.Uint64([]byte(rest)), true
}

func (w *pending) key() string { return numberedKey(outboxPrefix, w.number) }

// An eventCache is the newest writes, whose events are in memory.
type eventCache struct {
	writes       []*pending // oldest first
	bytes, limit int64
}

func newEventCache(budget int64) eventCache {
	return eventCache{limit: min(budget/cachedPart, mostCached)}
}

// add keeps an event, however large, and drops older ones to make room.
func (c *eventCache) add(w *pending, e *event.Event) {
	w.cached = e
	c.writes = append(c.writes, w)
	c.bytes += int64(w.size)
	for c.bytes > c.limit && len(c.writes) > 1 {
		c.bytes -= int64(c.writes[0].size)
		c.writes[0].cached = nil
		c.writes = c.writes[1:]
	}
}

// put stores a write's record, and returns its size on disk.
func (o *outbox) put(w *pending, record pendingRecord) int32 {
	value := pack.Record(record)
	o.store.Put(w.key(), value)
	return int32(len(w.key()) + len(value) + store.Overhead)
}

func (o *outbox) get(key string) (record pendingRecord, _ event.Event, _ error) {
	if err := pack.Load(o.store, key, &record); err != nil {
		return record, event.Event{}, err
	}
	r := event.NewReader(record.Event)
	e := r.Event()
	return record, e, r.Close()
}

// loadWrites skips a damaged write, which the store reports, and notes an unreadable one. No later write takes the key of either.
func (o *outbox) loadWrites(keys []string) {
	for _, key := range keys {
		if number, ok := numberInKey(outboxPrefix, key); ok {
			if err := o.loadWrite(key, number); errors.Is(err, store.ErrUnreadable) {
				o.unread = append(o.unread, err)
			}
			o.last.Number = max(o.last.Number, number)
		}
	}
}

// hasWrites reports whether a store's outbox has any write that is not damaged.
func hasWrites(st store.Store) bool {
	o := &outbox{store: st, byID: map[event.ID]*pending{}}
	o.loadWrites(slices.Sorted(maps.Keys(st.List())))
	return o.writes.len()+len(o.unread) > 0
}

func (o *outbox) loadWrite(key string, number uint64) error {
	record, e, err := o.get(key)
	if err != nil {
		return err
	}
	if o.byID[e.ID] != nil { // it was restored while one record of it was unreadable
		o.store.Delete(key)
		return nil
	}
	w := newPending(&e, number, record.Form)
	w.size = int32(len(key) + len(pack.Record(record)) + store.Overhead)
	w.size += o.headerSize(w)
	w.tried = true
	if record.Reason != "" {
		w.state = event.Refused
		w.reason = record.Reason
		_ = pack.Load(o.store, dismissalKey(w.id), &w.dismissed) // without it, the user is asked again
	} else if len(record.At) > 0 {
		w.state = event.Stamped
		w.position = record.At[0].First()
	}
	o.track(w)
	o.cache.add(w, &e)
	return nil
}

// event gives a write's event, from memory or from the disk.
func (o *outbox) event(w *pending) (event.Event, error) {
	if w.cached != nil {
		return *w.cached, nil
	}
	_, e, err := o.get(w.key())
	return e, err
}

// eventOf is event, by id. It reports false if the outbox lacks the write or cannot read it.
func (o *outbox) eventOf(id event.ID) (event.Event, bool) {
	w := o.byID[id]
	if w == nil {
		return event.Event{}, false
	}
	e, err := o.event(w)
	return e, err == nil
}

// refuse notes that a server has set a write aside. If its record cannot be read, a later boot sends it and is refused again.
func (o *outbox) refuse(w *pending, reason string) {
	w.reason = reason
	o.setState(w, event.Refused, w.position)
	o.stopCopying(w.id)
	if record, _, err := o.get(w.key()); err == nil {
		record.Reason = reason
		o.put(w, record)
	}
}

// erase deletes all that is stored of a write.
func (o *outbox) erase(w *pending) {
	if w.dismissed {
		o.store.Delete(dismissalKey(w.id))
	}
	if o.hasHeader(w) {
		o.store.Delete(w.form.headerKey())
	}
	o.store.Delete(w.key())
	o.setReceipt(w, nil)
	w.cached = nil
}

// unreadable counts the writes that the disk has, and that cannot be sent.
func (o *outbox) unreadable() int { return len(o.unread) + len(o.suspended) }

// readWrite gives a write's event. If the disk cannot, the write leaves the outbox's lists, so that it holds up no other.
// One that may yet be read is suspended, and the server is told that the phone has such writes.
func (p *Phone) readWrite(w *pending) (_ event.Event, ok bool) {
	o := p.outbox
	e, err := o.event(w)
	if err == nil {
		return e, true
	}
	p.answered(w)
	o.drop(w)
	if errors.Is(err, store.ErrUnreadable) {
		o.suspended = append(o.suspended, w)
	} else {
		p.out.Damaged = append(p.out.Damaged, w.id)
	}
	p.reportSoon()
	p.noteDamage(fmt.Sprintf("the write %s of the outbox cannot be sent: %v", w.id, err))
	return e, false
}

// rereadWrites puts back the suspended writes that can be read again. The server may not have been told of
// a stamped one, so that is sent like a new write, and counts once.
func (p *Phone) rereadWrites() {
	const mostFailures = 8 // at one try, since each may take the disk a long time
	o := p.outbox
	var failed []*pending
	for ; len(o.suspended) > 0 && len(failed) < mostFailures; o.suspended = o.suspended[1:] {
		w := o.suspended[0]
		if _, err := o.event(w); errors.Is(err, store.ErrUnreadable) {
			failed = append(failed, w)
			continue
		}
		if w.state == event.Stamped {
			w.state = event.Local
			w.position = event.Position{}
		}
		w.sent = false
		o.track(w)
		p.reportSoon()
	}
	o.suspended = append(o.suspended, failed...)
}
