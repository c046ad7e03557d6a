package sim_test

import (
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"lifeboat/internal/harness/sim/check"
)

// Each of these turns off one rule of copying between phones. Its story must then end with a finding that has some words.
var peerMutants = []struct {
	name, story, finding string
	edits                []edit
}{
	{"one holder is enough", "on-a-clone-count-once", check.ErrHidden.Error(), []edit{{"core/mesh/copies.go", "held, event.SafeCopies,", "held, event.SafeCopies-1,"}}},
	{"one ward is enough", "need-two-wards", check.ErrHidden.Error(), []edit{{"core/mesh/copies.go", "copiedWards = 2", "copiedWards = 1"}}},
	{"a hub is believed about its holders", "are-not-taken-on-a-hubs-word", check.ErrHidden.Error(), []edit{{"core/mesh/parcel.go", "if !hmac.Equal(", "if false && !hmac.Equal("}}},
	{"a bad hub is not passed over", "go-round-bad-hubs", "copied is", []edit{
		{"core/mesh/member.go", "r.strikes >= maxStrikes", "false"}, {"core/mesh/dial.go", "if m.author.stuck {", "if false {"},
	}},
	{"a stretch's signature is not checked", "are-not-altered-on-the-way", check.ErrStranger.Error(), []edit{{"format/stretch/stretch.go", "if !author.Signed(", "if false && !author.Signed("}}},
	{"a full holder vouches for what it declines", "that-do-not-fit-are-declined", check.ErrHidden.Error(), []edit{
		{"core/carry/carry.go", "wire.MaxCarriedRanges {\n\t\treturn false", "wire.MaxCarriedRanges {\n\t\treturn true"},
	}},
	{"a holder that owes is heard", "unreadable-holder-is-not-heard", check.ErrHidden.Error(), []edit{{"core/clients/client.go", " && !h.Owes", ""}}},
	{"a later arrival is not reported", "arrive-after-the-holder-is-heard", "events is", []edit{{"core/phone/phone.go", "p.reportCarried()", ""}}},
	{"a holder is released before the write is safe", "stay-until-they-are-safe", check.ErrLost.Error(), []edit{
		{"core/holders/release.go", "positions.Minus(unsafe(positions))", "positions"},
	}},
	{"a leaver erases what it carries", "keep-a-leaver", check.ErrLost.Error(), []edit{{"core/phone/retire.go", " + len(p.carried.IDs())", ""}}},
	{"a revoked author's carried writes are believed", "of-a-revoked-author", "listed is 3", []edit{{"core/server/carried.go", "doubted := author.Revoked &&", "doubted := false &&"}}},
	{"a revocation has no cut-off", "of-a-revoked-author", "listed is 0", []edit{{"core/server/carried.go", "!author.Written.Has(e.ID)", "true"}}},
	{"a carried write is stamped below what it had seen", "follow-what-their-author-saw", check.ErrReordered.Error(), []edit{
		{"core/server/carried.go", "s.terms.HearOf(e.Seen.All) || s.terms.HearOf(e.Seen.Essential)", "false"},
	}},
	{"lost copies are not made again", "are-made-again", "carried is", []edit{{"core/mesh/copies.go", " && !h.lost", ""}}},
	{"old stretches are not locked", "are-locked-after-a-day", "locked is", []edit{{"core/carry/lock.go", "lockAfter = 23 * time.Hour", "lockAfter = 2300 * time.Hour"}}},
	{"a photo travels with the doses", "many-photos-delay-no-dose", "copied is", []edit{{"core/phone/outbox.go", "o.largeIDs.Add(w.id)", ""}}},
	{"photos may fill a holder", "of-photos-leave-room-for-doses", "copied is", []edit{{"core/mesh/holder.go", "largeShare = 75", "largeShare = 100"}}},
	{"a revoked holder taints what it carries", "from-a-revoked-holder", "events is", []edit{
		{"core/server/carried.go", "doubted := author.Revoked &&", "doubted := holder.Revoked || author.Revoked &&"},
	}},
	{"a carried write fills no hole", "fill-the-hole-of-a-first-stamp", "events is", []edit{{"core/server/stamp.go", "s.rebuild.filler.Offer(at, nil, e)", ""}}},
	{"a closing erases what a holder carries", "outlive-a-closing", check.ErrLost.Error(), []edit{{"core/phone/retire.go", " + len(p.carried.IDs())", ""}}},
	{"nobody awaits a lost author's write", "of-a-thin-page-are-released", check.ErrWaited.Error(), []edit{
		{"core/server/carried.go", "s.writes.replicator.AwaitOutside(unawaited)", ""},
	}},
}

func TestTurningOffARuleOfCopyingIsCaught(t *testing.T) {
	for _, mutant := range peerMutants {
		t.Run(mutant.name, func(t *testing.T) {
			overlay := overlayOf(t, mutant.edits)
			if *mutantSeeds == 0 {
				return
			}
			t.Parallel()
			soak, story := buildSoak(t, overlay), "testdata/copies-"+mutant.story+".txt"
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
