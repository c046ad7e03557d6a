package clinic_test

import (
	"slices"
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/core/order"
	"lifeboat/internal/harness/knownbug"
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

func TestAWriteFollowsWhatItWasShownThoughARecordBetweenThemIsLost(t *testing.T) {
	first := noteInOutage(t, 1)
	between := noteInOutage(t, 2, first)
	last := noteInOutage(t, 3, first, between)
	if !listedLast(last, between, first) {
		t.Fatal("it is out of order with nothing lost")
	}
	knownbug.Expect(t, "U5", listedLast(last, first), "it is listed first")
}

func TestAWriteFollowsTheRecordsOfSeventeenPhonesThatHadNotSeenEachOthers(t *testing.T) {
	var shown []event.Entry
	for phone := range event.PhoneID(17) {
		shown = append(shown, noteInOutage(t, phone+1))
	}
	if !listedLast(noteInOutage(t, 99, shown[:16]...), shown[:16]...) {
		t.Fatal("it is out of order after sixteen")
	}
	knownbug.Expect(t, "U5", listedLast(noteInOutage(t, 99, shown...), shown...), "it is listed before one of them")
}
