//go:build unix

package story

import (
	"syscall"
	"time"

	"lifeboat/check/record"
)

// takeover is how long after a leader's death its spare must be stamping.
const takeover = 10 * time.Second

// spareTakesOver has a second server lead while the first hangs, and then while it is dead.
func (s *site) spareTakesOver() {
	first, second := s.freezeLeader()
	must(first.cmd.Process.Signal(syscall.SIGCONT))
	s.expect(6, "of two leaders, the older steps down", s.await(first, inState("spare")))
	s.pause(2 * time.Second)
	s.awaitSteadyMachine()
	var took time.Duration
	stall := s.stallDuring(func() {
		died := time.Now()
		second.kill()
		p := s.draw(1)[0]
		must(p.reaches(p.write("P-1", `{}`, ""), record.Stamped, record.Safe))
		took = time.Since(died)
	})
	s.expect(5, "with a spare, writes are stamped again within 10 s", unless(took < takeover, "it took %v, and the machine's own longest stall was %v", took, stall))
	s.destroy(second)
	s.recovers(first)
}

// oldLeaderWakesAlone tempts a server to go on in its old term. Only the phones know of the later one, whose entries they have seen.
func (s *site) oldLeaderWakesAlone() {
	first, second := s.freezeLeader()
	s.pause(6 * time.Second)
	s.crashPhones(func() { s.destroy(second) })
	must(first.cmd.Process.Signal(syscall.SIGCONT))
	s.work(s.phones...)
	s.pause(4 * time.Second)
	s.recovers(first)
}

// freezeLeader starts a spare, and freezes the leader until the spare has taken over.
func (s *site) freezeLeader() (first, second *server) {
	first = s.servers[0]
	second = s.servers[1]
	s.serve(second, "--peer", first.api.URL)
	s.expect(6, "a second server follows as a spare", s.await(second, inState("spare")))
	s.pause(3 * time.Second)
	s.fault(record.Fault{What: "leader frozen, with a spare"})
	must(first.cmd.Process.Signal(syscall.SIGSTOP))
	s.recovers(second)
	return first, second
}
