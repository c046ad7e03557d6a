package folder

import (
	"errors"
	"path/filepath"
	"testing"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/durable"
	"lifeboat/internal/storage/store/diskstore"
	"lifeboat/internal/storage/store/storetest"
)

func TestAnUnencryptedFolderWithNoIdentityRefusesAnotherSitesKit(t *testing.T) {
	dir, own := newSite(t)
	_, other := newSite(t)
	server := must(UnlockIdentity(dir, nil)).Server
	plain := must(diskstore.Open(filepath.Join(dir, storeDir), diskstore.Options{}))
	plain.Put("note", note)
	storetest.Must(t, roster.Load(plain, server.Site).Append(event.NewTerm(1, 0), server.Secret, roster.Change{Open: &roster.Opening{Cert: server.Cert}}))
	storetest.Must(t, errors.Join(plain.Close(), durable.Zero(filepath.Join(dir, identityFile))))

	if s, err := OpenServer(dir, other, diskstore.Options{}); err == nil {
		t.Fatalf("another site's kit was taken; closing gave %v", s.Close())
	}
	s := must(OpenServer(dir, own, diskstore.Options{}))
	defer s.Close()
	storetest.Want(t, s.Store, "note", note)
}
