//go:build unix

package story

import (
	"slices"
	"syscall"
	"time"

	"lifeboat/check/client"
	"lifeboat/check/record"
)

// longAbsence is somewhat more than the 25 s for which a phone that has gone may count as heard.
const longAbsence = 30 * time.Second

// nursesShareAChart has three apps watch a patient who is due morphine, which nobody gives, while each records other doses.
// The apps run on to the end of the story, so the final history must have those doses too.
func (s *site) nursesShareAChart() {
	v := s.servers[0]
	hubs := s.powerHubs()
	nurses := []*nurse{s.enrolNurse("nurse-a"), s.enrolNurse("nurse-b"), s.enrolNurse("nurse-c")}
	stay := get(nurses[0].Send(s.ctx, client.NewWrite(sharedPatient, "register", `{"name":"Shared","ward":"`+Wards[0]+`"}`)))
	order := `{"dose":"5 mg","drug":"morphine","every_h":4,"route":"IV","shape":"scheduled","stay":"` + stay + `"}`
	get(nurses[0].Send(s.ctx, client.NewWrite(sharedPatient, "drug_order", order)))
	for _, n := range nurses {
		n.stay = stay
		s.attend(n)
		defer func() { n.hush() }()
	}
	// Each trouble has an outage of its own, because a phone that restarts may leave every dose in doubt until a server is back.
	for _, trouble := range []func(){
		func() { s.nurseIsCutOff(nurses[0], nurses[1:]) },
		func() { s.hubsAreKilled(hubs, nurses) },
		func() { s.appIsRestored(nurses[1]) },
	} {
		s.seeItDue(nurses)
		s.pause(6 * time.Second)
		s.beginOutage()
		s.seeItDue(nurses)
		trouble()
		s.serve(v)
		s.recovers(v)
	}
	s.seeItDue(nurses)
	s.beginOutage()
	s.seeItDue(nurses)
	s.serverReturns(v)
	s.seeItDue(nurses)
}

// serverReturns times the writes and the screens from a blank server's start, until well after it is whole.
func (s *site) serverReturns(v *server) {
	s.awaitSteadyMachine()
	began := time.Now()
	stall := s.stallDuring(func() {
		s.serve(v)
		s.recovers(v)
		time.Sleep(longAbsence)
	})
	s.log.Add(record.Record{Calm: &record.Calm{What: "a rebuild", Length: time.Since(began).Milliseconds(), Stall: stall.Milliseconds(), Returning: true}})
}

func (s *site) seeItDue(nurses []*nurse) {
	for _, n := range nurses {
		s.expect(12, "a dose is plainly due once every phone of the ward is heard", n.sees(func(screen record.Screen) bool { return screen.PlainlyDue }))
	}
}

// staysAway records that a phone which has just stopped is gone for long, and expects the nurses to be told its name.
func (s *site) staysAway(name string, nurses []*nurse, meanwhile func()) {
	left := time.Now()
	time.Sleep(longAbsence)
	for _, n := range nurses {
		s.expect(12, "an app names a phone of the ward that has gone", n.sees(func(screen record.Screen) bool { return slices.Contains(screen.Unheard, name) }))
	}
	meanwhile()
	s.log.Add(record.Record{Absence: &record.Absence{Phone: name, Length: time.Since(left).Milliseconds()}})
}

// nurseIsCutOff times the live view. Then it lets one nurse record doses while every other phone is frozen, and freezes hers
// as it wakes the rest. She wakes in her turn with a chart that is half a minute old.
func (s *site) nurseIsCutOff(alone *nurse, others []*nurse) {
	signalTheRest := func(what syscall.Signal) {
		signal(what, s.phones...)
		for _, n := range others {
			must(n.cmd.Process.Signal(what))
		}
	}
	time.Sleep(longAbsence) // records may come late for 25 s after the server is lost
	s.calmWithNoServer("an outage", 15*time.Second)
	s.fault(record.Fault{What: "an app is cut off, with no server"})
	signalTheRest(syscall.SIGSTOP)
	s.pause(8 * time.Second)
	must(alone.cmd.Process.Signal(syscall.SIGSTOP))
	signalTheRest(syscall.SIGCONT)
	s.staysAway(alone.name, others, func() {})
	must(alone.cmd.Process.Signal(syscall.SIGCONT))
	s.seeItDue(append([]*nurse{alone}, others...))
}

// hubsAreKilled times the live view again once the apps have had to find other hubs. The old ones come back with no posts.
func (s *site) hubsAreKilled(hubs []*phone, nurses []*nurse) {
	s.fault(record.Fault{What: "two phones killed, with no server"})
	killPhones(hubs...)
	s.staysAway(hubs[0].name, nurses, func() { s.calmWithNoServer("an outage, after the loss of both hubs", 15*time.Second) })
	s.work(hubs...)
	s.pause(10 * time.Second)
}

// appIsRestored brings an app back on a disk that lacks half a minute of the chart, its own doses included.
func (s *site) appIsRestored(n *nurse) {
	backup := s.path("backup")
	n.hush()
	must(n.cmd.Process.Signal(syscall.SIGTERM)) // so that it saves its charts
	must(n.cmd.Wait())
	copyFolder(n.dir, backup)
	s.startApp(n)
	s.attend(n)
	s.pause(10 * time.Second)
	n.kill()
	s.fault(record.Fault{What: "phone restored from an old backup", Lost: n.who})
	s.staysAway(n.name, nil, func() {})
	copyFolder(backup, n.dir)
	n.who += "+restored"
	s.startApp(n)
	s.attend(n)
	time.Sleep(15 * time.Second)
}
