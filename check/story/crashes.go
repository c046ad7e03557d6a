//go:build unix

package story

import (
	"fmt"
	"os"
	"syscall"
	"time"

	"lifeboat/check/client"
	"lifeboat/check/record"
)

func (s *site) serverIsKilled() {
	v := s.servers[0]
	s.crash(v)
	s.serve(v)
}

func (s *site) phonesAreKilled() {
	phones := s.draw(3)
	form := client.NewWrite(client.Patient("P-form"), "drug_dose", `{"drug":"ketamine"}`)
	form.Form = true
	phones[0].Send(form)
	must(phones[0].reaches(form, record.Local, record.Stamped, record.Safe))
	s.fault(record.Fault{What: "three phones killed"})
	killPhones(phones...)
	s.pause(time.Second)
	s.work(phones...)
	phones[0].Send(form)
	s.expect(2, "a form that is sent again after a crash is answered", phones[0].reaches(form, record.Local, record.Stamped, record.Safe))
}

// everythingIsKilled stops all at one moment, so that the copies of each write can be counted.
func (s *site) everythingIsKilled() {
	v := s.servers[0]
	s.crashPhones(func() { s.crash(v) })
	s.serve(v)
	s.work(s.phones...)
}

// crashPhones kills every phone, does the rest of the damage, and records what is on the phones' disks.
func (s *site) crashPhones(also func()) {
	round := fmt.Sprint(len(s.started))
	s.fault(record.Fault{What: "every phone killed at once"})
	killPhones(s.phones...)
	also()
	fmt.Fprintln(s.progress, "        reading the phones' disks, with no phone running")
	var dirs []string
	for _, p := range s.phones {
		s.lifeboat.Verify(s.log, p.dir, "")
		must(s.lifeboat.ReadPhoneDisk(s.log, p.dir, p.name, round))
		dirs = append(dirs, p.dir)
	}
	must(s.lifeboat.ReadAllButTwo(s.log, dirs, round))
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
	s.loseWithServer(s.draw(2))
}

// twoPhonesAreLostInAnOutage is the worst that a copied write must outlive.
func (s *site) twoPhonesAreLostInAnOutage() {
	s.destroy(s.servers[0])
	for _, p := range s.phones {
		s.expect(11, "with no server, a write becomes copied", p.reaches(p.write("offline", `{}`, ""), record.Copied))
	}
	time.Sleep(s.moment())
	s.loseAndRebuild(s.draw(2))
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
