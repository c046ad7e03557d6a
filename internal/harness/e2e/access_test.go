package e2e

import (
	"os"
	"strings"
	"testing"
)

func TestCommandsThatShowOrBringInRecordsAreLogged(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	site.enrol(first, "a", "b", "c")
	list := site.path("patients.csv")
	check(t, os.WriteFile(list, []byte("wristband,name,ward\nP-2,Omar,A\n"), 0o600))
	run(t, "import", "--data", first.dir, list)
	for _, command := range []string{"report", "missing", "review list", "token --name lab", "token --name lab", "token --revoke lab"} {
		run(t, append(strings.Fields(command), "--data", first.dir)...)
	}
	first.awaitAccesses(nil, "acted the import of a list", "read_list report", "read_list missing", "read_list for-review")
	if log := run(t, "access", "--data", first.dir); strings.Count(log, "revocation") != 1 {
		t.Errorf("after one revocation, the log is:\n%s", log)
	}
}
