package server_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/run"
	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/model/event"
)

// These are expected to fail. The README lists each under its known issues.

func TestARevokedServerCannotSealOtherContentForValidPositions(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 4)...)
	s.writeOn(s.phones, 1)
	s.syncAll()
	thief := run.Signer{Term: s.server.Term(), Secret: s.cfg.Identity.Secret}
	var forged []event.Entry
	check(t, s.server.Snapshot().History(func(e *event.Entry) error {
		forged = append(forged, *e)
		return nil
	}))
	forged[0].Body = []byte(`{"systolic":999}`)
	s.replaceAndRevoke(s.phones)
	s.syncAll()

	carrier := s.phones[0].RunStore()
	for _, it := range slices.Clone(carrier.Items()) {
		carrier.Remove(it)
	}
	_, _, err := carrier.Add(thief.Seal(forged, run.Whole, codec.Quick))
	check(t, err)
	s.replaceFor(s.phones[0])
	s.run(5 * time.Second)
	s.connect(s.phones[1:]...)
	s.run(5 * time.Second)
	history := strings.Join(s.history(), "")
	t.Logf("%+v", s.server.Status().Standing)
	knownbug.Expect(t, "K42", !strings.Contains(history, "999"), "the history is %s", history)
}
