//go:build unix

package story

import (
	"fmt"
	"os"
	"syscall"
	"time"

	"lifeboat/check/record"
)

func (s *site) serverIsKilled() {
	v := s.servers[0]
	s.crash(v)
	s.serve(v)
}

func (s *site) phonesAreKilled() {
	phones := s.draw(3)
	s.fault(record.Fault{What: "three phones killed"})
	killPhones(phones...)
	s.pause(time.Second)
	s.work(phones...)
}

// everythingIsKilled stops all at one moment, so that the copies of each write can be counted.
func (s *site) everythingIsKilled() {
	v, round := s.servers[0], fmt.Sprint(len(s.started))
	s.fault(record.Fault{What: "every phone killed at once"})
	killPhones(s.phones...)
	s.crash(v)
	for _, p := range s.phones {
		s.lifeboat.Verify(s.log, p.dir)
		must(s.lifeboat.ReadPhoneDisk(s.log, p.dir, p.name, round))
	}
	s.serve(v)
	s.work(s.phones...)
}

// serverIsDestroyedTwice destroys the replacement too, at about the time of its rebuild.
func (s *site) serverIsDestroyedTwice() {
	v := s.servers[0]
	s.destroy(v)
	for _, p := range s.phones {
		s.expect(5, "with no server, a phone takes a write", p.reaches(p.write("offline", `{}`, ""), record.Local))
	}
	s.serve(v)
	s.pause(2 * time.Second)
	s.destroy(v)
	s.serve(v)
	s.recovers(v)
}

// serverAndTwoPhonesAreLost is the worst that a safe write must outlive.
func (s *site) serverAndTwoPhonesAreLost() {
	v, lost := s.servers[0], s.draw(2)
	s.destroy(v)
	for _, p := range lost {
		s.lose(p, "phone lost with the server")
		must(os.RemoveAll(p.dir))
	}
	s.serve(v)
	s.staysUnheard(v, lost)
	for _, p := range lost {
		s.run("write-off", "phone", "--data", v.dir, p.name)
	}
	s.excuseGaps(v)
	for _, p := range lost {
		s.enrol(v, "new-"+p.name)
	}
}

// processesHang freezes the server or a phone for long enough that the others give up on it.
func (s *site) processesHang() {
	for _, process := range []*os.Process{s.draw(1)[0].cmd.Process, s.servers[0].cmd.Process} {
		s.fault(record.Fault{What: "process frozen"})
		must(process.Signal(syscall.SIGSTOP))
		s.pause(8 * time.Second)
		must(process.Signal(syscall.SIGCONT))
	}
}

// spareTakesOver has a second server lead while the first hangs, and then while it is dead.
func (s *site) spareTakesOver() {
	first, second := s.servers[0], s.servers[1]
	s.serve(second, "--peer", first.api.URL)
	s.expect(6, "a second server follows as a spare", s.await(second, inState("spare")))
	s.pause(3 * time.Second)
	s.fault(record.Fault{What: "leader frozen, with a spare"})
	must(first.cmd.Process.Signal(syscall.SIGSTOP))
	s.recovers(second)
	must(first.cmd.Process.Signal(syscall.SIGCONT))
	s.expect(6, "of two leaders, the older steps down", s.await(first, inState("spare")))
	s.pause(2 * time.Second)
	s.destroy(second)
	s.recovers(first)
}
