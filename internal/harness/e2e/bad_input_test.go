package e2e

import (
	"errors"
	"os"
	"strings"
	"testing"

	"lifeboat/internal/model/event"
)

func TestMistakesAreNamedAndHarmNothing(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	other, elsewhere := newSite(t)
	elsewhere.stop()
	used := first.invite("amal")
	run(t, "phone", "join", "--data", site.path("amal"), used)
	amal := site.runPhone("amal")
	write("stamped", 1, amal)
	check(t, os.WriteFile(site.path("notes"), []byte("not a kit\n"), 0o600))
	blank := site.path("blank")

	for _, c := range [][]string{
		{"already", "init", "--data", first.dir, "--kit", site.path("kit2"), "--name", "Again"},
		{"exists", "init", "--data", blank, "--kit", site.kit, "--name", "Again"},
		{"empty", "init", "--data", "", "--kit", site.path("kit2"), "--name", "Again"},
		{"in use by another server", "serve", "--data", first.dir, "--listen", anyPort},
		{"--kit", "serve", "--data", blank, "--listen", anyPort},
		{"not a Lifeboat kit", "serve", "--data", blank, "--listen", anyPort, "--kit", site.path("notes")},
		{"wrong kit", "serve", "--data", elsewhere.dir, "--listen", anyPort, "--kit", site.kit},
		{"cannot listen", "serve", "--data", elsewhere.dir, "--listen", first.address()},
		{"https://HOST:PORT", "serve", "--data", elsewhere.dir, "--listen", anyPort, "--url", "clinic"},
		{"phone's folder", "serve", "--data", site.path("amal"), "--listen", anyPort, "--kit", site.kit},
		{"used", "phone", "join", "--data", site.path("bea"), used},
		{"link", "phone", "join", "--data", site.path("bea"), used[:len(used)-9]},
		{"in use by another phone", "phone", "run", "--data", site.path("amal")},
		{"phone join", "phone", "run", "--data", blank},
		{"server's folder", "phone", "run", "--data", first.dir},
		{"--budget", "phone", "run", "--data", site.path("amal"), "--budget", "lots"},
		{"in use by another phone", "phone", "app", "--data", site.path("amal")},
		{"not the name of a time zone", "phone", "app", "--data", blank, "--zone", "Mars/Olympus"},
		{"at most 4000", "refer", "--data", first.dir, "--patient", "P-1", "--out", blank, "--reason", strings.Repeat("x", 4001)},
		{"a ward's name", "admit", "--data", first.dir, "--code", "1", "--ward", strings.Repeat("x", 65), site.path("notes")},
		{"unknown command", "phone", "fly"},
		{"lifeboat serve --data DIR --listen HOST:PORT", "serve", "--data", blank},
		{"lifeboat kit check --kit FILE", "kit", "check", site.kit},
		{"lifeboat revoke phone --data DIR NAME", "revoke", "--data", first.dir, "amal"},
		{"such as :7443", "serve", "--data", blank, "--listen", "7443", "--kit", site.kit},
		{"already started", "serve", "--data", t.TempDir(), "--listen", first.address(), "--setup"},
		{"holds no site", "status", "--data", blank},
		{"format", "export", "--data", first.dir, "--format", "xml"},
		{"nobody", "revoke", "phone", "--data", first.dir, "nobody"},
		{`no phone is named ""`, "write-off", "phone", "--data", first.dir, ""},
		{"not a position", "write-off", "gap", "--data", first.dir, "2.9f3a41c7:1045–1060"},
		{"UTF-8", "invite", "--data", first.dir, "--name", "M\xfcller"},
		{"LINK", "phone", "join", "--data", blank},
		{"not a folder", "serve", "--data", site.path("notes"), "--listen", anyPort, "--setup"},
		{"wrong kit", "revoke", "server", "--data", first.dir, "--kit", other.kit, "1"},
	} {
		refused(t, c[0], c[1:]...)
	}

	for _, path := range []string{blank, site.path("kit2")} {
		if _, err := os.Stat(path); err == nil {
			t.Errorf("a refused command left %s", path)
		}
	}
	bea := site.enrol(first, "bea")[0]
	write("stamped", 1, amal, bea)
	hasEachOnce(t, first.export(), amal, bea)
}

func TestCommandsReachAServerThatCouldNotWriteAtItsStart(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	first.stop()
	ticket := site.path("first/control") // a folder in its place fails the write, as a full disk would
	check(t, errors.Join(os.Remove(ticket), os.Mkdir(ticket, 0o700)))
	again := site.serve("first", anyPort)
	again.awaitLog("cannot reach this server")
	check(t, os.Remove(ticket))
	eventually(t, "it can be asked for an invitation", func() bool {
		_, _, err := try("invite", "--data", again.dir, "--name", "amal")
		return err == nil
	})
}

func TestAFirstRunStopsCleanly(t *testing.T) {
	t.Parallel()
	blank := start(t, "serve", "--data", t.TempDir(), "--listen", anyPort, "--setup")
	blank.awaitLog("Give it this code")
	blank.stop()
}

func TestBadLinesAreRefusedAndTheRestLandByteForByte(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	amal := site.enrol(first, "amal")[0]
	line := func(body string) string { return `{"type":"t","key":"k","kind":"note","body":` + body + "}" }
	sized := func(n int) string { return `{"x":"` + strings.Repeat("a", n-8) + `"}` }
	odd := `{ "b":1.50, "a":"<\u00e9>é", "a":1e3 }`

	amal.input("\ufeff" + line(odd) + "\r")
	amal.input("\r")
	amal.input(`{"type":"t","key":`)
	amal.input(line(sized(event.MaxBody + 1)))
	amal.input(line(sized(event.MaxBody)))
	check(t, amal.stdin.Close())

	eventually(t, "both good lines are stamped", func() bool { return len(amal.told("stamped")) == 2 })
	if bad := amal.told("refused"); len(bad) != 2 || !strings.Contains(bad[3].Reason, "JSON") || !strings.Contains(bad[4].Reason, "too large") {
		t.Errorf("refused: %+v", bad)
	}
	got, stamped := decodeLines[exported](t, first.export()), amal.told("stamped")
	if len(got) != 2 || string(got[0].Body) != odd || string(got[1].Body) != sized(event.MaxBody) ||
		got[0].Position != stamped[1].Position || got[1].Position != stamped[5].Position {
		t.Errorf("exported %.200v; told %+v", got, stamped)
	}
	amal.stop()
}
