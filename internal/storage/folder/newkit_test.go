package folder

import (
	"crypto/rand"
	"errors"
	"testing"

	"lifeboat/internal/model/unlock"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store/diskstore"
	"lifeboat/internal/storage/store/storetest"
)

func TestTakingUpAKitSurvivesAPowerCutAtEveryStep(t *testing.T) {
	for steps := range 3 {
		s, old := serverWithNote(t)
		next := must(s.Identity.Successor(kit.NewDraft()))
		storetest.Must(t, errors.Join(s.SetLock(unlock.OwnKit), s.Store.Sync()))
		underOldKey := must(s.beneath.Get("\xffnote"))
		for _, step := range s.takingUp(must(next.NewIdentity(rand.Reader)))[:steps] {
			storetest.Must(t, step())
		}
		_ = s.Store.CutPower()

		// A phone that has heard nothing of the change unlocks it.
		s = must(OpenServer(s.Dir, nil, diskstore.Options{}))
		storetest.Must(t, s.Unlock(old.Dealer().Secret.KeyOf(s.Public.Server.Cert.Key)))
		storetest.Want(t, s.Store, "note", note)
		_ = s.Store.CutPower()

		s = must(OpenServer(s.Dir, next, diskstore.Options{}))
		eventually(t, "the records are encrypted again", func() bool { return !s.Store.Rekeying() })
		storetest.Want(t, s.Store, "note", note)
		storetest.Must(t, errors.Join(s.SetLock(unlock.OwnKit), s.Close()))
		if found := filesWith(s.Dir, underOldKey); found != nil {
			t.Errorf("after %d steps, %v still has the note under the old key", steps, found)
		}
		if _, err := OpenServer(s.Dir, old, diskstore.Options{}); !errors.Is(err, kit.ErrWrongSite) {
			t.Errorf("after %d steps, the old kit gave %v", steps, err)
		}
		s = must(OpenServer(s.Dir, nil, diskstore.Options{}))
		if err := s.Unlock(old.Dealer().Secret.KeyOf(s.Public.Server.Cert.Key)); !errors.Is(err, kit.ErrWrongKey) {
			t.Errorf("after %d steps, the old secret gave %v", steps, err)
		}
		storetest.Must(t, s.Close())
	}
}

func TestANewKitReadsABackupFromBeforeTheChange(t *testing.T) {
	s, _ := serverWithNote(t)
	second := must(s.Identity.Successor(kit.NewDraft()))
	third := must(must(second.NewIdentity(rand.Reader)).Successor(kit.NewDraft()))
	storetest.Must(t, errors.Join(s.SetLock(unlock.OwnKit), s.Close()))
	backup := must(ReadServer(s.Dir, KeyFromKit(third)))
	defer backup.Close()
	storetest.Want(t, backup.Store, "note", note)
}
