package terms

import (
	"math/rand/v2"
	"testing"
	"time"

	"lifeboat/internal/core/clients"
	"lifeboat/internal/core/sitetime"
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
		if !terms.Due(false) || !terms.Begin() {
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
