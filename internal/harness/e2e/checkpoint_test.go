package e2e

import (
	"encoding/json"
	"os"
	"strings"
	"testing"
)

func differs(t *testing.T, fault string, args ...string) {
	t.Helper()
	if stdout, stderr, err := try(args...); err == nil || !strings.Contains(stdout, fault) || !strings.Contains(stderr, "does not match") {
		t.Errorf("%q should fail and say %q; got %v\n%s%s", args, fault, err, stdout, stderr)
	}
}

func TestARebuiltServerAndItsArchiveMatchTheDeadOnesCheckpoint(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	save := func(name, text string) string {
		check(t, os.WriteFile(site.path(name), []byte(text), 0o600))
		return site.path(name)
	}
	var phones []*phone
	for _, name := range []string{"amal", "bea", "chen", "dara"} {
		run(t, "phone", "join", "--data", site.path(name), first.invite(name))
		phones = append(phones, site.runPhone(name, "--sync", "1s"))
	}
	refused(t, "no checkpoint yet", "checkpoint", "--data", first.dir)
	write("safe", 5, phones[:2]...)
	site.backUp("first", "backup")
	write("safe", 5, phones...)
	signed := run(t, "checkpoint", "--data", first.dir)
	file := save("checkpoint.txt", signed)
	code := strings.Split(signed, "\n")[1]
	for _, p := range phones {
		eventually(t, p.name+" has the checkpoint", func() bool {
			text, _, _ := try("checkpoint", "--data", site.path(p.name))
			return strings.Contains(text, code)
		})
	}
	first.destroy()
	write("local", 2, phones...)

	second := site.blank("second", first.address())
	second.await("whole", 38)
	var st struct {
		Checkpoint struct {
			Events, Later, Vouched int
			Matches                bool
		}
	}
	check(t, json.Unmarshal([]byte(run(t, "status", "--data", second.dir, "--json")), &st))
	if c := st.Checkpoint; !c.Matches || c.Events != 30 || c.Later != 8 || c.Vouched == 0 {
		t.Errorf("the status says %+v", c)
	}
	run(t, "verify", "--data", second.dir, "--checkpoint", file)
	differs(t, "are missing", "verify", "--data", site.path("backup"), "--kit", site.kit, "--checkpoint", file)
	refused(t, "altered", "verify", "--data", second.dir, "--checkpoint", save("edited.txt", strings.Replace(signed, "events 30", "events 29", 1)))

	archive := run(t, "export", "--data", second.dir, "--format", "archive")
	second.destroy()
	if _, stderr, err := try("verify", "--archive", save("archive", archive), "--checkpoint", file); err != nil || !strings.Contains(stderr, "revoked") {
		t.Errorf("the archive should match, with a word on what that cannot show; got %v\n%s", err, stderr)
	}
	differs(t, `patient "P-0"`, "verify", "--archive", save("forged", strings.Replace(archive, "20 mg", "90 mg", 1)), "--checkpoint", file)
	refused(t, "not an archive", "verify", "--archive", file, "--checkpoint", file)
}
