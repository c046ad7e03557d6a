package e2e

import (
	"strings"
	"testing"
)

func TestARestoredPhonesEarlierSelfIsAnException(t *testing.T) {
	t.Parallel()
	site, server := newSite(t)
	phones := site.enrol(server, "amal", "bea", "chen", "dara")
	write("safe", 1, phones[0])
	phones[0].stop()
	site.copyFolder("amal", "restored")
	amal := site.runPhone("amal")
	write("safe", 1, amal)
	amal.stop()

	write("safe", 1, site.runPhone("restored"))
	server.await("whole", 3)
	if except := server.statusField("except").Raw; !strings.Contains(except, "amal") {
		t.Errorf("the exceptions are %s", except)
	}
}
