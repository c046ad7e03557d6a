package e2e

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

// endMarks matches what an export says of how far it goes.
var endMarks = regexp.MustCompile(`,"ends_export":\d+|,"export_through":\[[^]]*]`)

func startsWith(t *testing.T, export, earlier string) {
	t.Helper()
	if !strings.HasPrefix(endMarks.ReplaceAllString(export, ""), endMarks.ReplaceAllString(earlier, "")) {
		t.Errorf("the export\n%s\ndoes not start with the earlier one\n%s", export, earlier)
	}
}

func TestBlankServerRebuildsFromFivePhones(t *testing.T) {
	t.Parallel()
	site, old := newSite(t)
	phones := site.enrol(old, "amal", "bea", "chen", "dara", "eli")
	write("safe", 20, phones...)
	old.await("whole", 100)
	before := old.export()
	old.destroy()

	write("local", 10, phones...)
	replacement := site.blank("replacement", old.address())
	replacement.await("whole", 150)
	awaitAll("safe", phones...)
	after := replacement.export()
	startsWith(t, after, before)
	hasEachOnce(t, after, phones...)
}

func TestRestartKeepsHistoryAndFingerprint(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen")
	write("safe", 10, phones...)
	fingerprint, before := first.await("whole", 30).Fingerprint, first.export()
	first.stop()

	refused(t, "--partial", "export", "--data", first.dir, "--kit", site.kit)
	if stopped := run(t, "export", "--data", first.dir, "--partial", "--kit", site.kit); stopped != before {
		t.Errorf("the stopped server's export is\n%s", stopped)
	}
	refused(t, "no server is running", "invite", "--data", first.dir, "--name", "dara")

	again := site.serve("first", first.address())
	if got := again.await("whole", 30).Fingerprint; got != fingerprint || again.export() != before {
		t.Errorf("the fingerprint was %s, and is %s", fingerprint, got)
	}
	write("safe", 5, phones...)
	hasEachOnce(t, again.export(), phones...)
}

func TestServerRolledBackToABackupRefillsUnaided(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen")
	write("safe", 5, phones...)
	site.backUp("first", "backup")
	phones = append(phones, site.enrol(first, "dara")...)
	write("safe", 10, phones...)
	before := first.export()
	first.destroy()

	restored := site.serve("backup", first.address())
	write("safe", 1, phones...)
	restored.await("whole", 59)
	startsWith(t, restored.export(), before)
	hasEachOnce(t, restored.export(), phones...)
}

func TestAbsentPhoneIsNamedUntilItIsWrittenOffOrReturns(t *testing.T) {
	t.Parallel()
	site, old := newSite(t)
	phones := site.enrol(old, "amal", "bea", "chen", "dara")
	write("safe", 5, phones...)
	old.destroy()
	stopAll(phones[:3]) // or they would carry her writes
	write("local", 3, phones[3])
	phones[3].kill()
	for _, p := range phones[:3] {
		site.runPhone(p.name)
	}

	replacement := site.blank("replacement", old.address())
	if unheard := replacement.await("caught-up", 20).Unheard; !slices.Equal(unheard, []string{"dara"}) {
		t.Errorf("unheard: %q", unheard)
	}
	run(t, "write-off", "phone", "--data", replacement.dir, "dara")
	replacement.await("whole", 20)
	if text := run(t, "status", "--data", replacement.dir); !strings.Contains(text, "except") || !strings.Contains(text, "dara") {
		t.Errorf("the status hides the write-off:\n%s", text)
	}
	run(t, "write-off", "phone", "--data", replacement.dir, "dara", "--undo")
	replacement.await("caught-up", 20)

	site.runPhone("dara")
	replacement.await("whole", 23)
	hasEachOnce(t, replacement.export(), phones...)
}

func TestEveryUnheardPhoneIsWrittenOffInOneAct(t *testing.T) {
	t.Parallel()
	site, old := newSite(t)
	phones := site.enrol(old, "amal", "bea", "chen", "dara")
	lost := site.enrol(old, "lost-1", "lost-2", "lost-3")
	stopAll(lost)
	write("safe", 2, phones...)
	old.destroy()
	replacement := site.blank("replacement", old.address())
	replacement.await("caught-up", 8)
	for _, flags := range [][]string{{"--silent-for", "48h"}, {"--dry-run"}} {
		run(t, append([]string{"write-off", "unheard", "--data", replacement.dir}, flags...)...)
		if unheard := replacement.status().Unheard; len(unheard) != 3 {
			t.Fatalf("after %q, these are unheard: %q", flags, unheard)
		}
	}
	if text := run(t, "write-off", "unheard", "--data", replacement.dir); strings.Count(text, "lost-") != 3 || strings.Contains(text, "amal") {
		t.Errorf("it listed:\n%s", text)
	}
	replacement.await("whole", 8)
	if text := run(t, "status", "--data", replacement.dir); !strings.Contains(text, "3 phones which were given up unheard") {
		t.Errorf("the status gives no caution:\n%s", text)
	}
	run(t, "write-off", "phone", "--data", replacement.dir, "lost-1", "lost-2", "lost-3", "--undo")
	replacement.await("caught-up", 8)
}

func TestReplacementAtANewAddress(t *testing.T) {
	t.Parallel()
	site, old := newSite(t)
	phones := site.enrol(old, "amal", "bea", "chen")
	write("safe", 5, phones...)
	before := old.export()
	for _, p := range phones {
		p.stop()
	}
	replacement := site.blank("replacement", anyPort)
	old.destroy()
	refused(t, "rebuilding", "export", "--data", replacement.dir)

	for _, p := range phones {
		check(t, site.runPhone(p.name, "--server", replacement.url).stdin.Close())
	}
	replacement.await("whole", 15)
	if after := replacement.export(); after != before {
		t.Errorf("the export is\n%s", after)
	}
}
