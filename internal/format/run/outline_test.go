package run_test

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
)

// backlog is two phones' writes, stamped among other phones' on the same charts.
func backlog(n int) (entries []event.Entry, outbox map[event.ID]event.Event) {
	dice := rand.New(rand.NewPCG(1, 2))
	term := event.NewTerm(1, 0).WithPageSize(1024)
	counts := map[event.Entity]uint32{}
	outbox = map[event.ID]event.Event{}
	for i := range n {
		id := event.ID{Phone: 7, Boot: 1 << 40, Counter: uint32(50 + i)}
		if i >= n/2 {
			id = event.ID{Phone: 5, Boot: 3, Counter: uint32(1 + i - n/2)}
		}
		e := event.Entry{
			Event:    event.Event{ID: id, Time: int64(i), Kind: "note", Entities: []event.Entity{patient(dice.IntN(30))}, Body: []byte(`{"text":"settled"}`)},
			Position: event.Position{Term: term, Seq: uint32(100 + i)}, Stamped: int64(1_800_000_000 + i/300), Essential: i%9 == 0,
		}
		if i%20 == 0 {
			e.Entities = append(e.Entities, patient(99))
		}
		for _, entity := range e.Entities {
			if counts[entity] == 0 {
				counts[entity] = dice.Uint32N(500)
			}
			counts[entity]++
			e.Counts = append(e.Counts, counts[entity])
		}
		outbox[id] = e.Event
		if i%50 == 0 {
			e.NoteOvertaken(event.PlaceAt(event.Position{Term: term, Seq: 3}))
		}
		entries = append(entries, e)
	}
	return entries, outbox
}

func TestAPhoneFillsAnOutlineFromTheWritesThatItHas(t *testing.T) {
	secret, _ := trust.NewSecret(rand.NewChaCha8([32]byte{}))
	entries, outbox := backlog(400)
	outline := run.Signer{Term: entries[0].Position.Term, Secret: secret}.Outline(entries, run.Whole|run.Authors)
	fill := func(o run.Outline) ([]event.Entry, error) {
		r, err := o.Fill(func(id event.ID) (event.Event, bool) { e, ok := outbox[id]; return e, ok })
		if err == nil {
			err = r.Verify(oneKey(secret.Key()))
		}
		if err != nil {
			return nil, err
		}
		return r.Open()
	}
	if got, err := fill(outline); err != nil || !reflect.DeepEqual(got, entries) {
		t.Fatalf("the run has other entries than were sealed: %v", err)
	}
	if size := len(pack.Encode(outline)); size > 2*len(entries) {
		t.Errorf("the outline of %d writes takes %d bytes", len(entries), size)
	}
	for i := range outline.Stamps {
		damaged := outline
		damaged.Stamps = append([]byte{}, outline.Stamps...)
		damaged.Stamps[i] ^= 0x10
		if got, err := fill(damaged); err == nil && !reflect.DeepEqual(got, entries) {
			t.Fatalf("damage to byte %d gave other entries", i)
		}
	}
	changed := entries[5].Event
	changed.Body = []byte(`{"text":"restless"}`)
	outbox[changed.ID] = changed
	if _, err := fill(outline); err == nil {
		t.Error("a write that differs from the one that was stamped passed the seal")
	}
	delete(outbox, changed.ID)
	if _, err := fill(outline); err == nil {
		t.Error("an outline was filled without one of its writes")
	}
}
