//go:build unix

package story

import (
	"fmt"
	"net/http"
	"strings"

	"lifeboat/check/client"
	"lifeboat/check/record"
)

const (
	bodyLimit = 2 << 20 // as docs/reference/commands.md states it
	pageSize  = 16384   // a burst of this many entries makes the server seal a full page
)

// bodiesAreLarge sends the largest body that is allowed, and one a byte longer, by both doors.
func (s *site) bodiesAreLarge() {
	const claim = "the largest body is kept, and a larger one is refused and blocks nothing"
	p := s.draw(1)[0]
	api := s.servers[0].api
	s.recovers(s.servers[0])
	s.expect(5, claim, p.reaches(p.write("P-large", s.largeBody(bodyLimit+1), record.Malformed), record.Refused))
	s.expect(5, claim, p.reaches(p.write("P-large", s.largeBody(bodyLimit), ""), record.Safe))

	over := client.NewWrite(client.Patient("P-large"), "note", s.largeBody(bodyLimit+1))
	over.Bar = record.Malformed
	code := api.Post(s.ctx, over)
	s.expect(5, claim, unless(code == http.StatusRequestEntityTooLarge || code == http.StatusBadRequest, "the API gave %d for too much", code))
	code = api.Post(s.ctx, client.NewWrite(client.Patient("P-large"), "note", s.largeBody(bodyLimit)))
	s.expect(5, claim, unless(code == http.StatusCreated || code == http.StatusAccepted, "the API gave %d", code))
}

// backlogIsLong fills more than a page while there is no server, so that the later acts have pages to lose.
func (s *site) backlogIsLong() {
	v := s.servers[0]
	s.crash(v)
	last := map[*phone]client.Write{}
	for _, p := range s.phones {
		load := client.NewLoad(s.random.Uint64())
		for range pageSize * 5 / 4 / len(s.phones) {
			p.Send(load.Next())
		}
		last[p] = p.write("P-backlog", `{}`, "")
	}
	s.serve(v)
	for p, w := range last {
		s.expect(1, "a long backlog becomes safe", p.reaches(w, record.Safe))
	}
}

// backlogIsHeavy leaves more bytes in one outbox than any message could carry.
func (s *site) backlogIsHeavy() {
	v := s.servers[0]
	p := s.draw(1)[0]
	s.crash(v)
	var large []client.Write
	for range 6 {
		large = append(large, p.write("P-heavy", s.largeBody(bodyLimit), ""))
	}
	last := p.write("P-heavy", `{}`, "")
	must(p.reaches(last, record.Local))
	s.serve(v)
	s.expect(1, "a write behind a heavy backlog becomes safe", p.reaches(last, record.Safe))
	for _, w := range large {
		if err := p.reaches(w, record.Safe); err != nil { // with the small budgets of earlier acts, the story's twelfth may not fit
			status := s.run("status", "--data", v.dir)
			admitted := strings.Contains(status, "the phones have no room left for them")
			s.expect(1, "a heavy backlog becomes safe, or status says that there is no room", unless(admitted, "%v: %s", err, status))
			s.makeRoomFor(p, large)
			return
		}
	}
}

// makeRoomFor does as status advises, and demands that the writes which waited then become safe.
func (s *site) makeRoomFor(author *phone, writes []client.Write) {
	others := without(s.phones, author)
	s.setBudget(others, "64MB")
	for _, p := range others {
		s.load(p)
	}
	for _, w := range writes {
		s.expect(1, "a heavy backlog becomes safe once there is room", author.reaches(w, record.Safe))
	}
}

// keyOutlivesServer sends one API write to a server and to its replacement. The judge compares the ids.
func (s *site) keyOutlivesServer() {
	v := s.servers[0]
	w := client.NewWrite(client.Patient("P-key"), "note", fmt.Sprintf(`{"n":%d}`, s.random.Uint64()))
	s.recovers(v)
	v.api.Post(s.ctx, w)
	s.destroy(v)
	s.serve(v)
	s.recovers(v)
	code := v.api.Post(s.ctx, w)
	s.expect(2, "a replacement takes a key that was sent before", unless(code == http.StatusCreated || code == http.StatusAccepted, "it gave %d", code))
}

// firstStampReturns has an API write stamped where no phone hears of it, and again by a replacement. The first server
// then comes back as a spare. The judge demands the first place.
func (s *site) firstStampReturns() {
	first := s.servers[0]
	second := s.servers[1]
	w := client.NewWrite(client.Patient("P-twice"), "note", `{"n":1}`)
	s.recovers(first)
	killPhones(s.phones...)
	first.api.Post(s.ctx, w)
	first.api.Post(s.ctx, client.NewWrite(client.Patient("P-after-twice"), "note", `{"n":2}`))
	first.kill()
	copyFolder(first.dir, second.dir)
	s.destroy(first)
	s.serve(first)
	s.work(s.phones...)
	s.recovers(first)
	code := first.api.Post(s.ctx, w)
	s.expect(2, "a replacement takes a key that was sent before", unless(code == http.StatusCreated || code == http.StatusAccepted, "it gave %d", code))
	s.serve(second, "--peer", first.api.URL)
	s.expect(1, "an old leader hands over what only it has", s.soonHas("P-after-twice", func() string {
		return s.run("export", "--partial", "--data", first.dir)
	}))
	s.settle(false)
	s.busy()
	s.destroy(second)
}
