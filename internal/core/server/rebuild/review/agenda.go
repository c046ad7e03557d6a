package review

import (
	"errors"
	"slices"
	"sync"

	"lifeboat/internal/format/held"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

// The queue can hold a quarter of a small server's memory in photos, and any number of rejected records besides. So whatever
// goes through it takes an Agenda on the server's thread, which reads nothing, and then reads one record at a time elsewhere.

// An Item is an event under review.
type Item struct {
	ID event.ID
	// InHistory says that it is one of the Intruded. Only the others can be Rejected.
	InHistory, Rejected bool
	// Weight is about the memory that it takes to accept it.
	Weight int

	time  int64
	entry func() ([]event.Entry, error) // of one in the history
}

// An Agenda is some events under review, as they were at one moment. Its methods are safe on any goroutine.
type Agenda struct {
	items   []Item // in each author's order
	stamps  []held.Stamp
	store   store.Store
	damaged *damage
}

// damage is the keys of the records that have been found damaged.
type damage struct {
	sync.Mutex
	keys []string
}

// read gives a held event, and notes it if it is damaged.
func (d *damage) read(st store.Store, key string) (e event.Event, damaged bool, err error) {
	e, err = held.Read(st, key)
	if damaged = errors.Is(err, store.ErrDamaged) || errors.Is(err, store.ErrMissing); damaged {
		d.note(key)
	}
	return e, damaged, err
}

func (d *damage) note(key string) {
	d.Lock()
	defer d.Unlock()
	d.keys = append(d.keys, key)
}

func (d *damage) take() (keys []string) {
	d.Lock()
	defer d.Unlock()
	keys, d.keys = d.keys, nil
	return keys
}

// Agenda has all that is left to decide, and all that has been rejected.
func (q *Queue) Agenda() Agenda {
	onItsWay := q.acceptedAndComing()
	return q.agendaOf(q.Intruded(), slices.DeleteFunc(q.IDs(), func(id event.ID) bool { return q.Entering(id) || onItsWay(id) }))
}

// AgendaOf has those of some events that are held or intruded, once each.
func (q *Queue) AgendaOf(ids []event.ID) Agenda {
	ids = slices.Compact(slices.SortedFunc(slices.Values(ids), event.ID.Compare))
	intruded := slices.DeleteFunc(slices.Clone(q.Intruded()), func(id event.ID) bool {
		_, chosen := slices.BinarySearchFunc(ids, id, event.ID.Compare)
		return !chosen
	})
	return q.agendaOf(intruded, slices.DeleteFunc(ids, func(id event.ID) bool { return !q.Has(id) || q.history.HasEvent(id) }))
}

func (q *Queue) agendaOf(intruded, outside []event.ID) Agenda {
	a := Agenda{store: q.store, damaged: &q.damaged, items: make([]Item, 0, len(intruded)+len(outside))}
	for _, id := range intruded {
		stamps := q.history.Ledger.Stamps(id)
		read, _ := q.history.Ledger.Reader(stamps[slices.IndexFunc(stamps, q.history.Ledger.Holds)].Span())
		a.items = append(a.items, Item{ID: id, InHistory: true, entry: read})
	}
	for _, id := range outside {
		a.items = append(a.items, Item{ID: id, Rejected: q.history.Roster.Rejected(id), Weight: event.EntryWeight + q.sizes[held.Key(id)]})
	}
	for stamp := range q.entries {
		a.stamps = append(a.stamps, stamp)
	}
	return a
}

// Len is how many events it has.
func (a Agenda) Len() int { return len(a.items) }

// Weight is the sum of its items'.
func (a Agenda) Weight() (weight int) {
	for i := range a.items {
		weight += a.items[i].Weight
	}
	return weight
}

// InOrder gives those in the history, and then the others, each after those that it may have seen. So any first part of them
// can be accepted before the rest. It leaves out any that is damaged, which is fetched again.
func (a Agenda) InOrder() ([]Item, error) {
	void, err := held.Voids(a.store)
	if err != nil {
		return nil, err
	}
	for _, stamp := range a.stamps {
		void[stamp.At] = stamp.ID
	}
	items, intruded := make([]Item, 0, len(a.items)), 0
	for _, item := range a.items {
		if item.InHistory {
			intruded++
		} else if e, damaged, err := a.damaged.read(a.store, held.Key(item.ID)); damaged {
			continue
		} else if item.time = e.Time; err != nil {
			return nil, err
		}
		items = append(items, item)
	}
	was := firstVoids(void)
	slices.SortStableFunc(items[intruded:], func(a, b Item) int { return compareAsStamped(was[a.ID], was[b.ID], a.time, b.time) })
	return items, nil
}

// Read gives an item's event.
func (a Agenda) Read(item Item) (event.Event, error) {
	if !item.InHistory {
		e, _, err := a.damaged.read(a.store, held.Key(item.ID))
		return e, err
	}
	entries, err := item.entry()
	if err != nil {
		return event.Event{}, err
	}
	return entries[0].Event, nil
}
