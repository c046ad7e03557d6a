package phone

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"strings"

	"lifeboat/internal/core/mesh"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

const (
	outboxPrefix = "o"
	formPrefix   = "f"
	lastKey      = "pl"
	maxForms     = 512 // remembered after their writes are safe
)

// Pending is one of the phone's own writes that is not yet safe.
type Pending struct {
	Event     event.Event
	State     event.State
	Position  event.Position
	Reason    string // why it was set aside
	Copied    bool   // other phones hold it too
	Dismissed bool   // see Phone.Dismiss
}

type pending struct {
	Pending
	number       uint64 // counts the writes of this disk
	form         string // the key of the form that it came from, by which a double tap is known
	size         int64  // bytes on disk
	waiting      int64  // its part of outbox.waiting: its size if it is a stamped large body, and otherwise zero
	stampedBytes int64  // likewise, of outbox.stampedBytes
	sent         bool   // on this connection, in this term
	awaited      bool   // it was sent, and is counted among the link's unanswered writes
	tried        bool   // it may have reached some server
	section      *section
}

func (w *pending) notice() Notice {
	return Notice{ID: w.Event.ID, State: w.State, Position: w.Position, Reason: w.Reason}
}

type pendingRecord struct {
	_      struct{} `cbor:",toarray"`
	Event  []byte
	At     event.Spans // its position, once stamped
	Form   string
	Reason string
}

// A trace is what is remembered of a write that has left the outbox.
type trace struct {
	_        struct{} `cbor:",toarray"`
	Number   uint64
	ID       event.ID
	Position event.Position
}

// A safeForm is a form's trace, with its key. It is kept in memory, so that no failed read lets a form count twice.
type safeForm struct {
	key string
	trace
}

func (f safeForm) compare(other safeForm) int { return cmp.Compare(f.Number, other.Number) }

// outbox holds the phone's writes, oldest first, until they are safe.
type outbox struct {
	store    store.Store
	writes   writeList
	queue    []*pending // the local ones that are not sent
	byID     map[event.ID]*pending
	byForm   map[string]*pending
	forms    []safeForm // of the newest safe writes, oldest first
	marks    *formMarks // nil without Config.FormsOutliveBoots
	last     trace      // the newest write of this disk
	link     event.ID   // the newest write before this boot, which this boot's events name as their After
	latest   latestBoots
	released uint64   // the number of the newest that has left the outbox
	next     event.ID // of the next write
	bytes    int64    // on disk
	// waiting is the bytes of large bodies that wait for room on other phones, which may take weeks. They are not
	// set against the phone's room, or they would squeeze out its shares of everything else.
	waiting      int64
	stampedBytes int64   // of the other writes that have a receipt
	unread       []error // one for each write that the disk could not read at boot

	// ids names the writes that are not refused, and largeIDs those of them that travel apart between phones.
	ids, largeIDs stretch.Ranges

	batchHead *pending // the first write of the last batch that was asked for
	batchLen  int
}

func openOutbox(st store.Store, next event.ID) *outbox {
	o := &outbox{store: st, byID: map[event.ID]*pending{}, byForm: map[string]*pending{}, next: next}
	_ = pack.Load(st, lastKey, &o.last) // absent until a write is safe
	o.released = o.last.Number
	for _, key := range slices.Sorted(maps.Keys(st.List())) {
		var t trace
		if strings.HasPrefix(key, formPrefix) && pack.Load(st, key, &t) == nil {
			o.forms = append(o.forms, safeForm{key, t})
		} else if number, ok := strings.CutPrefix(key, outboxPrefix); ok && len(number) == 8 {
			o.load(key, binary.BigEndian.Uint64([]byte(number)))
		}
	}
	for form := range o.byForm { // a power cut can bring back a write that was safe
		key := formKey(form)
		o.forms = slices.DeleteFunc(o.forms, func(f safeForm) bool { return f.key == key })
	}
	slices.SortStableFunc(o.forms, safeForm.compare)
	o.link = o.last.ID
	return o
}

// load skips a damaged write, which the store reports, and notes an unreadable one. No later write takes the key of either.
func (o *outbox) load(key string, number uint64) {
	defer func() { o.last.Number = max(o.last.Number, number) }()
	var record pendingRecord
	err := pack.Load(o.store, key, &record)
	if errors.Is(err, store.ErrUnreadable) {
		o.unread = append(o.unread, err)
	}
	if err != nil {
		return
	}
	r := event.NewReader(record.Event)
	w := &pending{Pending: Pending{Event: r.Event(), State: event.Local, Reason: record.Reason}, number: number, form: record.Form, tried: true}
	if r.Close() != nil {
		return
	}
	if record.Reason != "" {
		w.State = event.Refused
		_ = pack.Load(o.store, dismissalKey(w.Event.ID), &w.Dismissed) // without it, the user is asked again
	} else if len(record.At) > 0 {
		w.State = event.Stamped
		w.Position = record.At[0].First()
	}
	o.track(w)
	o.encode(w)
}

func (o *outbox) track(w *pending) {
	o.writes.add(w)
	o.byID[w.Event.ID] = w
	if w.State != event.Refused {
		o.ids.Add(w.Event.ID)
		if len(w.Event.Body) >= mesh.LargeBody {
			o.largeIDs.Add(w.Event.ID)
		}
	}
	if w.State == event.Local {
		o.queue = append(o.queue, w)
	}
	if w.form != "" {
		o.byForm[w.form] = w
	}
	if w.number > o.last.Number {
		o.last = trace{Number: w.number, ID: w.Event.ID}
	}
}

