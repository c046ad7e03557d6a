// Package historytest makes a small History in memory, so that a part of the server can be tested with no server.
package historytest

import (
	"testing"

	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/run/runtest"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
	"lifeboat/internal/storage/store/storetest"
)

// A Fixture is a History that starts empty, and the site whose entries can be put in it.
type Fixture struct {
	*history.History
	Site  *runtest.Site
	Store *memstore.Store

	t testing.TB
}

// New opens a site's first term, with pages of 256 entries, and enrols the named phones. The History is that of
// another server, which has the roster and is not stamping.
func New(t testing.TB, names ...string) *Fixture {
	f := &Fixture{Site: runtest.NewSite(t, 1, names...), Store: memstore.New(), t: t}
	f.History = history.Open(f.Site.Roster, runstore.Open(f.Store), memstore.NewFileCache(), ledger.Options{})
	return f
}

// Signer seals in the site's latest term.
func (f *Fixture) Signer() run.Signer {
	return run.Signer{Term: f.Roster.Highest(), Secret: f.Site.Identity.Server.Secret, HoldsApart: true}
}

// Stamp has the site stamp so many notes of its first phone, and returns their entries. The History learns nothing.
func (f *Fixture) Stamp(n int) []event.Entry {
	events := make([]event.Event, n)
	for i := range events {
		events[i] = f.Site.Write(0, "a note")
	}
	f.Site.Stamp(events...)
	return f.Site.Entries[len(f.Site.Entries)-n:]
}

// Seal makes a run of some entries of one page.
func (f *Fixture) Seal(entries []event.Entry, parts run.Parts) run.Run {
	return f.Signer().Seal(entries, parts, codec.Quick)
}

// Hold stores a run, and decodes it into the ledger.
func (f *Fixture) Hold(r run.Run) runstore.Item {
	it, _, err := f.Runs.Add(r)
	storetest.Must(f.t, err)
	f.Extend(event.Spans{it.Span})
	f.Ledger.Absorb(it)
	f.Decode()
	return it
}

// Decode runs the ledger's jobs until it has none.
func (f *Fixture) Decode() {
	for jobs := f.Ledger.Jobs(1); len(jobs) > 0; jobs = f.Ledger.Jobs(1) {
		finish := jobs[0]()
		finish()
	}
}
