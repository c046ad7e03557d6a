package server_test

import (
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
)

// This is a limit of promise 7: where no seal's hash covers a body, its author is believed, and the server says so.
func TestAnAuthorsBodyIsCheckedIfItCanBeAndCountedIfNot(t *testing.T) {
	for name, c := range map[string]struct {
		left      run.Parts // of the stamped entry, on the other phones
		body      string    // as the author hands it in
		taken     bool
		unchecked int
		whole     bool
	}{
		"true, with its hash":    {run.Naming, `{"systolic":0}`, true, 0, true},
		"false, with its hash":   {run.Naming, `{"systolic":999}`, false, 0, false},
		"true, with bare index":  {run.Index, `{"systolic":0}`, true, 1, true},
		"false, with bare index": {run.Index, `{"systolic":999}`, true, 1, false}, // the checkpoint does not match
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, server.Config{}, make([]phone.Config, 4)...)
			s.writeOn(s.phones, 1)
			s.pass(time.Hour)
			s.syncAll()
			var entries []event.Entry
			check(t, s.server.Snapshot().History(func(e *event.Entry) error {
				entries = append(entries, *e)
				return nil
			}))
			signer := run.Signer{Term: s.server.Term(), Secret: s.cfg.Identity.Secret}
			for _, p := range s.phones {
				carryOnly(t, p, signer.Seal(entries, c.left, codec.Quick))
			}
			s.replaceFor(s.phones...)
			s.run(5 * time.Second)

			write := entries[0].Event
			write.Body = []byte(c.body)
			author, _ := s.server.Roster().Member(write.ID.Phone)
			check(t, s.server.ReceiveWrites(author.Key, []event.Event{write}, &server.ReceivedWrites{}))
			s.run(5 * time.Second)

			status := s.server.Status()
			taken := strings.Contains(strings.Join(s.history(), ""), c.body)
			if taken != c.taken || status.UncheckedBodies != c.unchecked || (status.State == server.Whole) != c.whole {
				t.Errorf("taken: %v, with %d unchecked, and the site is %s", taken, status.UncheckedBodies, status.State)
			}
			s.syncAll()
			s.replaceFor(s.phones...)
			s.run(5 * time.Second)
			if n := s.server.Status().UncheckedBodies; n != c.unchecked {
				t.Errorf("the next server counts %d unchecked", n)
			}
		})
	}
}
