package folder

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"lifeboat/internal/model/unlock"
	"lifeboat/internal/storage/durable"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/cryptstore"
	"lifeboat/internal/storage/store/diskstore"
	"lifeboat/internal/storage/store/storetest"
)

var note = []byte("a note that no thief may read. ")

// filesWith lists the files under dir that have some bytes in them.
func filesWith(dir string, secret []byte) (names []string) {
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		if data, _ := os.ReadFile(path); bytes.Contains(data, secret) {
			names = append(names, path)
		}
		return nil
	})
	return names
}

func serverWithNote(t *testing.T) (*Server, *kit.Kit) {
	dir, k := newSite(t)
	s := must(OpenServer(dir, nil, diskstore.Options{}))
	s.Store.Put("note", note)
	return s, k
}

func TestWithdrawingTheKeySurvivesAPowerCutAtEveryStep(t *testing.T) {
	for steps := range 5 {
		s, k := serverWithNote(t)
		id := s.Identity
		storetest.Must(t, id.Save(filepath.Join(s.Dir, identityFile+"123"))) // as a crash may leave
		for _, step := range s.withdrawal(s.Identity.Lock())[:steps] {
			storetest.Must(t, step())
		}
		storetest.Must(t, s.Close())

		s = must(OpenServer(s.Dir, nil, diskstore.Options{}))
		if s.KeyOnDisk() {
			storetest.Must(t, s.SetLock(unlock.OwnKit))
		} else {
			if err := s.Unlock(unlock.Key{1}); !errors.Is(err, kit.ErrWrongKey) {
				t.Errorf("a wrong key gave %v", err)
			}
			storetest.Must(t, s.Unlock(must(KeyFromKit(k)(s.Public.Server))))
		}
		storetest.Want(t, s.Store, "note", note)
		if !reflect.DeepEqual(s.Identity, id) {
			t.Errorf("after %d steps, the identity has changed", steps)
		}
		storetest.Must(t, s.Close())
		for _, secret := range [][]byte{note, id.CopyKey[:], id.Server.Secret[:32]} {
			if found := filesWith(s.Dir, secret); found != nil {
				t.Errorf("after %d steps, %v has a secret", steps, found)
			}
		}
	}
}

func TestOnlyItsOwnKitOpensAFolderWhoseIdentityIsDamaged(t *testing.T) {
	s, k := serverWithNote(t)
	storetest.Must(t, errors.Join(s.SetLock(unlock.OwnKit), s.Close(), durable.Zero(filepath.Join(s.Dir, identityFile))))
	_, other := newSite(t)
	if _, err := OpenServer(s.Dir, other, diskstore.Options{}); !errors.Is(err, cryptstore.ErrWrongKey) {
		t.Errorf("another site's kit gave %v", err)
	}
	s = must(OpenServer(s.Dir, k, diskstore.Options{}))
	defer s.Close()
	storetest.Want(t, s.Store, "note", note)
}

func phoneWith(t *testing.T, options diskstore.Options, value []byte) (dir string) {
	dir = t.TempDir()
	st := must(OpenPhone(dir, options))
	st.Put("note", value)
	storetest.Must(t, st.Close())
	return dir
}

func segmentOf(dir string) string {
	return must(filepath.Glob(filepath.Join(dir, phoneDir, "*.v1")))[0]
}

func TestEitherKeyFileMendsTheOtherAndWithNeitherNothingIsDeleted(t *testing.T) {
	dir := phoneWith(t, diskstore.Options{}, note)
	keys := KeyFilesOf(dir)
	reopen := func() {
		st := must(OpenPhone(dir, diskstore.Options{}))
		storetest.Want(t, st, "note", note)
		storetest.Must(t, st.Close())
	}
	for _, name := range keyFileNames {
		storetest.Must(t, durable.Zero(filepath.Join(dir, phoneDir, name)))
		if len(keys.Damage()) != 1 {
			t.Errorf("damage to %s is reported as %q", name, keys.Damage())
		}
		reopen()
	}
	key := must(keys.Load())
	storetest.Must(t, keys.Destroy())
	if _, err := OpenPhone(dir, diskstore.Options{}); !errors.Is(err, ErrNoKey) || filesWith(dir, key[:]) != nil {
		t.Errorf("with the key destroyed, opening gave %v", err)
	}
	storetest.Must(t, keys.Save(key))
	reopen()
}

