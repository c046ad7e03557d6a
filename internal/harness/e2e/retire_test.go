package e2e

import (
	"strings"
	"testing"

	"lifeboat/internal/storage/folder"
)

func TestARetiredPhoneDeletesItsFolder(t *testing.T) {
	t.Parallel()
	site, server := newSite(t)
	phones := site.enrol(server, "amal", "bea", "chen", "dara")
	phones[0].input(`{"type":"patient","key":"P-1","kind":"note","body":{"text":"leaving"}}`)
	awaitAll("safe", phones[0])
	if out := run(t, "retire", "--data", server.dir, "amal"); !strings.Contains(out, "It has erased itself") {
		t.Errorf("retire said %q", out)
	}
	eventually(t, "the phone's store is gone", func() bool { return !folder.IsPhone(site.path("amal")) })
	phones[0].awaitLog("has erased itself") // and not among its lines of JSON
	refused(t, "enrol another first", "retire", "--data", server.dir, "bea")
}
