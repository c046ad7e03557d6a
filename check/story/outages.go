//go:build unix

package story

import (
	"os"
	"slices"
	"syscall"
	"time"

	"lifeboat/check/client"
	"lifeboat/check/record"
)

// anyTwoPhonesAreLost stops every phone twice in an outage, and tries a rebuild without each two of them. The first time
// all were at work. The second time so few were on that no write had a copy to spare.
func (s *site) anyTwoPhonesAreLost() {
	v := s.servers[0]
	s.beginOutage()
	s.hush() // or the outside system would write to servers whose history is thrown away
	s.pileUp()
	time.Sleep(s.moment())
	s.tryWithoutEachTwo()

	few := []*phone{s.inWard(Wards[0])[0], s.inWard(Wards[1])[0]}
	few = append(few, without(s.draw(len(s.phones)), few...)[0])
	s.work(few...)
	s.becomeCopied(few)
	killPhones(few[2])
	s.pause(6 * time.Second) // the judge will miss any write that these two alone call copied
	s.tryWithoutEachTwo()

	s.work(s.phones...)
	s.watch()
	s.serve(v)
	s.recovers(v)
}

// beginOutage destroys the server of a whole site, and waits until the phones are copying to each other.
func (s *site) beginOutage() {
	s.recovers(s.servers[0])
	s.destroy(s.servers[0])
	s.becomeCopied(s.phones)
}

func (s *site) becomeCopied(phones []*phone) {
	for _, p := range phones {
		s.expect(11, "with no server, a write becomes copied", p.reaches(p.write("offline", `{}`, ""), record.Copied))
	}
}

func (s *site) tryWithoutEachTwo() {
	s.fault(record.Fault{What: "every phone killed at once"})
	killPhones(s.phones...)
	for i, second := range s.phones {
		for _, first := range s.phones[:i] {
			s.tryWithout(first, second)
		}
	}
}

// tryWithout has copies of all but two phones meet a blank server, and records its history as soon as it has heard them.
func (s *site) tryWithout(first, second *phone) {
	v := s.servers[0]
	copies := s.startTrial(v, without(s.phones, first, second))
	trial := record.View{Source: record.Trial, Of: v.api.URL, Absent: []string{first.name, second.name}}
	s.expect(4, "a rebuild ends", s.await(v, func(status client.Status) bool {
		trial.State, trial.Unheard = status.State, status.Unheard
		return status.State != record.Rebuilding && hasHeard(status, copies)
	}))
	s.endTrial(v, copies, trial)
}

// startTrial starts a blank server, and copies of some stopped phones.
func (s *site) startTrial(v *server, phones []*phone) (copies []*phone) {
	for _, p := range phones {
		copied := s.newPhone(p.who+"+trial", p.name)
		copyFolder(p.dir, copied.dir)
		copies = append(copies, copied)
	}
	s.serve(v)
	s.boot(copies...)
	return copies
}

// endTrial records the server's history, and does away with it and the copies.
func (s *site) endTrial(v *server, copies []*phone, trial record.View) {
	trial.Lines = get(s.lifeboat.Export("export", "--partial", "--data", v.dir))
	s.log.Add(record.Record{View: &trial})
	killPhones(copies...)
	s.destroy(v)
}

// outageIsLong has three outages, full of faults. Each ends with the loss of an author and of one other phone: a hub, any
// phone, and a phone that goes back to a backup from before the outage.
func (s *site) outageIsLong() {
	hubs := s.powerHubs()
	s.troubledOutage(hubs)
	s.loseAndRebuild([]*phone{without(s.draw(len(s.phones)), hubs...)[0], hubs[0]})

	s.troubledOutage(s.powerHubs())
	s.loseAndRebuild(s.draw(2))

	hubs = s.powerHubs()
	lost := s.draw(2)
	backup := s.path("backup")
	killPhones(lost[1])
	copyFolder(lost[1].dir, backup)
	s.work(lost[1])
	s.troubledOutage(hubs)
	s.lose(lost[1], "phone restored from an old backup")
	s.succeed(lost[1], "+restored", func(dir string) { copyFolder(backup, dir) })
	s.becomeCopied(s.phones)
	s.loseAndRebuild(lost[:1])
}

// powerHubs plugs in one phone of each ward, and no other, so that the rest choose those as their hubs.
func (s *site) powerHubs() (hubs []*phone) {
	killPhones(s.phones...)
	for _, p := range s.phones {
		p.flags = nil
	}
	for _, ward := range s.wards {
		hub := s.inWard(ward)[0]
		hub.flags = []string{"--powered"}
		hubs = append(hubs, hub)
	}
	s.boot(s.phones...)
	s.settle(false)
	s.busy()
	return hubs
}

// troubledOutage kills and freezes the hubs, and as many other phones, in a drawn order. Each ward keeps a phone, so the
// rest must go on copying meanwhile.
func (s *site) troubledOutage(hubs []*phone) {
	s.beginOutage()
	for _, trouble := range s.random.Perm(4) {
		victims := hubs
		if trouble >= 2 {
			victims = []*phone{s.inWard(Wards[0])[0], s.inWard(Wards[1])[0]}
		}
		time.Sleep(s.moment())
		if trouble%2 == 0 {
			s.fault(record.Fault{What: "two phones killed, with no server"})
			killPhones(victims...)
			s.becomeCopied(without(s.phones, victims...))
			s.work(victims...)
		} else {
			s.fault(record.Fault{What: "two phones frozen, with no server"})
			signal(syscall.SIGSTOP, victims...)
			s.becomeCopied(without(s.phones, victims...))
			signal(syscall.SIGCONT, victims...)
		}
	}
	s.becomeCopied(s.phones)
}

// inWard gives a ward's phones, in a drawn order.
func (s *site) inWard(ward string) []*phone {
	return slices.DeleteFunc(s.draw(len(s.phones)), func(p *phone) bool { return p.ward != ward })
}

func without(phones []*phone, leftOut ...*phone) []*phone {
	return slices.DeleteFunc(slices.Clone(phones), func(p *phone) bool { return slices.Contains(leftOut, p) })
}

func signal(what os.Signal, phones ...*phone) {
	for _, p := range phones {
		must(p.cmd.Process.Signal(what))
	}
}
