package control

import (
	"crypto/rand"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store/diskstore"
)

func TestAServerWhoseDiskIsFullExportsWhatItHasStored(t *testing.T) {
	dir := t.TempDir()
	k, err := kit.New("Ridge", nil, time.Now(), rand.Reader)
	check(t, err)
	blank, err := folder.OpenServer(dir, k, diskstore.Options{})
	check(t, err)
	check(t, blank.Close())
	stopped, err := serverhost.ReadStopped(dir, nil, nil)
	check(t, err)
	defer stopped.Close()
	export := func(backend Backend) error {
		request := httptest.NewRequest(http.MethodPost, "/export", strings.NewReader(`{"Format":"jsonl","Partial":true}`))
		_, _, err := handlers{dir: dir, backend: backend}.prepareExport(request)
		return err
	}
	check(t, export(stopped))
	err = export(fullDisk{stopped})
	if !errors.Is(err, serverhost.ErrDiskFull) {
		check(t, err)
	}
	knownbug.Expect(t, "S62", err == nil, "%v", err)
}
