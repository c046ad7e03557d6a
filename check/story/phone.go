//go:build unix

package story

import (
	"context"
	"os/exec"
	"slices"
	"time"

	"lifeboat/check/client"
	"lifeboat/check/record"
)

// writesPerSecond is each phone's load.
const writesPerSecond = 10

// syncPeriod is far shorter than a real site's, so that a story sees many syncs.
const syncPeriod = 2 * time.Second

// A phone is a device: a folder, and the process that is on it now, if any.
type phone struct {
	*client.Phone
	who, name, dir string
	ward           string
	flags          []string
	cmd            *exec.Cmd
	hush           func() // ends its load
}

func (s *site) newPhone(who, name string) *phone {
	return &phone{who: who, name: name, dir: s.path(who), hush: func() {}}
}

// enrol adds a phone to the site, and sets it to work.
func (s *site) enrol(v *server, name string) *phone {
	p := s.join(v, name)
	s.work(p)
	return p
}

// join adds a phone to the site, and leaves it switched off.
func (s *site) join(v *server, name string, inviteFlags ...string) *phone {
	p := s.newPhone(name, name)
	invite := append([]string{"invite", "--data", v.dir, "--name", name}, inviteFlags...)
	if len(s.wards) > 0 {
		p.ward = slices.MinFunc(s.wards, func(a, b string) int { return len(s.inWard(a)) - len(s.inWard(b)) })
		invite = append(invite, "--ward", p.ward)
	}
	s.run("phone", "join", "--data", p.dir, "--wait", patience.String(), s.run(invite...))
	s.phones = append(s.phones, p)
	return p
}

// boot starts phones, with nothing to write.
func (s *site) boot(phones ...*phone) {
	for _, p := range phones {
		p.cmd = s.command(append([]string{"phone", "run", "--data", p.dir, "--sync", syncPeriod.String()}, p.flags...)...)
		p.Phone = get(client.StartPhone(p.cmd, s.log, p.who, p.name))
		s.started = append(s.started, p.cmd)
	}
}

// work starts phones, and their load.
func (s *site) work(phones ...*phone) {
	for _, p := range phones {
		s.boot(p)
		s.load(p)
	}
}

func (s *site) load(p *phone) {
	load := client.NewLoad(s.random.Uint64())
	p.hush()
	p.hush = background(s.ctx, func(ctx context.Context) {
		client.Repeat(ctx, writesPerSecond, func() { p.Send(load.Next()) })
	})
}

// killPhones ends phones at one moment, in the middle of whatever they are doing.
func killPhones(phones ...*phone) {
	for _, p := range phones {
		_ = p.cmd.Process.Kill() // it may have gone already
	}
	for _, p := range phones {
		p.hush()
		<-p.Ended()
	}
}

// lose takes a phone out of use. Its writes are promised only if they were safe.
func (s *site) lose(p *phone, how string) {
	killPhones(p)
	s.fault(record.Fault{What: how, Lost: p.who})
	s.phones = slices.DeleteFunc(s.phones, func(q *phone) bool { return q == p })
}

// succeed puts a new client to work under p's enrolment, on the folder that fill makes.
func (s *site) succeed(p *phone, suffix string, fill func(dir string)) *phone {
	next := s.newPhone(p.who+suffix, p.name)
	fill(next.dir)
	s.phones = append(s.phones, next)
	s.work(next)
	return next
}

// draw picks n different phones.
func (s *site) draw(n int) []*phone {
	phones := slices.Clone(s.phones)
	s.random.Shuffle(len(phones), func(i, j int) { phones[i], phones[j] = phones[j], phones[i] })
	return phones[:n]
}

// write sends one note, and gives it back.
func (p *phone) write(patient, body string, bar record.Bar) client.Write {
	w := client.NewWrite(client.Patient(patient), "note", body)
	w.Bar = bar
	p.Send(w)
	return w
}
