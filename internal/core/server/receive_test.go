package server_test

import (
	"testing"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

func TestAFileBringsOnlyItsOwnPhonesWrites(t *testing.T) {
	s := sharingSite(t, 3, 0)
	s.write(1)
	writeOf := func(key trust.Key) event.Event {
		return event.Event{
			ID:   event.ID{Phone: roster.IDOf(key), Boot: 1, Counter: 1},
			Kind: "note", Entities: []event.Entity{{Type: "patient", Key: "P-1"}}, Body: []byte("{}"),
		}
	}
	own, other, stranger := s.phones[0].Key(), s.phones[1].Key(), trust.Key{1}
	var tally server.ReceivedWrites
	err := s.server.ReceiveWrites(own, []event.Event{writeOf(own), writeOf(other), writeOf(own)}, &tally)
	if err != nil || tally != (server.ReceivedWrites{New: 1, Refused: 1, Known: 1}) {
		t.Errorf("%+v, %v", tally, err)
	}
	if s.server.ReceiveWrites(stranger, []event.Event{writeOf(stranger)}, &tally) == nil || s.server.Has(writeOf(stranger).ID) {
		t.Error("a phone that is not enrolled was believed")
	}
}
