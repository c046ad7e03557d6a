package e2e

import (
	"encoding/json"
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
			second.awaitStick("current", 15)
			awaitHeld(second)
		})
	}
}