// recorded finds a form's write.
func (o *outbox) recorded(form string) (_ Notice, found bool) {
	if w := o.byForm[form]; w != nil {
		return w.notice(), true
	}
	key := formKey(form)
	if i := slices.IndexFunc(o.forms, func(f safeForm) bool { return f.key == key }); i >= 0 {
		return Notice{ID: o.forms[i].ID, State: event.Safe, Position: o.forms[i].Position}, true
	}
	return Notice{}, false
}

// add records an event, unless its form is already recorded.
func (o *outbox) add(e event.Event, form string) Notice {
	if form != "" {
		if notice, found := o.recorded(form); found {
			return notice
		}
		o.marks.add(formKey(form))
	}
	e.ID = o.next
	if e.ID.Counter == 1 || o.mayBeOvertaken() || len(o.unread) > 0 {
		e.After = o.link
	}
	o.next.Counter++
	w := &pending{Pending: Pending{Event: e, State: event.Local}, number: o.last.Number + 1, form: form}
	o.track(w)
	o.save(w)
	if o.latest.Wrote != e.ID.Boot {
		o.latest.Wrote = e.ID.Boot
		o.latest.Number = w.number
		o.saveLatest()
	}
	return w.notice()
}

// mayBeOvertaken reports whether a write of an earlier boot could yet be stamped again, after this boot's.
// Then any one of this boot's events must be enough to put the two in order.
func (o *outbox) mayBeOvertaken() bool {
	for w := range o.writes.all() {
		if w.State != event.Refused {
			return w.Event.ID.Boot != o.next.Boot
		}
	}
	return false
}

func formKey(form string) string {
	return formPrefix + event.Digest([]byte(formPrefix + form)).String()[:32]
}

func (w *pending) key() string {
	return string(binary.BigEndian.AppendUint64([]byte(outboxPrefix), w.number))
}

func (o *outbox) save(w *pending) { o.store.Put(w.key(), o.encode(w)) }

// encode also accounts for the record's size.
func (o *outbox) encode(w *pending) []byte {
	record := pendingRecord{Event: w.Event.Append(nil), Form: w.form, Reason: w.Reason}
	if w.State == event.Stamped {
		record.At = event.Spans{w.Position.Span()}
	}
	value := pack.Record(record)
	size := int64(len(w.key()) + len(value) + store.Overhead)
	o.bytes += size - w.size
	w.size = size
	if w.State == event.Stamped && len(w.Event.Body) >= run.LargeBody {
		o.waiting += size - w.waiting
		w.waiting = size
	} else if w.State == event.Stamped {
		o.stampedBytes += size - w.stampedBytes
		w.stampedBytes = size
	}
	return value
}

// release drops the writes that are safe, and returns their notices.
func (o *outbox) release(safe event.Spans) (notices []Notice) {
	taken := o.writes.take(safe)
	// The newest write of all may not be durable yet, and the next boot must not be linked to one that is gone.
	if n := len(taken) - 1; n >= 0 && taken[n].number > o.released {
		o.released = taken[n].number
		o.store.Put(lastKey, pack.Record(trace{Number: taken[n].number, ID: taken[n].Event.ID}))
	}
	for _, w := range taken {
		w.State = event.Safe
		notices = append(notices, w.notice())
		o.forget(w)
	}
	return notices
}

func (o *outbox) forget(w *pending) {
	if w.Dismissed {
		o.store.Delete(dismissalKey(w.Event.ID))
	}
	if w.form != "" && w.State == event.Safe {
		form := safeForm{formKey(w.form), trace{Number: w.number, ID: w.Event.ID, Position: w.Position}}
		o.store.Put(form.key, pack.Record(form.trace))
		i, _ := slices.BinarySearchFunc(o.forms, form, safeForm.compare) // a backlog is safe after the live writes that follow it
		o.forms = slices.Insert(o.forms, i, form)
		if len(o.forms) > maxForms {
			o.store.Delete(o.forms[0].key)
			o.marks.remove(o.forms[0].key)
			o.forms = o.forms[1:]
		}
	} else if w.form != "" {
		o.marks.remove(formKey(w.form))
	}
	o.store.Delete(w.key())
	o.bytes -= w.size
	o.waiting -= w.waiting
	o.stampedBytes -= w.stampedBytes
	delete(o.byID, w.Event.ID)
	o.stopCopying(w.Event.ID)
	delete(o.byForm, w.form)
}

// stopCopying notes that a write is safe or refused, and so is no longer offered to other phones.
func (o *outbox) stopCopying(id event.ID) {
	o.ids.Remove(id)
	o.largeIDs.Remove(id)
}

func (o *outbox) isLocal(id event.ID) bool {
	return o.byID[id] != nil && o.byID[id].State == event.Local
}

// stamped is the positions of the writes that have a receipt.
func (o *outbox) stamped() event.Spans { return o.writes.positions() }

// Outbox is the phone's writes that are not yet safe, oldest first.
func (p *Phone) Outbox() []Pending {
	out := make([]Pending, 0, p.outbox.writes.len())
	for w := range p.outbox.writes.all() {
		one := w.Pending
		one.Copied = p.mesh.Copied().Has(one.Event.ID)
		out = append(out, one)
	}
	return out
}
