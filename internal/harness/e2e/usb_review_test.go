package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

// awaitStickAsOfNow waits until the copy is current, as of a time after the call.
func (s *server) awaitStickAsOfNow() {
	began := time.Now()
	eventually(s.t, "the copy has caught up", func() bool {
		var st struct {
			Role struct {
				USB struct {
					State string
					AsOf  time.Time `json:"as_of"`
				}
			}
		}
		check(s.t, json.Unmarshal([]byte(run(s.t, "status", "--data", s.dir, "--json")), &st))
		return st.Role.USB.State == "current" && st.Role.USB.AsOf.After(began)
	})
}

func TestAStickAloneBringsBackWhatWasHeldForReview(t *testing.T) {
	for name, private := range map[string]bool{"shared copy": false, "private copy": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site, first, phones := newSiteWithStick(t)
			if private {
				first.destroy()
				first = site.blank("replacement", first.address(), "--copy", site.path("stick"))
				first.await("whole", 15)
				site.revokeSpare(first)
			}
			site.enrol(first, "stolen")[0].stop()
			run(t, "revoke", "phone", "--data", first.dir, "stolen")
			stolen := site.runPhone("stolen")
			write("local", 2, stolen)
			awaitHeld := func(at *server) {
				eventually(t, "its writes are held", func() bool { return strings.Count(run(t, "review", "list", "--data", at.dir), "ketamine") == 2 })
			}
			awaitHeld(first)
			first.awaitStickAsOfNow()
			first.destroy()
			for _, p := range append(phones, stolen) {
				p.kill()
			}
			second := site.blank("second", anyPort, "--copy", site.path("stick"))
			second.awaitStick("current", 17) // with their wrappers
			awaitHeld(second)
		})
	}
}

func TestRecordsThatAStickBringsToReviewHaveStillSeenEachOther(t *testing.T) {
	t.Parallel()
	site, first, _ := newSiteWithStick(t)
	const line = `{"type":"patient","key":"Q-1","kind":"triage","body":{},"id":%q,"position":"1.c66939bd:%d","seen":%s,"for_review":true}` + "\n"
	ids := []string{"00000007-000000000001-1", "00000008-000000000001-1"}
	lines := fmt.Sprintf(line+line, ids[0], 1, `{}`, ids[1], 2, `{"all":[["1.c66939bd:1","1.c66939bd:1"]]}`)
	check(t, os.WriteFile(site.path("held.jsonl"), []byte(lines), 0o600))
	run(t, "import", "--data", first.dir, site.path("held.jsonl"))
	first.awaitStickAsOfNow()
	first.destroy()

	second := site.blank("second", first.address(), "--copy", site.path("stick"))
	second.await("whole", 15)
	second.awaitStick("current", 17) // with their wrappers
	run(t, "review", "accept", "--data", second.dir, ids[0], ids[1])
	second.await("whole", 17)
	accepted := decodeLines[struct {
		Position string
		Seen     struct{ All [][2]string }
	}](t, second.export())[:2]
	if earlier := "1.c66939bd:1"; accepted[0].Position != earlier ||
		!slices.Equal(accepted[1].Seen.All, [][2]string{{earlier, earlier}}) {
		t.Errorf("they were accepted as %+v", accepted)
	}
}

func TestAStickAloneBringsBackWhatWasHeldBeyondTheRoomForWrappers(t *testing.T) {
	t.Parallel()
	site, first, phones := newSiteWithStick(t)
	site.enrol(first, "stolen")[0].stop()
	run(t, "revoke", "phone", "--data", first.dir, "stolen")
	stolen := site.runPhone("stolen")
	const notes = 11 // of which nine are wrapped
	for range notes {
		stolen.input(fmt.Sprintf(`{"type":"patient","key":"P-1","kind":"note","body":{"text":%q}}`, strings.Repeat("x", 1_000_000)))
	}
	awaitHeld := func(at *server) {
		eventually(t, "its writes are held", func() bool { return at.statusField("for_review").Int() == notes })
	}
	awaitHeld(first)
	first.awaitStickAsOfNow()
	first.destroy()
	for _, p := range append(phones, stolen) {
		p.kill()
	}
	awaitHeld(site.blank("second", anyPort, "--copy", site.path("stick")))
}
