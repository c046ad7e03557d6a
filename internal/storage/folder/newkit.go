package folder

import (
	"cmp"
	"crypto/rand"
	"os"
	"path/filepath"

	"lifeboat/internal/model/unlock"
	"lifeboat/internal/storage/durable"
	"lifeboat/internal/storage/kit"
)

// takeUpKit makes the folder a server's of a later kit, with a new signing key and the same records. The one step that
// counts is the replacement of the identity, so a power cut leaves a server of one kit or of the other. The records are
// encrypted again afterwards, in the background.
func (s *Server) takeUpKit(k *kit.Kit) error {
	if err := s.checkRecords(k); err != nil {
		return err
	}
	id, err := k.NewIdentity(rand.Reader)
	if err != nil {
		return err
	}
	for _, step := range s.takingUp(id) {
		if err := step(); err != nil {
			return err
		}
	}
	return s.identify(k)
}

// takingUp is the steps of takeUpKit.
func (s *Server) takingUp(id *kit.Identity) []func() error {
	path := filepath.Join(s.Dir, identityFile)
	save := id.Save
	if lock, barred := s.LockAndBarred(); lock != unlock.Open {
		save = id.LockForEveryKit(barred...).Save // no phone has the new kit's secret yet
	}
	return []func() error{
		func() error { return removeCaches(s.Dir) },
		func() error { return cmp.Or(save(path), durable.HandOver(path)) },
	}
}

// removeCaches deletes the files that are under the old key, and that can be made again from the store.
func removeCaches(dir string) error {
	return cmp.Or(os.RemoveAll(filepath.Join(dir, fileCacheDir)), os.RemoveAll(filepath.Join(dir, summariesDir)), durable.SyncDir(dir))
}
