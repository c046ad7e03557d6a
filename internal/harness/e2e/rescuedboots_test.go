package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// writeAlone starts a phone that has no server, for one write.
func (s *site) writeAlone(name, line string) {
	p := s.runPhone(name)
	p.input(line)
	awaitAll("local", p)
	p.stop()
}

func TestImportingAPhonesUnsentWritesDoesNotMakeItACopy(t *testing.T) {
	t.Parallel()
	site, server := newSite(t)
	phones := site.enrol(server, "amal", "bea", "chen", "dara")
	phones[0].input(triage("red"))
	awaitAll("safe", phones[0])
	phones[0].stop()
	server.stop()
	site.writeAlone("amal", triage("green"))
	file := site.path("rescued.jsonl")
	check(t, os.WriteFile(file, []byte(run(t, "phone", "export", "--partial", site.path("amal"))), 0o600))

	server = site.serve(filepath.Base(server.dir), server.address())
	run(t, "import", "--data", server.dir, file)
	write("safe", 1, phones[1])
	if export := run(t, "export", "--data", server.dir, "--partial"); !strings.Contains(export, "green") || strings.Contains(export, "author_copied") {
		t.Errorf("the export is %s", export)
	}
}

func TestARescueSaysThatTwoHandsetsWereOnePhone(t *testing.T) {
	t.Parallel()
	site, server := newSite(t)
	phones := site.enrol(server, "amal", "bea", "chen")
	write("safe", 1, phones[0])
	phones[0].stop()
	server.stop()
	site.copyFolder("amal", "restored")
	site.writeAlone("amal", triage("green"))
	site.writeAlone("restored", triage("red"))
	if export := run(t, "phone", "export", "--partial", site.path("amal"), site.path("restored")); !strings.Contains(export, `"author_copied":true`) {
		t.Errorf("the export is %s", export)
	}
}

func TestARescueOfAMovedSiteCallsNoFormerPhoneACopy(t *testing.T) {
	t.Parallel()
	former, first := newSite(t)
	former.enrol(first, "amal")[0].stop()
	first.stop()
	former.writeAlone("amal", triage("red"))
	former.writeAlone("amal", triage("green"))
	file := former.path("rescued.jsonl")
	check(t, os.WriteFile(file, []byte(run(t, "phone", "export", "--partial", former.path("amal"))), 0o600))

	site, server := newSite(t)
	phones := site.enrol(server, "bea", "chen", "dara")
	run(t, "import", "--data", server.dir, file)
	phones[0].stop()
	if export := run(t, "phone", "export", "--partial", site.path("bea")); !strings.Contains(export, "green") || strings.Contains(export, "author_copied") {
		t.Errorf("the export is %s", export)
	}
}

func TestARescueAndAnImportShowACopyFromBeforeThePhonesFirstWrite(t *testing.T) {
	t.Parallel()
	site, server := newSite(t)
	phones := site.enrol(server, "amal", "bea", "chen", "dara")
	phones[0].stop()
	server.stop()
	site.copyFolder("amal", "restored")
	site.writeAlone("amal", triage("green"))
	site.writeAlone("restored", triage("red"))
	if export := run(t, "phone", "export", "--partial", site.path("amal"), site.path("restored")); !strings.Contains(export, `"author_copied":true`) {
		t.Errorf("the export is %s", export)
	}

	server = site.serve(filepath.Base(server.dir), server.address())
	for _, name := range []string{"restored", "amal"} {
		file := site.path(name + ".jsonl")
		check(t, os.WriteFile(file, []byte(run(t, "phone", "export", "--partial", site.path(name))), 0o600))
		run(t, "import", "--data", server.dir, file)
	}
	eventually(t, "the site knows of the copy", func() bool {
		return strings.Contains(run(t, "export", "--data", server.dir, "--partial"), `"author_copied":true`)
	})
}

func TestAnImportWithNoLinksMakesNoPhoneACopy(t *testing.T) {
	t.Parallel()
	site, server := newSite(t)
	phones := site.enrol(server, "amal", "bea", "chen", "dara")
	phones[0].input(triage("red"))
	awaitAll("safe", phones[0])
	phones[0].stop()
	server.stop()
	site.writeAlone("amal", triage("green"))
	file := site.path("rescued.jsonl")
	unlinked := strings.ReplaceAll(run(t, "phone", "export", "--partial", site.path("amal")), `"after"`, `"other"`) // as a server's export is
	check(t, os.WriteFile(file, []byte(unlinked), 0o600))

	server = site.serve(filepath.Base(server.dir), server.address())
	run(t, "import", "--data", server.dir, file)
	write("safe", 1, phones[1])
	if export := run(t, "export", "--data", server.dir, "--partial"); !strings.Contains(export, "green") || strings.Contains(export, "author_copied") {
		t.Errorf("the export is %s", export)
	}
}

func TestAnImportPutsRecordsOfALostPageWhereTheyFirstWere(t *testing.T) {
	t.Parallel()
	site, server := newSite(t)
	site.enrol(server, "amal", "bea", "chen")
	const line = `{"type":"patient","key":"P-1","kind":"note","body":{"text":%q},"id":"0000000%d-000000000001-1","position":%q,"time":1,"seen":{}%s}` + "\n"
	export := fmt.Sprintf(line, "first", 1, "1.c66939bd:1", "") + fmt.Sprintf(line, "third", 3, "1.c66939bd:3", "") +
		fmt.Sprintf(line, "second", 2, "2.c66939bd:1", `,"formerly_at":"1.c66939bd:2"`)
	file := site.path("moved.jsonl")
	check(t, os.WriteFile(file, []byte(strings.TrimSpace(export)), 0o600))
	run(t, "import", "--data", server.dir, file)
	var texts []string
	for _, e := range decodeLines[struct{ Body struct{ Text string } }](t, server.export()) {
		texts = append(texts, e.Body.Text)
	}
	if got := strings.Join(texts, " "); got != "first second third" {
		t.Errorf("the history is %s", got)
	}
}
