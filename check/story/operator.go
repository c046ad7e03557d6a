//go:build unix

package story

import (
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"lifeboat/check/client"
	"lifeboat/check/record"
)

// excepting is true of a whole site that has an exception for the phone.
func excepting(p *phone) func(client.Status) bool {
	names := func(exception string) bool { return strings.Contains(exception, p.name) }
	return func(status client.Status) bool {
		return status.State == record.Whole && slices.ContainsFunc(status.Except, names)
	}
}

func nothingPending(status client.Status) bool { return len(status.Pending) == 0 }

// phoneIsWrittenOffTooSoon writes off a phone that the server has heard, and that has written since.
func (s *site) phoneIsWrittenOffTooSoon() {
	v := s.servers[0]
	p := s.draw(1)[0]
	s.recovers(v)
	s.crash(v)
	must(p.reaches(p.write("P-1", `{}`, ""), record.Local))
	s.serve(v)
	s.recovers(v)
	v.kill()
	must(p.reaches(p.write("P-1", `{}`, ""), record.Local))
	killPhones(p)
	s.serve(v)
	s.staysUnheard(v, []*phone{p})
	s.fault(record.Fault{What: "phone written off with writes in its outbox"})
	s.run("write-off", "phone", "--data", v.dir, p.name)
	s.expect(4, "what is written off is listed under except", s.await(v, excepting(p)))
	s.destroy(v)
	s.serve(v)
	s.expect(4, "a write-off that was done outlives the server", s.await(v, excepting(p)))
	s.work(p)
	s.pause(3 * time.Second)
	s.run("write-off", "phone", "--data", v.dir, p.name, "--undo")
	s.recovers(v)
}

// phoneIsRevokedInTheDark revokes a phone when no other can hold the act.
func (s *site) phoneIsRevokedInTheDark() {
	v := s.servers[0]
	p := s.draw(1)[0]
	s.settle(false)
	s.lose(p, "phone revoked with every other off")
	killPhones(s.phones...)
	s.run("revoke", "phone", "--data", v.dir, p.name)
	s.expect(7, "an act that no phone holds is pending", unless(!nothingPending(get(v.api.Status(s.ctx))), "nothing is"))
	s.crash(v)
	s.serve(v)
	s.boot(s.phones...)
	s.recovers(v)
	s.expect(7, "a pending act is done once the phones are back", s.await(v, nothingPending))
	s.destroy(v)
	s.serve(v)
	s.busy()
	s.expect(7, "a revocation that was done outlives the server", s.await(v, excepting(p)))
	s.enrol(v, "for-"+p.name)
}

// tokensOutliveServer restores a disk that has the revoked token, and lacks the live one.
func (s *site) tokensOutliveServer() {
	v := s.servers[0]
	backup := s.path("backup")
	s.recovers(v)
	revoked := s.run("token", "--data", v.dir, "--name", "before-backup")
	v.kill()
	copyFolder(v.dir, backup)
	s.serve(v)
	s.recovers(v)
	s.run("token", "--data", v.dir, "--revoke", "before-backup")
	live := s.run("token", "--data", v.dir, "--name", "after-backup")
	must(s.await(v, func(status client.Status) bool { return nothingPending(status) && status.State == record.Whole }))
	s.fault(record.Fault{What: "server restored from an old backup"})
	v.kill()
	copyFolder(backup, v.dir)
	s.serve(v)
	s.recovers(v)
	const claim = "a token, and its revocation, outlive the server"
	s.expect(7, claim, s.answers(withToken(v.api, live), "status", http.StatusOK))
	s.expect(7, claim, s.answers(withToken(v.api, revoked), "status", http.StatusUnauthorized))
}

// staffIsReplaced has each phone give way to a new one as soon as the status allows. So none counts as lost, and the
// new phones alone must hold everything.
func (s *site) staffIsReplaced() {
	v := s.servers[0]
	s.settle(false)
	copied := func(status client.Status) bool { return status.Unsafe == 0 && status.State == record.Whole }
	for _, p := range slices.Clone(s.phones) {
		s.enrol(v, "relief-"+p.name).hush()
		s.expect(1, "lost copies are made again", s.await(v, copied))
		s.lose(p, "phone gone home")
		must(os.RemoveAll(p.dir))
		s.run("write-off", "phone", "--data", v.dir, p.name)
	}
	s.expect(1, "lost copies are made again", s.await(v, copied))
	s.destroy(v)
	s.serve(v)
	s.busy()
	s.recovers(v)
}
