//go:build unix

package story

import (
	"syscall"
	"time"

	"lifeboat/check/record"
)

// phonesMeetANewServer has phones come, hang and die in a server's first seconds, before and as its term opens.
// One in two servers is blank, and the others have the last one's disk.
func (s *site) phonesMeetANewServer() {
	v := s.servers[0]
	for range 6 {
		if s.random.IntN(2) == 0 {
			s.destroy(v)
		} else {
			s.crash(v)
		}
		s.pause(time.Second)
		phones := s.draw(len(s.phones))
		frozen := phones[0]
		killed := phones[1]
		late := phones[2:5]
		killPhones(late...)
		s.serve(v)
		steps := []func(){
			func() { must(frozen.cmd.Process.Signal(syscall.SIGSTOP)) },
			func() { killPhones(killed) },
		}
		for _, p := range late {
			steps = append(steps, func() { s.work(p) })
		}
		s.fault(record.Fault{What: "phones come, hang and die as a term opens"})
		for _, i := range s.random.Perm(len(steps)) {
			s.pause(600 * time.Millisecond)
			steps[i]()
		}
		time.Sleep(s.moment())
		must(frozen.cmd.Process.Signal(syscall.SIGCONT))
		s.work(killed)
		time.Sleep(s.moment())
	}
	s.recovers(v)
}
