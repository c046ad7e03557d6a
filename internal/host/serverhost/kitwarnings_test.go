package serverhost

import (
	"crypto/rand"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/server/reading/report"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
)

func TestWarningsAboutTheKitNameNoPhone(t *testing.T) {
	dir := t.TempDir()
	k := must(kit.New("Ridge", nil, time.Now(), rand.Reader))
	if err := folder.Init(dir, k); err != nil {
		t.Fatal(err)
	}
	var cfg Config
	h := &Host{folder: must(folder.OpenServer(dir, k, cfg.Disk, checkKitByRoster))}
	defer h.folder.Close()
	names := []string{"Amina Yusuf"}
	got := strings.Join(h.kitWarnings(&report.KitStatus{InForce: true, Lagging: names, Leaked: names}), "\n")
	if strings.Contains(got, "Amina") || !strings.Contains(got, "heard of: 1.") {
		t.Errorf("the warnings are %q", got)
	}
}