func TestErasingOverwritesTheKey(t *testing.T) {
	dir := phoneWith(t, diskstore.Options{}, note)
	key := must(KeyFilesOf(dir).Load())
	freeSpace := t.TempDir() // a second name for each file keeps its sectors in sight once it is removed
	for _, file := range must(os.ReadDir(filepath.Join(dir, phoneDir))) {
		storetest.Must(t, os.Link(filepath.Join(dir, phoneDir, file.Name()), filepath.Join(freeSpace, file.Name())))
	}
	storetest.Must(t, ErasePhone(dir))
	if left := append(filesWith(freeSpace, key[:]), filesWith(freeSpace, note)...); left != nil || IsPhone(dir) {
		t.Errorf("erasing left %v", left)
	}
}

func TestDamageCostsAnEncryptedRecordOnlyTheBytesThatItTouches(t *testing.T) {
	value := bytes.Repeat(note, 200)
	dir := phoneWith(t, diskstore.Options{}, value)
	data := must(os.ReadFile(segmentOf(dir)))
	data[len(data)-17] ^= 1 // the last byte before the tag
	storetest.Must(t, os.WriteFile(segmentOf(dir), data, 0o600))
	st := must(OpenPhone(dir, diskstore.Options{}))
	defer st.Close()
	value[len(value)-1] ^= 1
	storetest.Want(t, st, store.RemainsKey("note"), value)
	if st.Delete(store.RemainsKey("note")); len(st.List()) > 0 {
		t.Errorf("the store still lists %v", st.List())
	}
}

func TestTheLongestVitalValueOutlivesItsRecordOnceEncrypted(t *testing.T) {
	options := diskstore.Options{Vital: func(key string) bool { return key == "note" }}
	dir := phoneWith(t, options, make([]byte, 255))
	storetest.Must(t, durable.Zero(segmentOf(dir)))
	st := must(OpenPhone(dir, options))
	defer st.Close()
	storetest.Want(t, st, "note", make([]byte, 255))
}

// unencryptedReleases matches the kept folders of each release before 0.7.0.
const unencryptedReleases = "../../harness/e2e/testdata/0.[1-6].0/"

// The upgrade runs in the background, so each life is cut at another point of it, which the test does not choose.
// upgrade_steps_test.go cuts once, at every step.
func TestEveryReleasesStoresAreEncryptedInPlaceThroughPowerCuts(t *testing.T) {
	releases := must(filepath.Glob(unencryptedReleases + "kit"))
	if len(releases) < 4 {
		t.Fatalf("the releases' folders are missing: %v", releases)
	}
	for _, release := range releases {
		for _, owner := range []string{"server", "phone"} {
			t.Run(filepath.Base(filepath.Dir(release))+"/"+owner, func(t *testing.T) {
				t.Parallel()
				dir := t.TempDir()
				storetest.Must(t, os.CopyFS(dir, os.DirFS(filepath.Join(filepath.Dir(release), owner))))
				upgradeThroughPowerCuts(t, dir, must(kit.Load(release)))
			})
		}
	}
}

func upgradeThroughPowerCuts(t *testing.T, dir string, k *kit.Kit) {
	before := must(ReadStore(dir, KeyFromKit(k)))
	records := map[string][]byte{}
	for key := range before.List() {
		records[key] = must(before.Get(key))
	}
	storetest.Must(t, before.Close())
	random := rand.New(rand.NewPCG(1, 2))
	for life := 1; readableIn(dir, records) != nil; life++ {
		if life > 300 {
			t.Fatalf("%v still has readable records", readableIn(dir, records))
		}
		options := diskstore.Options{SyncDelay: time.Millisecond, Budget: 1 << 20}
		var st *Store
		if IsPhone(dir) {
			st = must(OpenPhone(dir, options))
		} else {
			st = must(OpenServer(dir, k, options)).Store
		}
		for key, value := range records {
			storetest.Want(t, st, key, value)
		}
		if len(st.List()) != len(records) || len(st.Damage()) > 0 {
			t.Fatalf("life %d has %d records of %d, and the damage %q", life, len(st.List()), len(records), st.Damage())
		}
		time.Sleep(time.Duration(random.IntN(life)) * time.Millisecond)
		_ = st.CutPower() // it reports what it had to abandon
	}
}
