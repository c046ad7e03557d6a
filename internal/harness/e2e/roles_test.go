package e2e

import (
	"strings"
	"testing"
)

// enrolAs is enrol for phones of a role.
func (s *site) enrolAs(at *server, role string, names ...string) (phones []*phone) {
	s.t.Helper()
	for _, name := range names {
		link := strings.TrimSpace(run(s.t, "invite", "--data", at.dir, "--name", name, "--role", role))
		run(s.t, "phone", "join", "--data", s.path(name), link)
		p := s.runPhone(name)
		p.awaitLog("msg=connected")
		phones = append(phones, p)
	}
	return phones
}

func TestHoldersKeepAndCarryRecordsThatTheyCanNeitherReadNorWrite(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	nurse := site.enrol(first, "nurse")[0]
	holders := site.enrolAs(first, "holder", "driver", "cook")
	refused(t, "carer, reader or holder", "role", "--data", first.dir, "cook", "chef")
	write("refused", 1, holders[0])
	nurse.writeSecret()
	awaitAll("safe", nurse)

	first.destroy()
	nurse.writeSecret()
	eventually(t, "the second write is copied", func() bool { return nurse.told("copied")[2].ID != "" })
	nurse.kill()
	eventually(t, "two holders together show nothing", func() bool {
		stdout, stderr, err := try("phone", "export", "--partial", site.path("driver"), site.path("cook"))
		return err == nil && stdout == "" && strings.Contains(stderr, "encrypted")
	})
	if !readsNote("phone", "export", "--partial", "--kit", site.kit, site.path("driver")) {
		t.Error("the kit does not open a holder's copies")
	}

	second := site.blank("second", first.address())
	second.await("caught-up", 2)
	if n := strings.Count(second.export(), secretNote); n != 2 {
		t.Errorf("the holders brought back %d of 2 notes", n)
	}
	holders[0].stop()
	run(t, "verify", "--data", site.path("driver"))
}

func TestAWriteThatIsHeldForReviewOutlivesItsServerAndItsPhone(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"reader", "holder"} {
		site, first, phones := team(t, "amal", "bea", "chen", "dara")
		first.stop()
		stopAll(phones)
		site.writeAlone("amal", allergyTo("penicillin"))
		first = site.serve("first", first.address(), "--kit", site.kit)
		for _, p := range phones[1:] {
			site.runPhone(p.name).awaitLog("msg=connected")
		}
		run(t, "role", "--data", first.dir, "amal", role)
		amal := site.runPhone("amal")
		amal.awaitLog("was set aside")
		first.destroy()
		eventually(t, "other phones have it", func() bool {
			records, _, _ := try("phone", "export", "--partial", site.path("bea"), site.path("chen"), site.path("dara"))
			return strings.Contains(records, "penicillin")
		})
		site.destroyPhone(amal)
		second := site.blank("second", first.address())
		eventually(t, "it is held again", func() bool { return strings.Contains(run(t, "review", "list", "--data", second.dir), "penicillin") })
		second.await("caught-up", 4)
	}
}
