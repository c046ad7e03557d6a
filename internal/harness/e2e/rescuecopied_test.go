package e2e

import (
	"os"
	"strings"
	"testing"
)

func TestARescueGetsWhatHoldersCarryOrItsNewSiteSaysThatItLacksThat(t *testing.T) {
	t.Parallel()
	old, first := newSite(t)
	carers := old.enrol(first, "nurse", "bea")
	holders := old.enrolAs(first, "holder", "driver", "cook")
	nurse := carers[0]
	write("safe", 1, carers[1])
	first.awaitHubs(2)
	rescue := func(phones ...string) (stdout, stderr string) {
		args := []string{"phone", "export", "--partial"}
		for _, name := range phones {
			args = append(args, old.path(name))
		}
		stdout, stderr, _ = try(args...)
		return stdout, stderr
	}
	eventually(t, "a carer has the stamped write", func() bool {
		_, stderr := rescue("bea")
		return strings.Contains(stderr, "1 events, of which 0")
	})
	carers[1].stop()
	first.destroy()
	nurse.writeSecret()
	eventually(t, "the write is copied", func() bool { return nurse.told("copied")[1].ID != "" })
	old.destroyPhone(nurse)
	for _, holder := range holders {
		eventually(t, "the holder has locked its copy, and two phones do not open it", func() bool {
			_, stderr := rescue("bea", holder.name)
			return strings.Contains(stderr, "locked")
		})
		holder.stop()
	}

	site, fresh := newSite(t)
	site.enrol(fresh, "x", "y", "z")
	for events, phones := range [][]string{{"bea", "driver"}, {"bea", "driver", "cook"}} {
		file, _ := rescue(phones...)
		check(t, os.WriteFile(site.path("rescue"), []byte(file), 0o600))
		run(t, "import", "--data", fresh.dir, site.path("rescue"))
		if except := fresh.statusField("except").Array(); (len(except) == 0) != (len(phones) == 3) {
			t.Errorf("after a rescue from %d phones, the exceptions are %q", len(phones), except)
		}
		fresh.await("whole", events+1)
	}
}
