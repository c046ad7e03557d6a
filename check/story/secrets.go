//go:build unix

package story

import (
	"crypto/rand"
	"net/http"
	"strings"
	"time"

	"lifeboat/check/record"
)

// writeSecret writes a note whose text is nowhere else, waits for it to reach a state, and gives the text.
func (s *site) writeSecret(p *phone, state string) string {
	secret := rand.Text()
	must(p.reaches(p.write("P-secret", `{"text":"`+secret+`"}`, ""), state))
	return secret
}

// disksAreSearched looks in every folder for a safe write and a copied one. Then it starts the server as a thief would,
// with no kit and no phone in reach, and at last lets one phone call.
func (s *site) disksAreSearched() {
	const noPlainText = "a search of a server's or a phone's files finds no record"
	v := s.servers[0]
	author := s.draw(1)[0]
	s.recovers(v)
	safe := s.writeSecret(author, record.Safe)
	s.crash(v)
	s.expect(7, noPlainText, unless(!s.contains(v.dir, safe) && !s.contains(v.dir, "ketamine"), "%s has one", v.dir))
	s.expect(7, "a stopped server's folder gives no record without the kit", s.refuses("kit", "export", "--partial", "--data", v.dir))
	copied := s.writeSecret(author, record.Copied)
	killPhones(s.phones...)
	for _, p := range s.phones {
		for _, text := range []string{safe, copied, "ketamine"} {
			s.expect(7, noPlainText, unless(!s.contains(p.dir, text), "%s has %q", p.dir, text))
		}
	}

	s.fault(record.Fault{What: "server started with no kit and no phone"})
	v.cmd = s.listen(v.dir, v.address)
	for _, path := range []string{"charts/patient/P-secret?partial", "export?partial", "board?partial"} {
		s.expect(7, "a locked server gives no record", s.answers(v.api, path, http.StatusServiceUnavailable))
	}
	s.work(s.phones[0])
	s.expect(5, "any one phone unlocks a restarted server", s.soonExports(v, safe))
	s.work(s.phones[1:]...)
	s.recovers(v)
}

func (s *site) soonExports(v *server, text string) error {
	return s.soonHas(text, func() string {
		out, _ := s.lifeboat.Run("export", "--partial", "--data", v.dir) // it fails until a phone has called
		return out
	})
}

// rolesAreLimited leaves a reader and a holder as an author's only company, first with a server and then with none.
// The holder cannot read what it keeps, and yet must bring it all to a blank server by itself.
func (s *site) rolesAreLimited() {
	v := s.servers[0]
	s.recovers(v)
	reader := s.join(v, "reader", "--role", "reader")
	holder := s.join(v, "holder", "--role", "holder")
	carers := without(s.phones, reader, holder)
	s.boot(reader, holder)
	for _, p := range []*phone{reader, holder} {
		w := p.write("P-1", `{"from":"`+p.name+`"}`, record.Stranger)
		must(p.reaches(w, record.Refused, record.Local, record.Stamped, record.Safe))
		// A write that the phone takes and the server then refuses has an id.
		s.expect(7, "a reader's or a holder's phone takes no write", unless(p.Told(w).ID == "", "%s says %+v", p.who, p.Told(w)))
	}
	s.recovers(v)

	author := without(carers, s.inWard(holder.ward)...)[0]
	killPhones(without(carers, author)...)
	secrets := []string{s.writeSecret(author, record.Safe)}
	s.destroy(v)
	secrets = append(secrets, s.writeSecret(author, record.Copied))
	killPhones(author, reader)
	for _, secret := range secrets {
		s.expect(10, "a holder's folder gives no record", s.soonHides(holder, secret))
	}
	s.serve(v)
	for _, secret := range secrets {
		s.expect(1, "a holder alone brings a blank server what it kept", s.soonExports(v, secret))
	}

	s.work(carers...)
	s.boot(reader)
	s.recovers(v)
	s.phones = carers // the other two run on, and are given nothing to write
}

// soonHides is a failure if a holder's folder gives the text, once the holder has had its 2 s to encrypt it.
func (s *site) soonHides(holder *phone, text string) error {
	time.Sleep(3 * time.Second)
	killPhones(holder)
	defer s.boot(holder)
	held, _ := s.lifeboat.Run("phone", "export", "--partial", holder.dir) // it may fail for having nothing that it can read
	return unless(!strings.Contains(held, text) && !strings.Contains(held, "ketamine"), "it gives %.200s", held)
}
