package folder_test

import (
	"bytes"
	"crypto/rand"
	"path/filepath"
	"testing"
	"time"

	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store/diskstore"
)

func TestTheKitRenewsAnOldIntermediate(t *testing.T) {
	dir := t.TempDir()
	k, _ := kit.New("Ridge", nil, time.Now(), rand.Reader)
	if err := folder.Init(dir, k); err != nil {
		t.Fatal(err)
	}
	made, _ := folder.UnlockIdentity(dir, nil)
	old := *made
	old.Issuer = []byte("of an earlier release")
	if err := old.Save(filepath.Join(dir, "identity")); err != nil {
		t.Fatal(err)
	}
	opened, err := folder.OpenServer(dir, k, diskstore.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer opened.Close()
	renewed, _ := folder.UnlockIdentity(dir, nil)
	if !bytes.Equal(renewed.Issuer, made.Issuer) || renewed.Server.Cert != made.Server.Cert {
		t.Error("the server has its old intermediate, or is no longer the same server")
	}
}
