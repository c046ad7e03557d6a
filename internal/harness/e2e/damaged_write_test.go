package e2e

import (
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
	for range 4 { // the first is pushed out of memory
		amal.input(fmt.Sprintf(`{"type":"patient","key":"P-1","kind":"note","body":{"text":%q}}`, strings.Repeat("x", 1<<20)))
	}
	awaitAll("local", amal)
	spoiled := false
	eachFile(t, site.path("amal"), func(path string, data []byte) {
		if !spoiled && len(data) > 1<<20 {
			data[1<<19] ^= 1
			check(t, os.WriteFile(path, data, 0o600))
			spoiled = true
		}
	})
	site.serve("first", first.address())
	eventually(t, "the last is stamped", func() bool { return amal.told("stamped")[4].ID != "" })
	if told := amal.told("damaged"); len(told) != 1 || told[1].Reason == "" {
		t.Errorf("the damaged lines are %+v", told)
	}
}
