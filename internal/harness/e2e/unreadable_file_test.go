package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// spoilLastFile has every read of a store's newest file fail, until mend is called.
func spoilLastFile(t *testing.T, dir string) (mend func()) {
	paths, err := filepath.Glob(filepath.Join(dir, "*.v1"))
	check(t, err)
	last := paths[len(paths)-1]
	check(t, errors.Join(os.Rename(last, last+".away"), os.Mkdir(last, 0o700)))
	return func() { check(t, errors.Join(os.Remove(last), os.Rename(last+".away", last))) }
}

func TestAServerStartsThoughAFileGivesReadErrors(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen")
	write("safe", 5, phones...)
	first.stop()
	mend := spoilLastFile(t, filepath.Join(first.dir, "store"))
	first = site.serve("first", first.address())
	write("safe", 1, phones...)
	first.await("whole", 18)
	first.stop()
	mend()
	first = site.serve("first", first.address())
	first.await("whole", 18)
	hasEachOnce(t, first.export(), phones...)
}

func TestAPhoneStartsThoughAFileGivesReadErrorsAndLosesNoWriteInIt(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	amal := site.enrol(first, "amal", "bea", "chen")[0]
	amal.stop()
	first.stop()
	amal = site.runPhone("amal", "--budget", "640kB") // whose files take 10 kB, so that this write has one of its own
	amal.input(`{"type":"patient","key":"P-1","kind":"note","body":{"text":"` + strings.Repeat("hidden ", 3000) + `"}}`)
	awaitAll("local", amal)
	amal.kill()
	mend := spoilLastFile(t, site.path("amal/phone"))

	amal = site.runPhone("amal")
	first = site.serve("first", first.address())
	write("safe", 1, amal)
	if said := run(t, "status", "--data", first.dir); !strings.Contains(said, "amal cannot read") {
		t.Errorf("the status is %s", said)
	}
	first.stop()
	write("local", 1, amal)
	amal.stop()
	mend()
	site.runPhone("amal")
	site.serve("first", first.address()).await("whole", 3)
}

func TestAFormInAFileThatGivesReadErrorsIsNotRecordedAgain(t *testing.T) {
	t.Parallel()
	const dose = `{"type":"patient","key":"P-1","kind":"drug_dose","body":{"drug":"morphine"},"form":"%s"}`
	site, server := newSite(t)
	site.enrol(server, "amal", "bea", "chen")[0].stop()
	amal := site.runPhone("amal", "--budget", "640kB")
	amal.input(`{"type":"patient","key":"P-1","kind":"note","body":{"text":"` + strings.Repeat("a file of its own ", 1000) + `"}}`)
	awaitAll("safe", amal)
	amal.input(fmt.Sprintf(dose, "first"))
	awaitAll("safe", amal)
	amal.kill()
	mend := spoilLastFile(t, site.path("amal/phone"))

	amal = site.runPhone("amal")
	amal.input(fmt.Sprintf(dose, "first"))
	awaitAll("safe", amal) // as the first write, which the count at the end shows
	amal.stop()
	amal = site.runPhone("amal")
	amal.input(fmt.Sprintf(dose, "second"))
	awaitAll("safe", amal)
	amal.stop()
	mend()
	site.runPhone("amal")
	server.await("whole", 3)
}
