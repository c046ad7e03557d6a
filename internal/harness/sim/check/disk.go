package check

import (
	"maps"
	"slices"
	"time"

	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// A Disk is the record of what one phone or server has durably and intact.
type Disk struct {
	Name      string
	Enrolment event.PhoneID // zero on a server
	// Prunes is set where a phone may drop history unasked: its budget is tight, or the site has no custody.
	Prunes bool
	// Forges is set once a phone holds a forgery, which it may offer in place of any run that it has.
	Forges bool

	record       *Record
	runs         map[string][]event.Entry
	copies       map[*write]*holding
	shares       map[string]*heldShare // by key
	longest      map[share.Block]*heldShare
	named        event.Spans              // every position that it has ever had an index of
	released     event.Spans              // what a server has told it that it may drop
	trimmable    event.Spans              // where a server has ever told it that it may drop symbols
	elsewhere    event.Spans              // its pictures that a server last said a spare or a mirror keeps
	destroyed    map[*write]bool          // the bodies that a fault has taken
	shown        map[*write]bool          // every body that it has ever been given
	had          map[*write]time.Duration // on a server, when each body was first durable
	stretches    map[string]*stretch      // of other phones' writes, by key
	carriedSince map[*write]time.Duration
	firstCopies  map[*write]int // how many of the stretches that have a write are not spread copies
	damaged      bool
	spoiled      bool // some of its shares have been
	latest       *write
	durable      *write // the last write that has been in its synced outbox, confirmed to staff or not
}

type holding struct {
	runs   int
	outbox bool
	local  bool // it is in the outbox with no receipt
	since  time.Duration
	at     map[event.Position]time.Duration // when it first had the body under each stamp
}

// NewDisk adds an empty disk to the record.
func (r *Record) NewDisk(name string, enrolment event.PhoneID) *Disk {
	d := &Disk{
		Name: name, Enrolment: enrolment, record: r,
		runs: map[string][]event.Entry{}, copies: map[*write]*holding{}, shown: map[*write]bool{}, destroyed: map[*write]bool{},
		had: map[*write]time.Duration{}, shares: map[string]*heldShare{}, longest: map[share.Block]*heldShare{},
		stretches: map[string]*stretch{}, carriedSince: map[*write]time.Duration{}, firstCopies: map[*write]int{},
	}
	r.disks = append(r.disks, d)
	return d
}

// Indexed is the positions that the disk's intact runs name.
func (d *Disk) Indexed() event.Spans {
	var positions []event.Span
	for _, entries := range d.runs {
		for i := range entries {
			positions = append(positions, entries[i].Position.Span())
		}
	}
	return event.SpansOf(positions...)
}

// Enrolments is every phone that has ever had a disk.
func (r *Record) Enrolments() (phones []event.PhoneID) {
	for _, d := range r.disks {
		if d.Enrolment != 0 && !slices.Contains(phones, d.Enrolment) {
			phones = append(phones, d.Enrolment)
		}
	}
	return phones
}

// A Past is what a disk's image remembers besides its contents.
type Past struct {
	shown                    map[*write]bool
	named                    event.Spans
	trimmable                event.Spans
	durable                  *write
	damaged, spoiled, forges bool
}

// Past is for an image of the disk as it is now.
func (d *Disk) Past() Past {
	return Past{shown: maps.Clone(d.shown), named: d.named, trimmable: d.trimmable, durable: d.durable, damaged: d.damaged, spoiled: d.spoiled, forges: d.Forges}
}

// Inherit marks the disk as made from an image.
func (d *Disk) Inherit(p Past) {
	maps.Copy(d.shown, p.shown)
	d.trimmable = p.trimmable // an image of a retired phone erases again what a power cut brought back
	d.latest = p.durable
	d.durable = p.durable
	d.damaged = p.damaged
	d.spoiled = p.spoiled
	d.Forges = p.forges
	if p.forges { // it reports the positions of its forgery, which the record does not keep
		d.named = p.named
	}
}

// Rebooted notes that writes which were never synced may be gone. The next Outbox shows those that are not.
func (d *Disk) Rebooted() { d.latest = d.durable }

// Shown notes entries that a phone has been given, durably or not.
func (d *Disk) Shown(entries []event.Entry) {
	for i := range entries {
		if entries[i].Body != nil {
			d.shown[d.record.writes[entries[i].ID]] = true
		}
	}
}

// Given notes a run that has been put on the disk, durably or not.
func (d *Disk) Given(entries []event.Entry) {
	d.Shown(entries)
	if len(entries) > 0 {
		d.named = d.named.Union(event.Spans{spanOf(entries)})
	}
}

// Released notes a server's word on what the phone must keep and may drop.
func (d *Disk) Released(keep, release event.Spans) {
	d.released = d.released.Union(release).Minus(keep)
}

// Keep notes that a run is durable.
func (d *Disk) Keep(key string, entries []event.Entry) {
	if d.runs[key] != nil || len(entries) == 0 {
		return
	}
	d.Given(entries)
	span := event.Spans{spanOf(entries)}
	d.runs[key] = entries
	d.released = d.released.Minus(span)
	d.eachBody(entries, func(w *write, at event.Position) {
		h := d.hold(w)
		h.runs++
		if _, had := h.at[at]; !had {
			h.at[at] = d.record.now()
		}
		w.served = w.served || d.Enrolment == 0
		if _, had := d.had[w]; !had && d.Enrolment == 0 {
			d.had[w] = d.record.now()
		}
	})
}

// Drop notes that the disk's owner has deleted a run or a share.
func (d *Disk) Drop(key string) {
	d.removeShare(key, d.Prunes, false)
	d.remove(key, func(at event.Position) bool { return d.Prunes && !d.released.Has(at) })
}

// Rot notes that a fault has destroyed a record, which may be a run or a share.
func (d *Disk) Rot(key string) {
	d.damaged = true
	d.removeStretch(key, true)
	d.removeShare(key, true, false)
	d.eachBody(d.runs[key], func(w *write, _ event.Position) { d.destroyed[w] = true })
	d.remove(key, func(event.Position) bool { return true })
}

// Spoil notes that a fault has altered a share, which its phone will find when it next starts.
func (d *Disk) Spoil(key string) {
	d.spoiled = true
	d.removeShare(key, true, false)
}

// Replaced notes that a share has given way to one that a server sent in its place. That is a release of this share alone.
func (d *Disk) Replaced(key string) { d.removeShare(key, d.Prunes, true) }

func (d *Disk) remove(key string, excused func(event.Position) bool) {
	entries := d.runs[key]
	delete(d.runs, key)
	d.eachBody(entries, func(w *write, at event.Position) {
		if d.Enrolment != 0 && excused(at) {
			w.lost[d.Enrolment] = true
		}
		d.copies[w].runs--
		d.settle(w)
	})
}

// Outbox notes which of its own writes the phone has durably queued.
func (d *Disk) Outbox(queued map[event.ID]event.State) {
	for id, state := range queued {
		if w := d.record.writes[id]; w != nil {
			d.hold(w).outbox = true
			d.hold(w).local = state == event.Local
			w.queued = w.queued || w.author == d
			d.durable = newer(d.durable, w)
			d.latest = newer(d.latest, w)
		}
	}
	for _, w := range d.record.order {
		if w.ID.Phone == d.Enrolment && queued[w.ID] == "" && d.copies[w] != nil && d.copies[w].outbox {
			d.copies[w].outbox = false
			d.settle(w)
		}
	}
}

func newer(old, w *write) *write {
	if old != nil && old.number > w.number {
		return old
	}
	return w
}

// RotOutbox notes that a fault has damaged the outbox, so any write in it may be lost.
func (d *Disk) RotOutbox() {
	for w, h := range d.copies {
		if h.outbox {
			w.lost[d.Enrolment] = true
		}
	}
	for _, w := range d.record.order {
		w.orphaned = w.orphaned || w.author == d
	}
}

// Destroy notes that the disk is lost, wiped or overwritten by an image.
func (d *Disk) Destroy() {
	d.RotOutbox()
	for _, key := range slices.Concat(slices.Sorted(maps.Keys(d.runs)), slices.Sorted(maps.Keys(d.shares)), slices.Sorted(maps.Keys(d.stretches))) {
		d.Rot(key)
	}
	d.Outbox(nil)
}

// SavedBeyond reports whether a history lacks a write that was made on this disk, and was called safe.
func (d *Disk) SavedBeyond(history []event.Entry) bool {
	has := map[event.ID]bool{}
	for i := range history {
		has[history[i].ID] = true
	}
	return slices.ContainsFunc(d.record.order, func(w *write) bool { return w.author == d && w.state == event.Safe && !has[w.ID] })
}

func (d *Disk) eachBody(entries []event.Entry, visit func(*write, event.Position)) {
	for i := range entries {
		if w := d.record.writes[entries[i].ID]; w != nil && entries[i].Body != nil {
			visit(w, entries[i].Position)
		}
	}
}

// holdsOutside reports whether the disk has a write's body at some position that is not in a set.
func (d *Disk) holdsOutside(w *write, set event.Spans) (held bool) {
	for _, entries := range d.runs {
		d.eachBody(entries, func(other *write, at event.Position) { held = held || other == w && !set.Has(at) })
	}
	return held
}

// sinceOutside is from when the write has been held other than under a void stamp. A copy that a revocation excludes
// does not date one that is made later, under a second stamp.
func (h *holding) sinceOutside(w *write, void event.Spans) time.Duration {
	if !slices.ContainsFunc(w.stamps, void.Has) {
		return h.since
	}
	since := forever
	for at, from := range h.at {
		if !void.Has(at) {
			since = min(since, from)
		}
	}
	return since
}

func (d *Disk) hold(w *write) *holding {
	if d.copies[w] == nil {
		d.copies[w] = &holding{since: d.record.now(), at: map[event.Position]time.Duration{}}
	}
	return d.copies[w]
}

func (d *Disk) settle(w *write) {
	if h := d.copies[w]; h.runs == 0 && !h.outbox {
		delete(d.copies, w)
		d.record.checkCopies(w)
	}
}
