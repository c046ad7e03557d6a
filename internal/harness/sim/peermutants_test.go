package sim_test

import (
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"lifeboat/internal/harness/sim/check"
)

// A storyMutant turns off one rule. Its story must then end with a finding that has some words.
type storyMutant struct {
	name, story, finding string
	edits                []edit
}

// Each of these turns off one rule of copying between phones, or of the live view.
var peerMutants = []storyMutant{
	{"one holder is enough", "copies-on-a-clone-count-once", check.ErrHidden.Error(), []edit{{"core/relay/mesh/copies.go", "held, event.SafeCopies,", "held, event.SafeCopies-1,"}}},
	{"edges move nothing", "edges-order-writes-made-in-turn", check.ErrReordered.Error(), []edit{{"core/server/known/order/edges.go", "if id.OfBoot() != e.ID.OfBoot() {", "if false {"}}},
	{"a named write is not awaited", "edges-name-a-destroyed-write", check.ErrHidden.Error(), []edit{{"core/server/known/ledger/awaited.go", "if counts(id, named.byEdge) {", "if false {"}}},
	{"one ward is enough", "copies-need-two-wards", check.ErrHidden.Error(), []edit{{"core/relay/mesh/copies.go", "copiedWards = 2", "copiedWards = 1"}}},
	{"a hub is believed about its holders", "copies-are-not-taken-on-a-hubs-word", check.ErrHidden.Error(), []edit{{"core/relay/mesh/parcel.go", "if !hmac.Equal(", "if false && !hmac.Equal("}}},
	{"a bad hub is not passed over", "copies-go-round-bad-hubs", "copied is", []edit{
		{"core/relay/mesh/watch.go", "p.underWay() && p.probed &&", "false &&"}, {"core/relay/mesh/dial.go", "if m.author.stuck {", "if false {"},
	}},
	{"a stretch's signature is not checked", "copies-are-not-altered-on-the-way", check.ErrStranger.Error(), []edit{{"format/stretch/stretch.go", "if !author.Signed(", "if false && !author.Signed("}}},
	{"a full holder vouches for what it declines", "copies-that-do-not-fit-are-declined", check.ErrHidden.Error(), []edit{
		{"core/relay/stretchstore/stretchstore.go", "wire.MaxCarriedRanges {\n\t\treturn false", "wire.MaxCarriedRanges {\n\t\treturn true"},
	}},
	{"a holder that owes is heard", "copies-unreadable-holder-is-not-heard", check.ErrHidden.Error(), []edit{{"core/server/known/clients/client.go", " && !h.Owes", ""}}},
	{"a later arrival is not reported", "copies-arrive-after-the-holder-is-heard", "events is", []edit{{"core/phone/phone.go", "p.reportCarried(now)", ""}}},
	{"a holder is released before the write is safe", "copies-stay-until-they-are-safe", check.ErrLost.Error(), []edit{
		{"core/server/outage/reclaim/release.go", "positions.Minus(safety.Unsafe(positions))", "positions.Minus(nil)"},
	}},
	{"a leaver erases what it carries", "copies-keep-a-leaver-that-cannot-read-them", check.ErrLost.Error(), []edit{{"core/phone/retire.go", " + len(p.carried.IDs())", ""}}},
	{"a revoked author's carried writes are believed", "copies-of-a-revoked-author", "listed is 3", []edit{{"format/roster/excluded.go", "return author.Revoked &&", "return false &&"}}},
	{"a revocation has no cut-off", "copies-of-a-revoked-author", "listed is 0", []edit{{"format/roster/excluded.go", "!author.Written.Has(id)", "true"}}},
	{"a carried write is stamped below what it had seen", "copies-follow-what-their-author-saw", check.ErrReordered.Error(), []edit{
		{"core/server/carried.go", "s.terms.HearOf(e.Seen.All) || s.terms.HearOf(e.Seen.Essential)", "false"},
		{"core/relay/mesh/view.go", "m.shareRoster(l)", ""},      // the live view would tell the holders of that term too
		{"core/relay/mesh/spreading.go", "m.shareRoster(l)", ""}, // and so would spreading
		{"core/relay/mesh/address.go", "m.shareRoster(l)", ""},   // and the news of its address
	}},
	{"lost copies are not made again", "copies-are-made-again", "carried is", []edit{{"core/relay/mesh/copies.go", " && !h.lost", ""}}},
	{"an outline goes without the index of earlier entries", "copies-of-two-crews-outlive-a-second-server", check.ErrHidden.Error(), []edit{
		{"core/server/safety/replication/inplace.go", "r.indexOwed(c, set)", "nil"}, {"core/server/safety/replication/inplace.go", "case r.worthWithholding(v) &&", "case false &&"},
	}},
	{"an author is heard before its holders have brought its writes", "copies-become-duty-in-place", "local is", []edit{
		{"core/server/stamping/outboxes/listed.go", "if len(l.ids) > 0 {", "if false {"},
	}},
	{"a holder's keys are not opened", "copies-that-are-locked-become-duty", "converted is", []edit{{"core/phone/link.go", "p.link.carriedKeys = m.Keys", ""}}},
	{"old stretches are not locked", "copies-are-locked-after-a-day", "locked is", []edit{{"core/relay/stretchstore/lock.go", "lockAfter = 23 * time.Hour", "lockAfter = 2300 * time.Hour"}}},
	{"a photo travels with the doses", "copies-many-photos-delay-no-dose", "copied is", []edit{{"core/phone/outbox.go", "o.largeIDs.Add(w.id)", ""}}},
	{"photos may fill a holder", "copies-of-photos-leave-room-for-doses", "copied is", []edit{{"core/relay/mesh/holder.go", "largeShare = 75", "largeShare = 100"}}},
	{"a revoked holder taints what it carries", "copies-from-a-revoked-holder", "events is", []edit{
		{"format/roster/excluded.go", "return author.Revoked &&", "return bringer.Revoked || author.Revoked &&"},
	}},
	{"a carried write fills no hole", "copies-fill-the-hole-of-a-first-stamp", "events is", []edit{{"core/server/carried.go", "s.rebuild.filler.Offer(at, nil, e)", ""}}},
	{"a closing erases what a holder carries", "copies-outlive-a-closing", check.ErrLost.Error(), []edit{{"core/phone/retire.go", " + len(p.carried.IDs())", ""}}},
	{"a hub gives its members nothing", "spread-outlives-the-holders", "spread is", []edit{{"core/relay/spread/placement.go", "return placed && ", "return false && placed && "}}},
	{"a server asks for no spread copy", "spread-outlives-the-holders", "events is", []edit{{"core/server/outage/reclaim/authors.go", "len(a.spread) == 0 ||", "true ||"}}},
	{"a scope does not limit what is read", "spread-is-locked-beyond-a-scope", "locked_spread is", []edit{{"core/phone/unspread.go", "p.cfg.Scope != nil || ", ""}}},
	{"a copy is as new as its arrival", "spread-is-as-old-as-its-writes", "locked_spread is", []edit{
		{"core/relay/spread/stock.go", "min(s.time.Wall, c.Events[0].Time-s.siteAhead)", "s.time.Wall"},
	}},
	{"a leaver sheds its spread copies", "spread-keeps-a-leaver", "spread is", []edit{
		{"core/phone/carried.go", " && !p.self().Retiring && (p.link == nil || p.link.pocket.syncedAt != 0)", ""},
	}},
	{"pictures do not spread", "spread-of-a-picture", "spread is", []edit{{"core/relay/spread/spread.go", "\ts.stepHaul()\n", ""}}},
	{"a full hub passes nothing on", "spread-through-a-full-hub", "spread is", []edit{{"core/relay/spread/stock.go", "s.overflow(c)", ""}}},
	{"nobody awaits a lost author's write", "copies-are-released-between-syncs", check.ErrWaited.Error(), []edit{
		{"core/server/carried.go", "s.writes.replicator.AwaitOutside(unawaited)", ""},
	}},
}

func TestTurningOffARuleOfCopyingIsCaught(t *testing.T) { catchByStories(t, peerMutants) }

func catchByStories(t *testing.T, mutants []storyMutant) {
	for _, mutant := range mutants {
		t.Run(mutant.name, func(t *testing.T) {
			overlay := overlayOf(t, mutant.edits)
			if *mutantSeeds == 0 {
				return
			}
			t.Parallel()
			soak, story := buildSoak(t, overlay), "testdata/"+mutant.story+".txt"
			out, err := exec.Command(soak, "-replay", story).CombinedOutput()
			if end := string(out[max(0, len(out)-500):]); err != nil && strings.Contains(end, mutant.finding) {
				return
			}
			// A story that depends on timing drifts as the protocol changes, so it is played with other seeds too.
			out, _ = exec.Command(soak, "-story", story, "-n", fmt.Sprint(storySeeds), "-until", mutant.finding).CombinedOutput()
			if !regexp.MustCompile(`(?s)seed \d+: .*` + mutant.finding).Match(out) {
				t.Fatalf("not caught as %q:\n%.2000s", mutant.finding, out)
			}
		})
	}
}
