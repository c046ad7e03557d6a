//go:build unix

package story

import (
	"maps"
	"time"

	"lifeboat/check/record"
)

// oldPagesAreOnlyInShares leaves the phones too little room to keep the history readable, and then has a blank server
// meet them one at a time. It follows anyFewPhonesRebuild, which makes the history large enough for that.
func (s *site) oldPagesAreOnlyInShares() {
	v := s.servers[0]
	s.crash(v) // which closes the page that was being filled
	s.serve(v)
	s.settle(false)
	s.setBudget(s.phones, "20MB")
	s.busy()
	time.Sleep(15 * time.Second)
	events := get(v.api.Status(s.ctx)).Events
	s.crashPhones(func() { s.destroy(v) })
	readable := map[string]bool{}
	for _, p := range s.phones {
		maps.Copy(readable, s.held(p))
	}
	s.expect(10, "no phone can read old pages by itself", unless(len(readable) < events, "they can read all %d events", events))
	s.serve(v)
	for _, p := range s.draw(len(s.phones)) {
		status := get(v.api.Status(s.ctx))
		s.expect(4, "a server that lacks phones is not whole", unless(status.State != record.Whole, "%+v", status.Standing))
		s.work(p)
		s.pause(2 * time.Second)
	}
	s.recovers(v)
}
