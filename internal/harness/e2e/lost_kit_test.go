package e2e

import (
	"bytes"
	"os"
	"reflect"
	"strings"
	"testing"
)

// A carried event is what must survive the move to a new site.
type carried struct {
	ID, Type, Key, Kind string
	Time                int64
	Body                any
}

func TestALostKitsRecordsReachANewSite(t *testing.T) {
	t.Parallel()
	old, lost := newSite(t)
	phones := old.enrol(lost, "amal", "bea", "chen", "dara")
	write("safe", 200, phones...)
	before := decodeLines[carried](t, lost.export())
	lost.destroy()
	write("local", 3, phones...)

	records := run(t, "phone", "export", old.path("dara"), old.path("amal"), "--data", old.path("chen"), old.path("bea"), old.path("amal"))
	hasEachOnce(t, records, phones...)
	want := decodeLines[carried](t, records)
	if !reflect.DeepEqual(want[:len(before)], before) {
		t.Error("the phones' export does not start with the server's")
	}
	file := old.path("records.jsonl")
	check(t, os.WriteFile(file, []byte(records), 0o600))
	check(t, os.WriteFile(file+".cut", []byte(records[:len(records)-9]), 0o600))

	site, first := newSite(t)
	refused(t, "enrol more first", "import", "--data", first.dir, file)
	keepers := site.enrol(first, "eli", "fay", "gus")
	refused(t, "line 812", "import", "--data", first.dir, file+".cut")
	first.await("whole", 0)
	keepers[0].kill()
	refused(t, "812 of them are not safe", "import", "--data", first.dir, "--wait", "1s", file)
	site.runPhone("eli")
	if out := run(t, "import", "--data", first.dir, file); !strings.Contains(out, "All 812 events") {
		t.Errorf("import said %q", out)
	}

	first.destroy()
	keepers[1].kill()
	keepers[2].kill()
	replacement := site.blank("replacement", first.address())
	eventually(t, "one phone has brought back every event", func() bool { return replacement.status().Events == 812 })
	if got := decodeLines[carried](t, run(t, "export", "--data", replacement.dir, "--partial")); !reflect.DeepEqual(got, want) {
		t.Errorf("the new site has\n%v\nand not\n%v", got, want)
	}
	refused(t, "a phone of the site", "phone", "export", old.path("amal"), site.path("eli"))
	refused(t, "not a phone's folder", "phone", "export", replacement.dir)
}

func TestWritesAreRescuedFromAPhoneThatHasLostItsIdentity(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	write("safe", 5, site.enrol(first, "amal", "bea", "chen")...)
	run(t, "phone", "join", "--data", site.path("dara"), first.invite("dara"))
	first.stop()
	dara := site.runPhone("dara")
	write("local", 20, dara)
	dara.stop()
	eachFile(t, site.path("dara"), func(path string, data []byte) {
		check(t, os.WriteFile(path, bytes.ReplaceAll(data, []byte("\xffpi"), []byte("???")), 0o600)) // the keys of its two identity records
	})
	refused(t, "lost its identity", "phone", "run", "--data", site.path("dara"))

	file := site.path("records.jsonl")
	check(t, os.WriteFile(file, []byte(run(t, "phone", "export", site.path("dara"), site.path("amal"))), 0o600))
	again := site.serve("first", first.address())
	run(t, "import", "--data", again.dir, file)
	if got := decodeLines[exported](t, run(t, "export", "--data", again.dir, "--partial")); len(got) != 35 || got[34].Author != "dara" {
		t.Errorf("the site has %+v", got)
	}
}
