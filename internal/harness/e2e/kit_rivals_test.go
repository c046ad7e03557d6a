package e2e

import (
	"net/http"
	"os"
	"strings"
	"testing"
)

// A rivalry is a site whose kit was changed twice, apart. The first change's server saved a note on three holders and on
// the stick, and died. The holders are still away.
type rivalry struct {
	*site
	chosen  *server
	holders []*phone
}

// writeOffAll ends the roll call, for which a change of kit waits.
func (s *server) writeOffAll(absent []*phone) {
	for _, p := range absent {
		run(s.t, "write-off", "phone", "--data", s.dir, p.name)
	}
}

func newRivalry(t *testing.T) rivalry {
	site, first := newSite(t)
	first.stop()
	check(t, os.Mkdir(site.path("stick"), 0o700))
	first = site.serve("first", first.address(), "--copy", site.path("stick"))
	first.invite("unused") // so that all six are among the first phones, which may agree to a kit
	phones := site.enrol(first, "amal", "bea", "chen", "dara", "eli", "fay")
	carers, holders := phones[:3], phones[3:]
	for _, p := range holders {
		run(t, "role", "--data", first.dir, p.name, "holder")
	}
	lab := first.issue("lab")
	write("safe", 1, carers...)
	first.awaitNothingPending()
	stopAll(carers)
	first.writeOffAll(carers)
	firstKit := site.changeKit(first, holders...)
	first.awaitOldKitShutOut()
	eventually(t, "the note is saved", func() bool {
		status, _ := first.ask(lab, "writes", `{"type":"patient","key":"P-1","kind":"note","body":{"text":"`+secretNote+`"}}`)
		return status == http.StatusCreated
	})
	first.awaitStick("current", 4)
	stopAll(holders)
	first.destroy()

	site.kit = site.path("found")
	check(t, os.Rename(firstKit, site.kit))
	chosen := site.blank("chosen", first.address())
	for i, p := range carers {
		carers[i] = site.runPhone(p.name)
	}
	write("safe", 1, carers...)
	chosen.writeOffAll(holders)
	site.changeKit(chosen, carers...)
	return rivalry{site, chosen, holders}
}

func TestWhatHoldersKeptForARivalKitComesForReviewAndCanStillBeRescued(t *testing.T) {
	t.Parallel()
	r := newRivalry(t)
	for _, p := range r.holders {
		run(t, "write-off", "phone", "--data", r.chosen.dir, p.name, "--undo")
		r.agree(r.chosen.statusField("kit.code").Str, r.runPhone(p.name))
		eventually(t, p.name+" follows", func() bool { return !strings.Contains(r.chosen.statusField("kit.lagging").Raw, p.name) })
	}
	if !readsNote("phone", "export", "--partial", r.path("dara"), r.path("eli"), r.path("fay")) {
		t.Error("three phones no longer give the note")
	}
	eventually(t, "the note is held for review", func() bool { return readsNote("review", "list", "--data", r.chosen.dir) })
}

func TestARivalKitsCopyOnTheStickIsNamedAsUnread(t *testing.T) {
	t.Parallel()
	r := newRivalry(t)
	r.chosen.stop()
	again := r.blank("chosen", r.chosen.address(), "--copy", r.path("stick"))
	eventually(t, "it is named", func() bool {
		return strings.Contains(again.statusField("role.usb.unread").Raw, "the other kit number 2")
	})
	refused(t, "the other kit number 2", "kit", "check", "--kit", r.kit, "--copy", r.path("stick"))
}
