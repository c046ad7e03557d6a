package main

import (
	"encoding/binary"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"lifeboat/internal/event"
	"lifeboat/internal/order"
)

// A digest is what any finder must know of a page at a restart: where each event is, and whose charts it touches.
type digest struct {
	_        struct{} `cbor:",toarray"`
	Page     event.Span
	Entities []event.Entity
	Boots    []event.ID
	Stamps   [][]byte // for each boot, its counters and sequence numbers as varints
}

func digestOf(entries []event.Entry) *digest {
	d := &digest{Page: entries[0].Position.Page()}
	entities, boots := map[event.Entity]bool{}, map[event.ID]int{}
	for i := range entries {
		e := &entries[i]
		for _, entity := range e.Entities {
			if !entities[entity] {
				entities[entity], d.Entities = true, append(d.Entities, entity)
			}
		}
		boot := event.ID{Phone: e.ID.Phone, Boot: e.ID.Boot}
		n, ok := boots[boot]
		if !ok {
			n, boots[boot] = len(d.Boots), len(d.Boots)
			d.Boots, d.Stamps = append(d.Boots, boot), append(d.Stamps, nil)
		}
		d.Stamps[n] = binary.AppendUvarint(binary.AppendUvarint(d.Stamps[n], uint64(e.ID.Counter)), uint64(e.Position.Seq-d.Page.From))
	}
	return d
}

// known is what the digests add up to.
type known struct {
	sync.Mutex
	stamps *order.Index
	pages  map[event.Entity][]event.Span
	seen   map[event.Span]bool
}

func newKnown() *known {
	return &known{stamps: order.NewIndex(), pages: map[event.Entity][]event.Span{}, seen: map[event.Span]bool{}}
}

func (k *known) add(d *digest) {
	k.Lock()
	defer k.Unlock()
	if k.seen[d.Page] {
		return
	}
	k.seen[d.Page] = true
	for _, entity := range d.Entities {
		k.pages[entity] = append(k.pages[entity], d.Page)
	}
	for i, id := range d.Boots {
		for rest := d.Stamps[i]; len(rest) > 0; {
			counter, n := binary.Uvarint(rest)
			seq, m := binary.Uvarint(rest[n:])
			id.Counter, rest = uint32(counter), rest[n+m:]
			k.stamps.Add(id, event.Position{Term: d.Page.Term, Seq: d.Page.From + uint32(seq)})
		}
	}
}

// each visits the last item first, on every core.
func each[T any](items []T, visit func(int, T)) {
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for i := len(items) - 1; i >= 0; i-- {
		workers.Go(func() error { visit(i, items[i]); return nil })
	}
	check(workers.Wait())
}
