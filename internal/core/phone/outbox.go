package phone

import (
	"iter"
	"maps"
	"slices"

	"lifeboat/internal/core/relay/mesh"
	"lifeboat/internal/format/post"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

// lastKey has the trace of the newest write that has left the outbox.
const lastKey = "pl"

// Pending is one of the phone's own writes that is not yet safe.
type Pending struct {
	Event event.Event
	Progress
}

// A pending is what the outbox keeps in memory of every write. The event itself is on the disk: see outboxstore.go.
type pending struct {
	id       event.ID
	number   uint64 // counts the writes of this disk
	time     int64  // the event's
	content  uint64 // the event's ContentSum
	state    event.State
	position event.Position
	reason   string // why it was refused

	cached  *event.Event // nil unless it is among the newest
	receipt *receipt     // the stored one that has its position
	section *section

	size, bodySize int32    // the bytes of its record on disk, and of its body
	form           formHash // zero if it came with no form

	detached  bool // its body is a blob
	dismissed bool
	sent      bool // on this connection, in this term
	awaited   bool // it was sent, and is counted among the link's unanswered writes
	tried     bool // it may have reached some server
	hasRival  bool // a server may have another write under its id, so it is sent, and never just listed
}

func (w *pending) notice() Notice {
	return Notice{ID: w.id, State: w.state, Position: w.position, Reason: w.reason}
}

// A trace is what is remembered of a write that has left the outbox.
type trace struct {
	_        struct{} `cbor:",toarray"`
	Number   uint64
	ID       event.ID
	Position event.Position // the highest of any write that has become safe
}

// outbox holds the phone's writes, oldest first, until they are safe.
type outbox struct {
	store    store.Store
	writes   writeList
	queue    []*pending // the local ones that are not sent
	byID     map[event.ID]*pending
	boots    map[uint64]bootsWrites
	changes  changes
	held     *heldWrites // nil until it is next wanted
	cache    eventCache
	forms    *formLog
	safe     safeWrites
	last     trace    // the newest write of this disk
	link     event.ID // the newest write before this boot, which this boot's events name as their After
	latest   latestBoots
	saved    lastSaved
	unspread unspread
	topicsOf func(*event.Event) []post.Topic
	released trace    // what is stored under lastKey
	receipts uint64   // the number of the newest stored receipt
	next     event.ID // of the next write
	bytes    int64    // on disk
	// waiting is the bytes of pictures, and of other large bodies that wait for room on other phones, which may take weeks. They are not
	// set against the phone's room, or they would squeeze out its shares of everything else.
	waiting      int64
	stampedBytes int64 // of the other writes that have a receipt

	unread    []error    // one for each write that the disk could not read at boot
	suspended []*pending // the writes that it has failed to read since; they are in none of the lists above

	// ids names the writes that are not refused, and largeIDs those of them that travel apart between phones.
	ids, largeIDs stretch.Ranges

	lastPictures uint32 // how many of the last writes are pictures, in this boot or the one before

	keepsForms bool // on the disk, for later boots

	batchHead *pending // the first write of the last batch that was asked for
	batchLen  int
}

// openOutbox reads a store's outbox, for a boot whose first write will have an id. It changes nothing in the store if
// it fails.
func openOutbox(st store.Store, next event.ID, cfg Config) (*outbox, error) {
	o := &outbox{store: st, byID: map[event.ID]*pending{}, next: next, cache: newEventCache(cfg.Budget), keepsForms: !cfg.FormsEndWithBoot}
	_ = pack.Load(st, lastKey, &o.last) // absent until a write is safe
	o.released = o.last
	o.saved = lastSaved{before: o.last.Position, newest: o.last.Position}
	keys := slices.Sorted(maps.Keys(st.List()))
	o.loadWrites(keys)
	o.recallNewest()
	o.link = o.last.ID
	o.allowForUnread()
	if len(o.unread) > 0 && !cfg.LeaveUnreadableWrites {
		return nil, o.unread[0]
	}
	o.loadReceipts(keys)
	o.openForms()
	o.adoptOldForms(keys)
	o.safe = loadSafeWrites(st, o.saved.newest)
	o.finishReleases()
	o.unsend()
	o.dropSpentHeaders(keys)
	return o, nil
}

// openForms reads the list of forms, and adds to it those of the outbox that an earlier release took.
func (o *outbox) openForms() {
	if o.keepsForms {
		o.forms = loadForms(o.store)
	} else {
		o.forms = loadForms(nil)
	}
	for w := range o.writes.all() {
		if _, listed := o.forms.find(w.form); !listed {
			o.noteForm(w)
		}
	}
}

// noteForm lists the form of a write that is new, or has just become safe.
func (o *outbox) noteForm(w *pending) {
	if w.form == (formHash{}) {
		return
	}
	f := form{hash: w.form, id: w.id}
	if w.state == event.Safe {
		f.safeAt = w.position
	}
	o.forms.put(f)
}

// add records an event, which came with a form unless the token is empty.
func (o *outbox) add(e event.Event, token string) Notice {
	e.ID = o.next
	e.Detach()
	if e.NotePicturesBefore(o.lastPictures); e.Detached() {
		o.lastPictures++
	} else {
		o.lastPictures = 0
	}
	if e.ID.Counter == 1 || o.mayBeOvertaken() || o.unreadable() > 0 {
		e.After = o.link
	}
	o.next.Counter++
	w := newPending(&e, o.last.Number+1, token)
	w.size = o.put(w, pendingRecord{Event: e.Append(nil), Form: token})
	w.size += o.putHeader(w, &e)
	o.noteForm(w) // last, so that only damage, and no power cut, leaves a form without its write
	o.track(w)
	o.saveNewest()
	o.cache.add(w, &e)
	if o.latest.Wrote != e.ID.Boot {
		o.latest.Wrote = e.ID.Boot
		o.latest.Number = w.number
		o.saveLatest()
	}
	return w.notice()
}

func newPending(e *event.Event, number uint64, token string) *pending {
	w := &pending{id: e.ID, number: number, time: e.Time, content: e.ContentSum(), state: event.Local, bodySize: int32(len(e.Body)), detached: e.Detached()}
	if token != "" {
		w.form = hashOfForm(token)
	}
	return w
}

// track puts a write in the outbox's lists.
func (o *outbox) track(w *pending) {
	o.writes.add(w)
	o.byID[w.id] = w
	o.countInBoot(w, +1)
	o.noteChange(w)
	o.weigh(w, +1)
	if w.state != event.Refused {
		o.startCopying(w)
	}
	if w.state == event.Local {
		o.queue = append(o.queue, w)
	}
	if w.number > o.last.Number {
		o.last = trace{Number: w.number, ID: w.id}
	}
}

// untrack undoes track, for a write that the caller has taken out of o.writes and the queue.
func (o *outbox) untrack(w *pending) {
	delete(o.byID, w.id)
	o.countInBoot(w, -1)
	o.noteChange(w)
	o.weigh(w, -1)
	o.stopCopying(w.id)
}

// drop takes a write out of all the outbox's lists.
func (o *outbox) drop(w *pending) {
	o.writes.remove(w)
	if i := slices.Index(o.queue, w); i >= 0 {
		o.queue = slices.Delete(o.queue, i, i+1)
	}
	o.untrack(w)
}

// weigh adds a write to the outbox's totals of bytes, or with a sign of -1 takes it away.
func (o *outbox) weigh(w *pending, sign int64) {
	size := sign * int64(w.size)
	o.bytes += size
	if w.detached || w.state == event.Stamped && w.bodySize >= run.LargeBody {
		o.waiting += size
	} else if w.state == event.Stamped {
		o.stampedBytes += size
	}
}

// setState changes the state of a write that stays in the outbox.
func (o *outbox) setState(w *pending, state event.State, at event.Position) {
	o.noteChange(w)
	o.weigh(w, -1)
	w.state = state
	w.position = at
	o.weigh(w, +1)
	w.changed()
	o.noteChange(w)
}

// mayBeOvertaken reports whether a write of an earlier boot could yet be stamped again, after this boot's.
// Then any one of this boot's events must be enough to put the two in order.
func (o *outbox) mayBeOvertaken() bool {
	for w := range o.writes.within((*section).hasUnrefused) {
		if w.state != event.Refused {
			return w.id.Boot != o.next.Boot
		}
	}
	return false
}

// release drops the writes that are safe, and returns their notices.
func (o *outbox) release(safe event.Spans) (notices []Notice) {
	taken := o.writes.take(safe)
	for _, w := range taken {
		o.noteSaved(w)
	}
	o.noteReleased(taken)
	o.safe.add(o.store, taken)
	for _, w := range taken {
		o.untrack(w)
		w.state = event.Safe
		o.noteForm(w)
		o.erase(w)
		notices = append(notices, w.notice())
	}
	return notices
}

// finishReleases drops again the safe writes whose deletion a crash has undone. They would otherwise read as unsaved, and
// might never be copied: a holder that has locked one with others can vouch only for them all.
func (o *outbox) finishReleases() {
	for _, w := range slices.Collect(o.writes.all()) {
		if !o.safe.earlier.IDs.Has(w.id) {
			continue
		}
		o.drop(w)
		if w.state == event.Stamped { // or its receipt has been deleted, which came after its form was noted
			w.state = event.Safe
			o.noteForm(w)
		}
		o.erase(w)
	}
}

// noteReleased brings the stored trace up to date for some writes that are leaving. It names the newest that has left:
// the newest of all may not be durable yet, and the next boot must not be linked to one that is gone.
// An older write can have the highest position, since a live write may be stamped ahead of a backlog.
func (o *outbox) noteReleased(leaving []*pending) {
	latest := o.released
	latest.Position = o.saved.newest
	for _, w := range leaving {
		if w.number > latest.Number {
			latest.Number = w.number
			latest.ID = w.id
		}
	}
	if latest != o.released {
		o.released = latest
		o.store.Put(lastKey, pack.Record(latest))
	}
}

func (o *outbox) startCopying(w *pending) {
	o.ids.Add(w.id)
	if w.bodySize >= mesh.LargeBody {
		o.largeIDs.Add(w.id)
	}
}

// stopCopying notes that a write is safe or refused, and so is no longer offered to other phones.
func (o *outbox) stopCopying(id event.ID) {
	o.ids.Remove(id)
	o.largeIDs.Remove(id)
}

func (o *outbox) isLocal(id event.ID) bool {
	return o.byID[id] != nil && o.byID[id].state == event.Local
}

// stamped is the positions of the writes that have a receipt.
func (o *outbox) stamped() event.Spans { return o.writes.positions() }

// Outbox reads the phone's writes that are not yet safe, oldest first. It leaves out any that the disk cannot give, which
// UnreadableWrites then counts.
func (p *Phone) Outbox() []Pending { return slices.Collect(p.OutboxInTurn()) }

// OutboxInTurn is Outbox, but reads each write only when it is wanted.
func (p *Phone) OutboxInTurn() iter.Seq[Pending] {
	return p.readPending(slices.Collect(p.outbox.writes.all()))
}

// OutboxStates says how far each write of the outbox has got. It reads nothing from the disk.
func (p *Phone) OutboxStates() map[event.ID]event.State {
	states := map[event.ID]event.State{}
	for _, w := range p.Unsaved() {
		states[w.ID] = w.State
	}
	return states
}

// OwnWrite gives one write of the outbox. It reports false if that is not there, or cannot be read.
func (p *Phone) OwnWrite(id event.ID) (event.Event, bool) { return p.outbox.eventOf(id) }

// Refused is the part of the Outbox that a server has set aside.
func (p *Phone) Refused() []Pending { return slices.Collect(p.readPending(p.outbox.writes.refused())) }

func (p *Phone) readPending(writes []*pending) iter.Seq[Pending] {
	return func(yield func(Pending) bool) {
		for _, w := range writes {
			if e, ok := p.readWrite(w); ok && !yield(Pending{Event: e, Progress: p.progressOf(w)}) {
				return
			}
		}
	}
}
