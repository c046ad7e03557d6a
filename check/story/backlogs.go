//go:build unix

package story

import (
	"math"
	"os"
	"syscall"
	"time"

	"lifeboat/check/client"
	"lifeboat/check/record"
)

// backlogsMeetDyingServers has phones hand over long outboxes to one server after another. Each lasts from a moment to
// a few seconds, so that faults fall before its term opens, among the uploads, and among the receipts and copies.
func (s *site) backlogsMeetDyingServers() {
	v := s.servers[0]
	s.destroy(v)
	for range 8 {
		s.pileUp()
		s.serveBriefly(v)
		switch s.random.IntN(5) {
		case 0:
			s.crash(v)
		case 1:
			s.crashPhones(func() { s.destroy(v) })
			s.work(s.phones...)
		case 2:
			victims := s.draw(3)
			s.fault(record.Fault{What: "three phones killed"})
			killPhones(victims...)
			s.work(victims...)
			time.Sleep(s.moment())
			s.destroy(v)
		case 3:
			frozen := s.draw(1)[0].cmd.Process
			s.fault(record.Fault{What: "process frozen"})
			must(frozen.Signal(syscall.SIGSTOP))
			time.Sleep(s.moment())
			s.destroy(v)
			must(frozen.Signal(syscall.SIGCONT))
		default:
			s.destroy(v)
		}
	}
	s.serve(v)
	s.recovers(v)
}

// backlogsAuthorsAreLost loses the server and two phones as soon as the first of one's backlog is called safe.
func (s *site) backlogsAuthorsAreLost() {
	v := s.servers[0]
	s.destroy(v)
	lost := s.draw(2)
	first := lost[0].write("P-backlog", `{}`, "")
	s.pileUp()
	s.serve(v)
	s.expect(1, "a long backlog becomes safe", lost[0].reaches(first, record.Safe))
	s.loseWithServer(lost)
}

// pileUp leaves from a few dozen to a few thousand more writes in each outbox.
func (s *site) pileUp() {
	last := map[*phone]client.Write{}
	for _, p := range s.phones {
		load := client.NewLoad(s.random.Uint64())
		for range int(s.spread(20, 2500)) {
			p.Send(load.Next())
		}
		last[p] = p.write("P-backlog", `{}`, "")
	}
	for p, w := range last {
		must(p.reaches(w, record.Local, record.Stamped, record.Safe))
	}
}

// serveBriefly starts a server, and returns at a drawn moment after a phone is first told of a stamp, or sooner.
func (s *site) serveBriefly(v *server) {
	p := s.draw(1)[0]
	w := p.write("P-1", `{}`, "")
	s.serve(v)
	if s.random.IntN(3) == 0 {
		s.expect(5, "a rebuilding server stamps a write", p.reaches(w, record.Stamped, record.Safe))
	}
	time.Sleep(s.moment())
}

// moment draws a wait of up to a few seconds.
func (s *site) moment() time.Duration {
	return time.Duration(s.spread(100, 3000)) * time.Millisecond
}

// spread draws a number, with each order of magnitude as likely as the next.
func (s *site) spread(least, most float64) float64 {
	return least * math.Pow(most/least, s.random.Float64())
}

// loseWithServer destroys the server and some phones, and then brings the site back to its strength.
func (s *site) loseWithServer(lost []*phone) {
	s.destroy(s.servers[0])
	s.loseAndRebuild(lost)
}

// loseAndRebuild destroys some phones while there is no server, and then replaces them and the server.
func (s *site) loseAndRebuild(lost []*phone) {
	v := s.servers[0]
	for _, p := range lost {
		s.lose(p, record.Destroyed)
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
