package e2e

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"
)

func TestTheWriterIsToldOfALineThatTheDiskHasDamaged(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	amal := site.enrol(first, "amal")[0]
	first.stop()
	amal.input(allergyTo("penicillin"))
	for range 3 { // these push it out of memory
		amal.input(fmt.Sprintf(`{"type":"patient","key":"P-1","kind":"note","body":{"text":%q}}`, strings.Repeat("x", 1<<20)))
	}
	awaitAll("local", amal)
	eachFile(t, site.path("amal"), func(path string, data []byte) {
		if bytes.Contains(data, []byte("penicillin")) {
			check(t, os.WriteFile(path, bytes.ReplaceAll(data, []byte("penicillin"), []byte("pen1cillin")), 0o600))
		}
	})
	site.serve("first", first.address())
	eventually(t, "the others are stamped", func() bool { return len(amal.told("stamped")) == 3 })
	if told := amal.told("damaged"); len(told) != 1 || told[1].Reason == "" {
		t.Errorf("the damaged lines are %+v", told)
	}
}
