package serverhost

import (
	"crypto/rand"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/durable"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store/diskstore"
)

func TestAnUnencryptedFolderWithNoIdentityRefusesAnotherSitesKit(t *testing.T) {
	dir := t.TempDir()
	own, other := must(kit.New("Test", nil, time.Now(), rand.Reader)), must(kit.New("Other", nil, time.Now(), rand.Reader))
	check(folder.Init(dir, own))
	first := must(folder.UnlockIdentity(dir, nil)).Server
	plain := must(diskstore.Open(filepath.Join(dir, "store"), diskstore.Options{}))
	check(roster.Load(plain, first.Site).Append(event.NewTerm(1, 0), first.Secret, roster.Change{Open: &roster.Opening{Cert: first.Cert}}))
	check(errors.Join(plain.Close(), durable.Zero(filepath.Join(dir, "identity"))))

	if _, err := Open(Config{Dir: dir, Kit: other, Listen: "127.0.0.1:0"}); err == nil {
		t.Fatal("another site's kit was taken")
	}
	run(t, Config{Dir: dir, Kit: own})
	if !must(ReadRoster(dir, nil)).KnowsServer(first.Cert.Key) {
		t.Error("the site's own kit does not give the folder's records")
	}
}
