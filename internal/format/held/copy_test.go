package held_test

import (
	"bytes"
	"testing"

	"lifeboat/internal/format/held"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
	"lifeboat/internal/storage/store/storetest"
)

func TestACopyHasARecordsStampsToo(t *testing.T) {
	from, to := memstore.New(), memstore.New()
	e := event.Entry{Position: event.Position{Term: event.NewTerm(1, 8), Seq: 3}, Stamped: 5, Counts: []uint32{1}}
	e.Event = event.Event{
		ID: event.ID{Phone: 7, Boot: 1, Counter: 1}, Kind: "dose", Entities: []event.Entity{{Type: "patient", Key: "P-1"}}, Body: []byte(`{}`),
	}
	stamp := held.Stamp{At: e.Position, ID: e.ID}
	held.Put(from, &e.Event)
	held.PutEntry(from, &e)
	one, err := held.ReadCopy(from, e.ID, []held.Stamp{stamp}, []event.Position{e.Position})
	storetest.Must(t, err)
	_, err = one.Put(to)
	storetest.Must(t, err)
	got, err := held.ReadEntry(to, stamp)
	if storetest.Must(t, err); !bytes.Equal(got.Append(nil), e.Append(nil)) || !held.HasVoid(to, e.Position, e.ID) || len(held.List(to)) != 1 {
		t.Errorf("the other store has %+v", got)
	}
	one.Event = one.Event[:3]
	if _, err := one.Put(to); err == nil {
		t.Error("a copy that was cut was taken")
	}
}
