package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func (s *site) saveExport(from *server) string {
	file := s.path("records.jsonl")
	check(s.t, os.WriteFile(file, []byte(from.export()), 0o600))
	return file
}

func triage(category string) string {
	return fmt.Sprintf(`{"type":"patient","key":"P-1","kind":"triage","body":{"category":%q}}`, category)
}

func TestAServersExportCarriesWhatEachAuthorHadSeen(t *testing.T) {
	t.Parallel()
	old, lost := newSite(t)
	phones := old.enrol(lost, "amal", "bea", "chen")
	lost.stop()
	phones[0].input(triage("red"))
	phones[1].input(triage("green"))
	awaitAll("local", phones...)
	lost = old.serve("first", lost.address())
	awaitAll("safe", phones...)
	lost.await("whole", 2)

	site, first := newSite(t)
	site.enrol(first, "eli", "fay", "gus")
	run(t, "import", "--data", first.dir, old.saveExport(lost))
	type line struct {
		Stamped int64
		Seen    *struct{ All [][2]string }
	}
	before := decodeLines[line](t, lost.export())
	for i, l := range decodeLines[line](t, first.export()) {
		if l.Seen == nil || len(l.Seen.All) > 0 || l.Stamped != before[i].Stamped {
			t.Errorf("neither author had seen the other's triage, and the new site has\n%s", first.export())
		}
	}
}

func TestImportRefusesAnotherSitesWristbands(t *testing.T) {
	t.Parallel()
	other, theirs := newSite(t)
	write("safe", 2, other.enrol(theirs, "amal", "bea", "chen")...)
	file := other.saveExport(theirs)

	site, ours := newSite(t)
	write("safe", 3, site.enrol(ours, "eli", "fay", "gus")...)
	refused(t, `"P-0", "P-1".`, "import", "--data", ours.dir, file)
	ours.await("whole", 9)
	run(t, "import", "--data", ours.dir, "--same-patients", file)
	ours.await("whole", 15)
}

func TestImportTakesMoreFromTheSiteThatThisOneWasMovedFrom(t *testing.T) {
	t.Parallel()
	old, lost := newSite(t)
	oldPhones := old.enrol(lost, "amal", "bea", "chen")
	write("safe", 1, oldPhones...)
	site, first := newSite(t)
	phones := site.enrol(first, "eli", "fay", "gus")
	run(t, "import", "--data", first.dir, old.saveExport(lost))

	write("safe", 2, phones...)    // P-1 is new here,
	write("safe", 2, oldPhones...) // and in what turns up later
	if out := run(t, "import", "--data", first.dir, old.saveExport(lost)); !strings.Contains(out, "All 9 events") {
		t.Errorf("import said %q", out)
	}
}
