package folder

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"testing"
	"testing/fstest"
	"time"

	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store/cryptstore"
	"lifeboat/internal/storage/store/diskstore"
	"lifeboat/internal/storage/store/storetest"
)

// A watchedDisk takes an image of its folder after every change that an upgrade makes, and before every write to a file.
// Each image is what a power cut at that step would leave, since the log keeps changes in order.
type watchedDisk struct {
	*diskstore.Store
	t      *testing.T
	dir    string
	mu     sync.Mutex
	images []fstest.MapFS
}

func (d *watchedDisk) takeImage() {
	image := fstest.MapFS{}
	err := fs.WalkDir(os.DirFS(d.dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			image[name] = &fstest.MapFile{}
			image[name].Data, err = os.ReadFile(filepath.Join(d.dir, name))
		}
		return err
	})
	d.mu.Lock()
	defer d.mu.Unlock()
	// A file that went while it was being read means that this was no one moment.
	if err == nil && (len(d.images) == 0 || !reflect.DeepEqual(image, d.images[len(d.images)-1])) {
		d.images = append(d.images, image)
	}
}

func (d *watchedDisk) afterChange() {
	storetest.Must(d.t, d.Sync())
	d.takeImage()
}

func (d *watchedDisk) Put(key string, value []byte) {
	d.Store.Put(key, value)
	d.afterChange()
}

func (d *watchedDisk) Delete(key string) {
	d.Store.Delete(key)
	d.afterChange()
}

// stepsOfUpgrade encrypts a folder, and gives its records and an image of each step.
func stepsOfUpgrade(t *testing.T, dir string, k *kit.Kit) (records map[string][]byte, images []fstest.MapFS) {
	disk := &watchedDisk{t: t, dir: dir}
	key, path := k.Keys().DiskKey(), filepath.Join(dir, storeDir)
	if IsPhone(dir) {
		path = filepath.Join(dir, phoneDir)
		storetest.Must(t, errors.Join(KeyFilesOf(dir).Save(key), os.Remove(filepath.Join(path, keyFileNames[1]))))
		disk.takeImage() // between the writing of its two key files
		storetest.Must(t, KeyFilesOf(dir).Save(key))
	}
	disk.Store = must(openFiles(path, diskstore.Options{Throttle: func(int) { disk.takeImage() }}))
	records = must(storetest.Contents(disk))
	storetest.Must(t, errors.Join(must(cryptstore.Open(disk, key)).Upgrade(t.Context(), disk.PurgeNow), disk.Close()))
	return records, disk.images
}

// readableIn lists the files that have one of some records in the clear.
func readableIn(dir string, records map[string][]byte) []string {
	for _, value := range records {
		if len(value) < 48 {
			continue // it may be there by chance
		}
		if found := filesWith(dir, value); found != nil {
			return found
		}
	}
	return nil
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func TestEveryReleasesFoldersAreEncryptedAfterAPowerCutAtAnyStep(t *testing.T) {
	folders := slices.Concat(must(filepath.Glob(unencryptedReleases+"server")), must(filepath.Glob(unencryptedReleases+"phone")))
	if len(folders) < 8 {
		t.Fatalf("the releases' folders are missing: %v", folders)
	}
	for _, original := range folders {
		release := filepath.Dir(original)
		t.Run(filepath.Base(release)+"/"+filepath.Base(original), func(t *testing.T) {
			t.Parallel()
			k, dir := must(kit.Load(filepath.Join(release, "kit"))), t.TempDir()
			storetest.Must(t, os.CopyFS(dir, os.DirFS(original)))
			records, images := stepsOfUpgrade(t, dir, k)
			if len(images) < 2*len(records) {
				t.Fatalf("%d records took only %d steps", len(records), len(images))
			}
			for step, image := range images {
				storetest.Must(t, errors.Join(os.RemoveAll(dir), os.CopyFS(dir, image)))
				var st *Store
				if IsPhone(dir) {
					st = must(OpenPhone(dir, diskstore.Options{}))
				} else {
					st = must(OpenServer(dir, nil, diskstore.Options{})).Store
				}
				eventually(t, fmt.Sprint("nothing is readable, after a cut at step ", step), func() bool { return readableIn(dir, records) == nil })
				if !maps.EqualFunc(must(storetest.Contents(st)), records, bytes.Equal) || len(st.Damage()) > 0 {
					t.Fatalf("a cut at step %d changed the records, or left the damage %q", step, st.Damage())
				}
				storetest.Must(t, st.Close())
			}
		})
	}
}
