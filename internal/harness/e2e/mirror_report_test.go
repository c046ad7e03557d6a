package e2e

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"
)

func (s *server) reportsStanding() gjson.Result {
	out, _, _ := try("report", "--data", s.dir, "--format", "json", "--partial")
	return gjson.Get(out, "standing")
}

func TestAMirrorGivesItsLeadersStandingEvenAfterTheSiteHasGone(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen", "lost")
	write("safe", 1, phones...)
	secret := strings.TrimSpace(run(t, "token", "--data", first.dir, "--name", "headquarters", "--role", "read"))
	mirror := site.blank("mirror", anyPort, "--peer", first.url, "--mirror")
	phones[3].kill()
	first.stop()
	first = site.serve("first", first.address())
	// The site reads two clocks and takes the earlier, so a pause between the readings can make it state one moment earlier than before.
	var asOf time.Time // the latest that it has stated
	standingHere := func() gjson.Result {
		here := first.reportsStanding()
		if stated := here.Get("as_of").Time(); stated.After(asOf) {
			asOf = stated
		}
		return here
	}
	awaitSame := func(state, naming string) {
		first.await(state, 4)
		eventually(t, "the mirror names the lost phone as the site does", func() bool {
			const fields = "[state,missing,unheard,except]|@ugly"
			there, here := mirror.reportsStanding(), standingHere()
			return there.Get(fields).Raw == here.Get(fields).Raw && strings.Contains(there.Get(naming).Raw, "lost") &&
				!there.Get("as_of").Time().After(here.Get("as_of").Time())
		})
	}
	awaitSame("caught-up", "unheard")
	run(t, "write-off", "phone", "--data", first.dir, "lost")
	first.await("whole", 4)
	phones[0].kill() // which holds the site's time back
	awaitSame("whole", "except")
	if status, answer := mirror.ask(secret, "report", ""); status != http.StatusOK {
		t.Errorf("the site's token gets %d: %s", status, answer)
	}
	files, _ := os.ReadDir(filepath.Join(mirror.dir, "summaries"))
	if !slices.ContainsFunc(files, func(f os.DirEntry) bool { return f.Type().IsRegular() }) {
		t.Error("the mirror keeps nothing for its next report")
	}

	standingHere()
	first.destroy()
	mirror.stop()
	mirror = site.blank("mirror", anyPort, "--peer", first.url, "--mirror")
	got := mirror.reportsStanding()
	if except := got.Get("except").Raw; got.Get("as_of").Time().After(asOf) || !got.Get("stale").Bool() || !strings.Contains(except, "lost") || !strings.Contains(except, "cannot reach") {
		t.Errorf("the site was whole as of %v, and the mirror says %s", asOf, got.Raw)
	}
	if status, _ := mirror.ask(secret, "report", ""); status != http.StatusServiceUnavailable {
		t.Errorf("a token that may have been revoked gets %d", status)
	}
}

func TestAnExportOfAStoppedMirrorLeavesNoFilesWhenItsReaderGoes(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	write("safe", 1, site.enrol(first, "amal", "bea", "chen")...)
	mirror := site.blank("mirror", anyPort, "--peer", first.url, "--mirror")
	mirror.awaitCopy(3)
	mirror.stop()
	reader, writer, err := os.Pipe()
	check(t, err)
	defer writer.Close()
	check(t, reader.Close())
	temporary := t.TempDir()
	export := exec.CommandContext(t.Context(), binary, "export", "--data", mirror.dir, "--kit", site.kit, "--partial")
	export.Env, export.Stdout = append(os.Environ(), "TMPDIR="+temporary), writer
	err = export.Run()
	if left, _ := os.ReadDir(temporary); err == nil || len(left) > 0 {
		t.Errorf("it ended with %v, and left %v", err, left)
	}
}
