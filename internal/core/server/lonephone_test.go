package server_test

import (
	"testing"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

func TestALonePhonesWriteSaysThatItHadNoServer(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	p := s.phones[0]
	s.unplug(p)
	must(p.Write(s.now, noteBy(`{"text":"well"}`)))
	if !p.Outbox()[0].Event.Fields.WrittenWhile(event.NoServer) {
		t.Error("its ties with another lone phone's go by their stamps")
	}
}
