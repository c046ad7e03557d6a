package e2e

import (
	"fmt"
	"strings"
	"testing"
)

func TestStatusSaysHowManyPhonesARebuildNeedsAndAwaits(t *testing.T) {
	t.Parallel()
	const writes = 640
	names := []string{"amal", "bea", "chen", "dara", "eli", "fay", "safe"}
	site, first := newSite(t)
	first.stop()
	s := site.serve("first", first.address(), "--rig", `{"PageSize":64}`)
	var phones []*phone
	for i, p := range site.enrol(s, names...) {
		p.stop()
		keeps := []string{"--budget", "400kB"}
		if names[i] == "safe" {
			keeps = []string{"--keep-all"}
		}
		phones = append(phones, site.runPhone(names[i], append(keeps, "--sync", "1s")...))
	}
	for i := range writes {
		phones[i%len(phones)].input(fmt.Sprintf(`{"type":"patient","key":"P-%d","kind":"note","body":{"text":"%s"}}`, i%7, noise(12)))
	}
	awaitAll("safe", phones...)
	readable := func(name string) int {
		history, _, _ := try("phone", "export", "--partial", site.path(name))
		return strings.Count(history, "\n")
	}
	s.awaitAnyTwoOf(len(phones), "only the phone in the safe can read everything", func() bool {
		stated := strings.Contains(run(t, "status", "--data", s.dir), "Any 2 of these 7 phones can rebuild everything")
		return stated && readable("safe") == writes && readable("amal") < writes
	})

	refused(t, "from 1h to 720h", "setting", "absent-after", "--data", s.dir, "2 days")
	run(t, "setting", "absent-after", "--data", s.dir, "36h")
	if got := run(t, "setting", "absent-after", "--data", s.dir); got != "36h\n" {
		t.Errorf("the setting is %q", got)
	}

	s.destroy()
	for _, p := range phones[1:] {
		p.stop()
	}
	second := site.blank("second", first.address())
	eventually(t, "the replacement asks for one more phone", func() bool {
		return strings.Contains(run(t, "status", "--data", second.dir), "Open the app on 1 more phone.")
	})
	site.runPhone("bea", "--budget", "400kB")
	eventually(t, "two phones have returned everything", func() bool { return second.status().Events == writes })
}
