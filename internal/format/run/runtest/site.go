// Package runtest makes small signed histories for tests of the code that reads them.
package runtest

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/memstore"
	"lifeboat/internal/storage/store/storetest"
)

// A Site has one server, which stamps what it is told to.
type Site struct {
	Kit      *kit.Kit
	Identity *kit.Identity
	Roster   *roster.Roster
	Entries  []event.Entry // of the present term

	t        testing.TB
	term     event.Term
	counters map[event.PhoneID]uint32
}

// NewSite opens a site's first term, and enrols the named phones.
func NewSite(t testing.TB, seed byte, names ...string) *Site {
	random := rand.NewChaCha8([32]byte{seed})
	k, err := kit.New("Ridgeback", nil, time.Unix(1<<30, 0), random)
	storetest.Must(t, err)
	id, err := k.NewIdentity(random)
	storetest.Must(t, err)
	s := &Site{Kit: k, Identity: id, Roster: roster.Load(memstore.New(), k.Site()), t: t, counters: map[event.PhoneID]uint32{}}
	s.OpenTerm()
	for i, name := range names {
		s.Change(roster.Change{Enrol: &roster.Enrolment{Key: trust.Key{byte(i)}, Name: name}})
	}
	return s
}

// OpenTerm starts the next term, with pages of 256 entries.
func (s *Site) OpenTerm() { s.OpenTermOf(256) }

// OpenTermOf starts the next term, with pages of so many entries.
func (s *Site) OpenTermOf(pageSize int) {
	s.term = event.NewTerm(s.term.Number()+1, 0).WithPageSize(pageSize)
	s.Entries = nil
	s.Change(roster.Change{Open: &roster.Opening{Cert: s.Identity.Server.Cert}})
}

// Change adds a record to the roster.
func (s *Site) Change(c roster.Change) {
	storetest.Must(s.t, s.Roster.Append(s.term, s.Identity.Server.Secret, c))
}

// Write is the next event of the phone that was enrolled nth, from 0. Its body has the note.
func (s *Site) Write(n int, note string) event.Event {
	phone := s.Roster.Members()[n].Phone
	s.counters[phone]++
	return event.Event{
		ID: event.ID{Phone: phone, Boot: 1, Counter: s.counters[phone]}, Kind: "note",
		Entities: []event.Entity{{Type: "patient", Key: "P-1"}}, Body: fmt.Appendf(nil, `{"text": %q}`, note),
	}
}

// Stamp gives events the next positions, and seals them as one run.
func (s *Site) Stamp(events ...event.Event) run.Run {
	for _, e := range events {
		n := uint32(len(s.Entries) + 1)
		s.Entries = append(s.Entries, event.Entry{Event: e, Position: event.Position{Term: s.term, Seq: n}, Counts: []uint32{n}})
	}
	signer := run.Signer{Term: s.term, Secret: s.Identity.Server.Secret}
	return signer.Seal(s.Entries[len(s.Entries)-len(events):], run.Page, codec.Quick)
}

// Fill puts the roster and some runs in a store, and syncs it.
func (s *Site) Fill(st store.Store, runs ...run.Run) {
	storetest.Must(s.t, roster.Load(st, s.Kit.Site()).Merge(s.Roster.Beyond(nil)))
	held := runstore.Open(st)
	for _, r := range runs {
		_, _, err := held.Add(r)
		storetest.Must(s.t, err)
	}
	storetest.Must(s.t, st.Sync())
}
