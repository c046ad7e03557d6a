//go:build unix

package story

import (
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"lifeboat/check/client"
	"lifeboat/check/record"
)

// staysUnheard expects a server to name the absent phones, and to go on doing so after several sync periods.
func (s *site) staysUnheard(v *server, absent []*phone) {
	named := func(status client.Status) bool {
		return namesAll(status, absent) && (status.State == record.CaughtUp || status.State == record.Gaps)
	}
	const claim = "an absent phone is named, and no wait makes the site whole"
	s.expect(4, claim, s.await(v, named))
	time.Sleep(6 * time.Second)
	s.expect(4, claim, s.await(v, named))
}

func namesAll(status client.Status, unheard []*phone) bool {
	return !slices.ContainsFunc(unheard, func(p *phone) bool { return !slices.Contains(status.Unheard, p.name) })
}

// excuseGaps has the operator write off whatever a lost phone took with it. The judge still demands every promised write.
func (s *site) excuseGaps(v *server) {
	ended := func(status client.Status) bool { return status.State == record.Whole || status.State == record.Gaps }
	s.expect(4, "a rebuild ends", s.await(v, ended))
	if status, err := v.api.Status(s.ctx); err == nil && status.State == record.Gaps {
		s.fault(record.Fault{What: "gap written off"})
		s.run("write-off", "gap", "--data", v.dir, "all")
	}
	s.recovers(v)
}

// fewPhonesReturn has a blank server hear only one phone, and then all but one.
func (s *site) fewPhonesReturn() {
	v := s.servers[0]
	phones := s.draw(len(s.phones))
	first := phones[0]
	last := phones[1]
	s.destroy(v)
	s.pause(time.Second)
	killPhones(phones[1:]...)
	s.serve(v)
	s.expect(5, "a rebuilding server stamps a write", first.reaches(first.write("P-1", `{}`, ""), record.Stamped, record.Safe))
	status := get(v.api.Status(s.ctx))
	s.expect(4, "a server that has heard one phone is rebuilding", unless(status.State == record.Rebuilding, "%+v", status))
	s.withholds(v, "P-1", "")
	s.work(phones[2:]...)
	s.staysUnheard(v, []*phone{last})
	s.work(last)
	s.recovers(v)
}

// phoneJoinsAlone enrols a phone while every other is off, and again once they are back. The server is lost straight after.
func (s *site) phoneJoinsAlone() {
	v := s.servers[0]
	p := s.newPhone("alone", "alone")
	s.recovers(v)
	killPhones(s.phones...)
	s.pause(time.Second)
	join := []string{"phone", "join", "--data", p.dir, s.run("invite", "--data", v.dir, "--name", p.name)}
	s.expect(4, "an enrolment is not done until another phone holds it", s.refuses("--override", join...))
	s.work(s.phones...)
	s.run(join...)
	s.destroy(v)
	s.serve(v)
	s.staysUnheard(v, []*phone{p})
	s.phones = append(s.phones, p)
	s.work(p)
	s.recovers(v)
}

// withholds expects a read of a chart with some query to fail, and a plain export too, and partial ones to work.
func (s *site) withholds(v *server, patient, query string) {
	const claim = "an incomplete chart or export is given only to a caller who asks for what there is"
	s.expect(4, claim, s.answers(v.api, "charts/patient/"+patient+query, http.StatusServiceUnavailable))
	s.expect(4, claim, v.api.ReadChart(s.ctx, client.Patient(patient), false))
	s.expect(4, claim, s.refuses("--partial", "export", "--data", v.dir))
	s.expect(4, claim, v.api.ReadExport(s.ctx, false, false))
}

// soleCopyIsAway makes a true gap: a write too large for any phone but its author, who is away when the server is lost.
func (s *site) soleCopyIsAway() {
	v := s.servers[0]
	phones := s.draw(len(s.phones))
	author := phones[0]
	others := phones[1:]
	s.settle(false)
	s.setBudget(others, "1MB")
	w := author.write("P-gap", s.largeBody(2_090_000), "")
	must(author.reaches(w, record.Stamped, record.Safe))
	lines := []chartLine{author.missingLineOf(w)}
	for _, p := range others { // a receipt brings the index of all before it
		small := p.write("P-gap", `{}`, "")
		must(p.reaches(small, record.Stamped, record.Safe))
		lines = append(lines, p.lineOf(small))
	}
	killPhones(author)
	s.destroy(v)
	s.serve(v)
	s.expect(4, "a known gap is admitted", s.await(v, inState(record.Gaps)))
	missing := s.run("missing", "--data", v.dir)
	s.expect(4, "missing names the chart and the phone to find", unless(strings.Contains(missing, "P-gap") && strings.Contains(missing, author.name), "%s", missing))
	s.withholds(v, "P-gap", "?complete")
	s.expect(4, "a chart that lacks only an attachment is refused, or has all else and names that", s.lacksOneAttachment(v.api, "P-gap", lines))
	s.writeOffAndUndo(v, author)
	s.boot(author)
	s.recovers(v)
	s.setBudget(others, "16MB")
	s.busy()
}

func (s *site) writeOffAndUndo(v *server, p *phone) {
	s.run("write-off", "phone", "--data", v.dir, p.name)
	s.run("write-off", "gap", "--data", v.dir, "all")
	excepted := func(status client.Status) bool { return status.State == record.Whole && len(status.Except) >= 2 }
	s.expect(4, "what is written off is listed under except", s.await(v, excepted))
	s.run("write-off", "phone", "--data", v.dir, p.name, "--undo")
	s.run("write-off", "gap", "--data", v.dir, "all", "--undo")
	s.expect(4, "a write-off can be undone", s.await(v, inState(record.Gaps)))
}

func (s *site) setBudget(phones []*phone, budget string) {
	killPhones(phones...)
	for _, p := range phones {
		p.flags = []string{"--budget", budget}
	}
	s.boot(phones...)
}

// largeBody is a body of size bytes that compresses by no more than half.
func (s *site) largeBody(size int) string {
	noise := make([]byte, size/2)
	for i := range noise {
		noise[i] = byte(s.random.Uint32())
	}
	return fmt.Sprintf(`{"scan":"%s"}`, hex.EncodeToString(noise)[:size-len(`{"scan":""}`)])
}
