package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/store/diskstore"
)

// setAside marks the writes in a stopped phone's outbox as a server's refusal does. No input can cause one.
func setAside(t *testing.T, dir string) {
	t.Helper()
	st, err := folder.OpenPhone(dir, diskstore.Options{})
	check(t, err)
	for key := range st.List() {
		var write struct {
			_            struct{} `cbor:",toarray"`
			Event        []byte
			At           event.Spans
			Form, Reason string
		}
		if strings.HasPrefix(key, "o") && pack.Load(st, key, &write) == nil {
			write.Reason = "it is a test"
			st.Put(key, pack.Record(write))
		}
	}
	check(t, st.Sync())
	check(t, st.Close())
}

func TestAPhoneWithARefusedWriteRetiresOnceThatIsDismissed(t *testing.T) {
	t.Parallel()
	site, server := newSite(t)
	amal := site.enrol(server, "amal", "bea", "chen", "dara")[0]
	server.stop()
	write("local", 1, amal)
	id := amal.told("local")[1].ID
	amal.stop()
	setAside(t, site.path("amal"))
	server = site.serve(filepath.Base(server.dir), server.address())

	amal = site.runPhone("amal")
	amal.awaitLog(id)
	amal.awaitLog("msg=connected")
	amal.stop()
	refused(t, "not the id of a refused write", "phone", "run", "--data", site.path("amal"), "--dismiss", id+"0")

	amal = site.runPhone("amal", "--dismiss", id)
	amal.awaitLog("msg=connected")
	run(t, "retire", "--data", server.dir, "amal")
	amal.awaitLog("has erased itself")
}
