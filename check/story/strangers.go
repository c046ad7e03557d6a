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

// strangersCall has another site's server take this site's address, and its phone come to this site's server.
func (s *site) strangersCall() {
	v := s.servers[0]
	foreign := s.path("foreign-server")
	kit := s.path("foreign.kit")
	s.run("init", "--data", foreign, "--kit", kit, "--name", "Check")
	s.quiet() // the outside system would rightly reject the other site's certificate
	s.crash(v)
	s.expect(7, "another site's kit is refused", s.refuses("kit", "serve", "--data", v.dir, "--listen", v.address, "--kit", kit, "--no-mdns"))

	s.fault(record.Fault{What: "another site's server at the site's address"})
	impostor := s.listen(foreign, v.address)
	stranger := s.newPhone("foreign-phone", "foreign-phone")
	s.run("phone", "join", "--data", stranger.dir, s.run("invite", "--data", foreign, "--name", stranger.name))
	for _, p := range s.phones {
		s.load(p)
	}
	time.Sleep(4 * time.Second)
	got := s.run("export", "--partial", "--data", foreign)
	s.expect(7, "another site's server gets nothing", unless(got == "" && !s.contains(foreign, "ketamine"), "it has %.200q", got))
	kill(impostor)

	s.fault(record.Fault{What: "another site's phone"})
	s.serve(v)
	s.busy()
	s.boot(stranger)
	s.getsNothing(stranger)
	must(os.RemoveAll(foreign))
}

// getsNothing lets a phone that must be shut out try for a while, and then looks at its disk.
func (s *site) getsNothing(p *phone) {
	secret := "written after " + p.who + " was shut out"
	must(p.reaches(p.write("P-1", `{"from":"`+p.who+`"}`, record.Stranger), record.Local, record.Refused, record.Stamped, record.Safe))
	insider := s.draw(1)[0]
	must(insider.reaches(insider.write("P-1", `{"text":"`+secret+`"}`, ""), record.Safe))
	time.Sleep(4 * time.Second)
	killPhones(p)
	held, _ := s.lifeboat.Run("phone", "export", "--partial", p.dir) // it may fail for having nothing
	s.expect(7, "another site's phone, or a revoked one, gets nothing", unless(!strings.Contains(held, secret), "%s has a later record", p.who))
}

// phoneIsRevoked also replaces the server, which must learn of the revocation from the other phones.
func (s *site) phoneIsRevoked() {
	v := s.servers[0]
	p := s.draw(1)[0]
	s.recovers(v)
	s.lose(p, "phone revoked")
	s.run("revoke", "phone", "--data", v.dir, p.name)
	s.enrol(v, "after-"+p.name)
	s.destroy(v)
	s.serve(v)
	s.excuseGaps(v)
	s.boot(p)
	s.getsNothing(p)
}

// serverIsStolen revokes the old server from its replacement. The thief then runs it at the site's address.
func (s *site) serverIsStolen() {
	const secret = "written after the theft"
	v := s.servers[0]
	stolen := s.path("stolen")
	s.recovers(v)
	key := thisKey(get(v.api.Status(s.ctx)))
	s.fault(record.Fault{What: "server stolen"})
	v.kill()
	must(os.Rename(v.dir, stolen))
	s.serve(v)
	s.recovers(v)
	s.run("revoke", "server", "--data", v.dir, "--kit", s.kit(), key)
	s.settle(false) // every phone has heard
	s.crash(v)
	thief := s.listen(stolen, v.address)
	for _, p := range s.phones {
		p.write("P-1", `{"text":"`+secret+`"}`, "")
	}
	time.Sleep(5 * time.Second)
	kill(thief)
	got := s.run("export", "--partial", "--data", stolen, "--kit", s.kit())
	s.expect(7, "a revoked server gets nothing", unless(!strings.Contains(got, secret), "it has a later record"))
	s.serve(v)
	s.busy()
}

func thisKey(status client.Status) string {
	return status.Servers[slices.IndexFunc(status.Servers, func(v client.Server) bool { return v.This })].Key
}

// doorsAreShut tries each way in that needs a credential, without one.
func (s *site) doorsAreShut() {
	v := s.servers[0]
	s.recovers(v)
	revoked := s.run("token", "--data", v.dir, "--name", "revoked")
	s.run("token", "--data", v.dir, "--revoke", "revoked")
	for _, token := range []string{"", "wrong", revoked} {
		for _, path := range []string{"status", "export", "gaps", "board", "blood", "exposure", "charts/patient/P-1", "charts/patient?key=P-1", "charts?type=patient&key=P-1"} {
			s.expect(7, "the API needs a live token", s.answers(withToken(v.api, token), path, http.StatusUnauthorized))
		}
	}
	w := client.NewWrite(client.Patient("P-1"), "note", `{"from":"a reader"}`)
	w.Bar = record.Stranger
	code := withToken(v.api, s.run("token", "--data", v.dir, "--name", "reader", "--role", "read")).Post(s.ctx, w)
	s.expect(7, "a reader's token cannot write", unless(code == http.StatusForbidden, "it gave %d", code))

	p := s.newPhone("invited", "invited")
	link := s.run("invite", "--data", v.dir, "--name", "invited")
	s.run("phone", "join", "--data", p.dir, link)
	s.phones = append(s.phones, p)
	s.work(p)
	s.expect(7, "an invitation works once", s.refuses("invitation", "phone", "join", "--data", s.path("uninvited"), link))
}

func withToken(api *client.API, token string) *client.API {
	other := *api
	other.Token = func() string { return token }
	return &other
}
