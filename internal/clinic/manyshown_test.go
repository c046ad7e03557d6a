package clinic_test

import (
	"slices"
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/core/server/known/order"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/model/event"
)

// noteInOutage is a phone's note on a chart that showed it some records with no stamps.
func noteInOutage(t *testing.T, phone event.PhoneID, shown ...event.Entry) event.Entry {
	w := event.Write{Entities: []event.Entity{{Type: "patient", Key: "P"}}, Kind: "note", Body: []byte(`{}`)}
	var err error
	if w.Basis, err = (clinic.Site{Read: func(event.Entity) ([]event.Entry, error) { return shown, nil }}).Basis(w); err != nil {
		t.Fatal(err)
	}
	id := event.ID{Phone: phone, Boot: 1, Counter: 1}
	return event.Entry{Event: event.Event{ID: id, Time: int64(phone), Entities: w.Entities, Kind: w.Kind, Body: w.Body, Fields: w.Fields()}}
}

// listedLast reports whether a write is listed after some records, though it is stamped before them.
func listedLast(write event.Entry, others ...event.Entry) bool {
	entries := slices.Concat([]event.Entry{write}, others)
	for i := range entries {
		entries[i].Position = event.Position{Term: event.NewTerm(1, 0), Seq: uint32(i + 1)}
	}
	return order.Arrange(entries)[len(others)].ID == write.ID
}

func TestAWriteFollowsWhatItWasShownByWayOfTheRecordBetween(t *testing.T) {
	first := noteInOutage(t, 1)
	between := noteInOutage(t, 2, first)
	last := noteInOutage(t, 3, first, between)
	if !listedLast(last, between, first) {
		t.Error("it is out of order")
	}
}

func TestAWriteFollowsTheRecordsOfManyPhonesThatHadNotSeenEachOthers(t *testing.T) {
	for _, phones := range []event.PhoneID{17, 512} {
		var shown []event.Entry
		for phone := range phones {
			shown = append(shown, noteInOutage(t, phone+1))
		}
		write := noteInOutage(t, 9999, shown...)
		index, bodies := codec.EncodeEvents([]event.Event{write.Event}, codec.Best)
		stored, err := codec.DecodeEvents(index, bodies, 1, event.MaxBody)
		if err != nil || stored[0].Check() != nil {
			t.Fatalf("after %d, the write cannot be stored: %v", phones, err)
		}
		if !listedLast(event.Entry{Event: stored[0]}, shown...) {
			t.Errorf("it is listed before one of %d", phones)
		}
	}
}
