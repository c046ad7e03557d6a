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
	"lifeboat/internal/format/wire"
	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/model/event"
)

// These are expected to fail. The README lists each under its known issues.

func TestAWriteLargerThanAnyConnectionBecomesSafe(t *testing.T) {
	const body, link = 300_000, 100_000
	s := newSite(t, server.Config{}, make([]phone.Config, 4)...)
	id := s.writeLarge(s.phones[0], body)
	s.cutEvery(link, time.Minute)
	if !s.server.Has(id) {
		t.Fatal("the upload was not resumed")
	}
	knownbug.Expect(t, "K27", s.told[id] == event.Safe, "after a minute it is %s", s.told[id])
}

// cutEvery runs the site on links that each end once they have carried so many bytes down to their phone.
func (s *site) cutEvery(link int, d time.Duration) {
	for end := s.now.Mono + d; s.now.Mono < end; {
		carried, cut := 0, false
		s.passes = func(m wire.Message) bool {
			carried += len(wire.Encode(m))
			cut = cut || carried > link
			return !cut
		}
		for !cut && s.now.Mono < end {
			s.run(20 * time.Millisecond)
		}
		s.passes = nil
		for _, p := range s.phones {
			s.unplug(p)
		}
		s.connect(s.phones...)
	}
}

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
