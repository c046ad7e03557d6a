package e2e

import (
	"os"
	"path/filepath"
	"testing"
)

// zeroFirstBlock damages a store where its roster begins, while its owner runs.
func zeroFirstBlock(t *testing.T, dirPattern string) {
	t.Helper()
	segments, err := filepath.Glob(filepath.Join(dirPattern, "*.v1"))
	check(t, err)
	file, err := os.OpenFile(segments[0], os.O_WRONLY, 0)
	check(t, err)
	info, err := file.Stat()
	check(t, err)
	_, err = file.Write(make([]byte, min(4096, info.Size())))
	check(t, err)
	check(t, file.Close())
	eventually(t, "the damaged file has been replaced", func() bool {
		_, err := os.Stat(segments[0])
		return err != nil
	})
}

func TestAStickWhoseFirstBlockIsDamagedIsMendedAndAloneRebuildsAServer(t *testing.T) {
	t.Parallel()
	site, first, phones := newSiteWithStick(t)
	before := first.export()
	zeroFirstBlock(t, site.path("stick/lifeboat-copy-*"))
	first.awaitStickAsOfNow()
	first.destroy()
	for _, p := range phones {
		p.kill()
	}
	replacement := site.blank("replacement", first.address(), "--copy", site.path("stick"))
	eventually(t, "the replacement has every event", func() bool { return run(t, "export", "--data", replacement.dir, "--partial") == before })
}

func TestAServerOrMirrorWhoseFirstBlockIsDamagedMendsItsDisk(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	write("safe", 5, site.enrol(first, "amal", "bea", "chen")...)
	mirror := site.blank("mirror", anyPort, "--mirror", "--peer", first.url)
	before := first.export()
	for _, s := range []*server{mirror, first} {
		diskHasAll := func() bool { // it reads a copy of the folder, as after a power cut
			image := t.TempDir()
			identity, err := os.ReadFile(filepath.Join(s.dir, "identity"))
			check(t, err)
			check(t, os.WriteFile(filepath.Join(image, "identity"), identity, 0o600))
			if os.CopyFS(filepath.Join(image, "store"), os.DirFS(filepath.Join(s.dir, "store"))) != nil {
				return false // a file was being compacted
			}
			got, _, _ := try("export", "--data", image, "--kit", site.kit, "--partial")
			_, _, err = try("verify", "--data", image, "--kit", site.kit)
			return got == before && err == nil
		}
		eventually(t, "the disk has everything", diskHasAll)
		zeroFirstBlock(t, filepath.Join(s.dir, "store"))
		eventually(t, "the disk has everything again", diskHasAll)
	}
}
