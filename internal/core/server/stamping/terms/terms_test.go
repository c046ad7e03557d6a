package terms

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/sitetime"
	"lifeboat/internal/format/run/runtest"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

func TestATermIsAboveAllThatWereHeardOfAndWaitsAfterBeingOvertaken(t *testing.T) {
	site := runtest.NewSite(t, 1, "ann", "bo")
	now := sitetime.NewClock(clock.Now{Mono: time.Second}, 0)
	cfg := Config{Identity: site.Identity.Server, PageSize: 256, Random: rand.NewChaCha8([32]byte{})}
	terms := New(cfg, now, site.Roster, clients.NewTable(site.Roster, false))
	expectDueAfter := func(wait time.Duration) {
		t.Helper()
		if terms.Due(false) {
			t.Fatal("a term is due at once")
		}
		now.Now.Mono += wait
		if !terms.Due(false) || !terms.Begin(nil, nil) {
			t.Fatalf("no term opens after %s", wait)
		}
	}

	expectDueAfter(ListenFor)
	rumoured := event.NewTerm(terms.Open().Number()+10, 0)
	if !terms.HearOf(event.Spans{{Term: rumoured, From: 1, To: 1}}) {
		t.Fatal("the term outlives news of a higher one")
	}
	terms.End()
	expectDueAfter(minBackoff)
	if terms.Open() <= rumoured {
		t.Errorf("%s is not above %s", terms.Open(), rumoured)
	}
}

func TestALargeSiteStampsOnASampleAndGoesOnListening(t *testing.T) {
	var names []string
	for n := range 4 * fairSample {
		names = append(names, fmt.Sprint("phone-", n))
	}
	site := runtest.NewSite(t, 1, names...)
	now := sitetime.NewClock(clock.Now{Mono: time.Second}, 0)
	table := clients.NewTable(site.Roster, false)
	terms := New(Config{Identity: site.Identity.Server, PageSize: 256, Random: rand.NewChaCha8([32]byte{})}, now, site.Roster, table)
	for n, member := range site.Roster.Members()[:3*fairSample] {
		if due := terms.Due(false); due != (n == fairSample) || due && !terms.Begin(nil, nil) {
			t.Fatalf("after %d reports, a term is due: %v", n, due)
		}
		if terms.Listening() != (n >= fairSample) {
			t.Fatalf("after %d reports, it listens in an open term: %v", n, terms.Listening())
		}
		table.Phone(member).Ready = true
		terms.NoteArrival()
	}
	now.Now.Mono += arrivalsGap
	if terms.Listening() {
		t.Error("it still listens, though most phones have reported and no more are arriving")
	}
	terms.NoteArrival()
	if terms.Listening() {
		t.Error("a late phone has it listen again")
	}
}
