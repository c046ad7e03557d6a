package e2e

import (
	"os"
	"regexp"
	"strings"
	"testing"
	"time"
)

func (s *site) save(name, text string) string {
	check(s.t, os.WriteFile(s.path(name), []byte(text), 0o600))
	return s.path(name)
}

func prints(t *testing.T, want string, args ...string) {
	t.Helper()
	if out := run(t, args...); !strings.Contains(out, want) {
		t.Errorf("%v printed\n%s\nwithout %q", args, out, want)
	}
}

func TestAListOfPatientsIsWrittenOnceEvenAcrossARebuild(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen")
	phones[0].input(`{"type":"patient","key":"P-3","kind":"register","body":{"name":"Ana Ruiz"}}`)
	awaitAll("safe", phones[0])
	const text = "\ufeffEast tent\r\nWristband;Name;Allergies;Triage\r\n007;Zoé Park;latex;Red\r\nP-2;Li Wei;;\r\np3;ANA RUIZ;none;\r\n"
	list := site.save("list.csv", text)

	prints(t, "Would import: 2. Here already: 1.", "import", "--data", first.dir, "--dry-run", list)
	first.await("whole", 1)
	prints(t, "Imported: 2.", "import", "--data", first.dir, list)
	prints(t, "Imported: 0. Here already: 3.", "import", "--data", first.dir, list)
	first.await("whole", 4)

	first.destroy()
	second := site.blank("second", first.address())
	prints(t, "Imported: 0. Here already: 3.", "import", "--data", second.dir, list)
	second.await("whole", 4)

	// A row that adds to a chart is never passed over in silence, and stops no other.
	later := site.save("later.csv", strings.Replace(text, "Li Wei;", "Li Wei;sulfa", 1)+"P-4;Omar Said;;\r\n")
	if _, said, err := try("import", "--data", second.dir, later); err == nil || !strings.Contains(said, "line 4") || !strings.Contains(said, "sulfa") {
		t.Errorf("the import ended in %v, and said %q", err, said)
	}
	second.await("whole", 5)
	prints(t, "\n'007,,Zoé Park,,,,,,latex,,red,", "export", "--data", second.dir, "--format", "patients")
}

func TestTheDailyReportHasTheSitesDayAndItemsAndItsStanding(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	site.enrol(first, "amal", "bea", "chen")
	refused(t, "not a time zone", "setting", "zone", "--data", first.dir, "Pacific//Auckland")
	run(t, "setting", "zone", "--data", first.dir, "Pacific/Auckland")
	run(t, "setting", "report-items", "--data", first.dir, site.save("items.txt", "Seen:\r\nC | Arrivals | arrival\r\n"))
	day := time.Now().AddDate(0, 0, -3).Format(time.DateOnly)
	run(t, "import", "--data", first.dir, site.save("list.csv", "ID,Age,Sex,Arrived\nP-1,70,f,"+day+" 00:30\nP-2,,m,"+day+"\nP-3,2,m,\n"))

	report := []string{"report", "--data", first.dir, "--day", day}
	prints(t, day+",Pacific/Auckland,Seen,C,Arrivals,0,0,0,0,1,1,2,whole as of", append(report, "--format", "csv")...)
	prints(t, "No age that can be read:\n  00:00  \"P-2\"", report...)
	refused(t, "is not a day", "report", "--data", first.dir, "--day", "1/3/2027")
	first.stop()
	report = append(report, "--kit", site.kit)
	refused(t, "--partial", report...)
	prints(t, "rebuilding; phones not heard: 3; counts may be too low", append(report, "--partial")...)
}

func TestAListsOwnWordsAreConfirmedAndItsDatesFollowTheZone(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	site.enrol(first, "amal", "bea", "chen")
	day := time.Now().AddDate(0, 0, -3).Format(time.DateOnly)
	list := site.save("list.csv", "ID,Age,Sex,Came,Pregnant,Status\nP-1,25,f,"+day+",Yes,Admitted; DOA 03/01\n")
	bringIn := []string{"import", "--data", first.dir, list, "--answer", "column-4=arrived"}

	_, said, err := try(bringIn...)
	asked := regexp.MustCompile(`--answer (\S+)=CHOICE, with one of: in-care, left`).FindStringSubmatch(said)
	if err == nil || asked == nil {
		t.Fatalf("the import ended in %v, and said %q", err, said)
	}
	prints(t, "Imported: 1.", append(bringIn, "--answer", asked[1]+"=in-care")...)

	for _, zone := range []string{"America/Lima", "Pacific/Auckland"} {
		run(t, "setting", "zone", "--data", first.dir, zone)
		prints(t, "3,Pregnant,0,0,0,1,0,0,1,", "report", "--data", first.dir, "--day", day, "--format", "csv")
		prints(t, "Imported: 0. Here already: 1.", append(bringIn, "--answer", asked[1]+"=in-care")...)
	}
}
