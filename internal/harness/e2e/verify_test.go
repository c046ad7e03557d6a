package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// flipBits flips one bit, two thirds of the way in, in each file whose path contains the text.
func flipBits(t *testing.T, dir, text string) {
	eachFile(t, dir, func(path string, data []byte) {
		if strings.Contains(strings.TrimPrefix(path, dir), text) && len(data) > 0 {
			data[len(data)*2/3] ^= 0x10
			check(t, os.WriteFile(path, data, 0o600))
		}
	})
}

func damaged(t *testing.T, dir, where string, flags ...string) {
	t.Helper()
	stdout, stderr, err := try(append([]string{"verify", "--data", dir}, flags...)...)
	if err == nil || !strings.Contains(stdout, where) || !strings.Contains(stderr, "damaged") {
		t.Errorf("verify should name %q in %s; got %v\n%s%s", where, dir, err, stdout, stderr)
	}
}

func awaitSound(t *testing.T, dir string) {
	t.Helper()
	eventually(t, dir+" is sound", func() bool {
		_, _, err := try("verify", "--data", dir)
		return err == nil
	})
}

func TestVerifyFailsOnACopyThatStoppedAtAnyFileOfTheStore(t *testing.T) {
	t.Parallel()
	releases, err := filepath.Glob(filepath.Join("testdata", "*", "server"))
	check(t, err)
	for _, server := range releases {
		dir := filepath.Join(t.TempDir(), "backup")
		check(t, os.CopyFS(dir, os.DirFS(server)))
		run(t, "verify", "--data", dir)
		files, err := filepath.Glob(filepath.Join(dir, "store", "*"))
		check(t, err)
		for _, file := range slices.Backward(files) {
			check(t, os.Remove(file))
			damaged(t, dir, "as in a copy that was stopped")
		}
	}
}

func TestVerifyNamesDamageAndARestartRepairsIt(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen", "dara")
	write("stamped", 20, phones...)
	for _, name := range []string{"first", "amal"} {
		run(t, "verify", "--data", site.path(name)) // beside their busy owners
	}
	awaitAll("safe", phones...)
	before := first.export()
	first.stop()
	phones[0].stop()

	for _, name := range []string{"first", "amal"} {
		flipBits(t, site.path(name), ".v1")
		damaged(t, site.path(name), ".v1")
	}
	again := site.serve("first", first.address())
	site.runPhone("amal")
	again.await("whole", 80)
	awaitSound(t, site.path("first"))
	awaitSound(t, site.path("amal"))
	startsWith(t, again.export(), before)

	eventually(t, "the server has filed a page", func() bool {
		sheets, _ := filepath.Glob(filepath.Join(again.dir, "shelf", "*.sheet*"))
		return len(sheets) > 0
	})
	again.stop() // or it may mend its cache before verify looks
	flipBits(t, again.dir, ".sheet")
	damaged(t, again.dir, "shelf/", "--kit", site.path("kit"))
	again = site.serve("first", first.address())
	awaitSound(t, again.dir)
	again.await("whole", 80)
	startsWith(t, again.export(), before)

	flipBits(t, again.dir, "identity")
	damaged(t, again.dir, "identity")
	refused(t, "neither a server's folder nor a phone's", "verify", "--data", site.path("nothing"))
}

func TestKitCheckNamesTheCause(t *testing.T) {
	t.Parallel()
	site := &site{t: t, root: t.TempDir()}
	for _, name := range []string{"ours", "theirs"} {
		run(t, "init", "--data", site.path(name), "--kit", site.path(name+".kit"), "--name", name)
	}
	run(t, "verify", "--data", site.path("ours"))
	run(t, "kit", "check", "--kit", site.path("ours.kit.print.txt"), "--data", site.path("ours"))
	noted := site.path("ours/kit-checked") // a folder in its place fails the write, as a read-only disk would
	check(t, errors.Join(os.Remove(noted), os.Mkdir(noted, 0o700)))
	run(t, "kit", "check", "--kit", site.path("ours.kit"), "--data", site.path("ours"))
	refused(t, "wrong kit", "kit", "check", "--kit", site.path("theirs.kit"), "--data", site.path("ours"))
	refused(t, "not a Lifeboat kit", "kit", "check", "--kit", site.path("ours/identity"))

	page := run(t, "kit", "print", "--kit", site.path("ours.kit"))
	check(t, os.WriteFile(site.path("typed"), []byte(strings.Replace(page, "\nGHC2", "\nGHC3", 1)), 0o600))
	refused(t, "row 1", "kit", "check", "--kit", site.path("typed"))
}
