//go:build unix

package story

import (
	"os"
	"time"

	"lifeboat/check/record"
)

// oldDiskMeetsOnePhone restores a disk and an encrypted copy from before a phone joined. The one phone that it
// meets has been off since then, so all three agree on a site that is out of date.
func (s *site) oldDiskMeetsOnePhone() {
	v := s.servers[0]
	stick := s.path("old-stick")
	sleeper := s.draw(1)[0]
	must(os.MkdirAll(stick, 0o700))
	s.crash(v)
	s.serve(v, "--copy", stick)
	s.recovers(v)
	s.pause(3 * time.Second)
	v.kill()
	copyFolder(v.dir, s.path("backup"))
	s.serve(v)
	s.recovers(v)
	killPhones(sleeper)
	late := s.enrol(v, "after-backup")
	must(late.reaches(late.write("P-1", `{}`, ""), record.Safe))
	s.fault(record.Fault{What: "server restored from an old backup"})
	v.kill()
	killPhones(s.phones...)
	copyFolder(s.path("backup"), v.dir)
	s.serve(v, "--copy", stick)
	s.work(sleeper)
	s.neverWhole(v)
	for _, p := range s.phones {
		if p != sleeper && p != late {
			s.work(p)
		}
	}
	s.staysUnheard(v, []*phone{late})
	s.work(late)
	s.recovers(v)
}

// staleSpareReturns has a spare miss some writes, and start again when the leader is gone and no phone is on.
func (s *site) staleSpareReturns() {
	first := s.servers[0]
	second := s.servers[1]
	s.serve(second, "--peer", first.api.URL)
	s.expect(6, "a second server follows as a spare", s.await(second, inState("spare")))
	s.pause(3 * time.Second)
	s.fault(record.Fault{What: "spare switched off"})
	second.kill()
	s.pause(4 * time.Second)
	s.crashPhones(func() { s.destroy(first) })
	s.serve(second)
	s.neverWhole(second)
	s.work(s.phones...)
	s.recovers(second)
	s.serve(first)
	s.pause(3 * time.Second)
	s.destroy(second)
	s.recovers(first)
}

// neverWhole watches a server for a few sync periods.
func (s *site) neverWhole(v *server) {
	for range 20 {
		time.Sleep(300 * time.Millisecond)
		status, _ := v.api.Status(s.ctx) // no answer claims nothing
		s.expect(4, "an old disk is not whole while phones are away", unless(status.State != record.Whole, "%+v", status.Standing))
	}
}
