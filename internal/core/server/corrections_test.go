package server_test

import (
	"testing"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/stamping/sequencer"
	"lifeboat/internal/model/event"
)

func TestOnlyACorrectionSaysThatItsAuthorWasShownVersionsAsOne(t *testing.T) {
	for kind, want := range map[string]bool{"correction": true, "Correction": true, "note": false} {
		s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
		p, w := s.phones[0], noteBy(`{}`)
		w.Kind = kind
		s.unplug(p)
		must(p.Write(s.now, w))
		for _, e := range []event.Event{p.Outbox()[0].Event, sequencer.KeyedEvent("key", w)} {
			if e.Fields.WrittenWhile(event.VersionsJoined) != want {
				t.Errorf("the flag of a %q by phone %d is not %t", kind, e.ID.Phone, want)
			}
		}
	}
}
