//go:build unix

package story

import (
	"fmt"
	"slices"
	"time"

	"lifeboat/check/record"
)

// shiftSize is the fewest writers that docs/internals/promises.md counts as a shift.
const shiftSize = 10

// serverDiesAtNight has most of the roster asleep, and a blank server meet just over half of those who were writing.
// The roll call may end early, but the sleepers stay named, and what only they hold stays listed.
func (s *site) serverDiesAtNight() {
	v := s.servers[0]
	s.recovers(v)
	usual := len(s.phones)
	for len(s.phones) < shiftSize+1 {
		s.enrol(v, fmt.Sprint("night-", len(s.started)))
	}
	shift := s.draw(len(s.phones))
	var sleepers []*phone
	for range len(shift) + 2 {
		sleepers = append(sleepers, s.enrolIdle(v, fmt.Sprint("day-", len(s.started))))
	}
	s.pause(6 * time.Second)
	awake := shift[:len(shift)/2+1]
	late := shift[len(shift)/2+1:]
	s.fault(record.Fault{What: "every phone killed at once"})
	killPhones(s.phones...)
	s.destroy(v)
	s.serve(v)
	s.work(awake...)
	s.staysUnheard(v, slices.Concat(late, sleepers))
	s.work(late...)
	s.staysUnheard(v, sleepers)
	s.boot(sleepers...)
	s.recovers(v)
	for _, p := range slices.Clone(s.phones[usual:]) {
		s.retire(v, p)
	}
}

// enrolIdle adds a phone that syncs, and writes nothing.
func (s *site) enrolIdle(v *server, name string) *phone {
	p := s.join(v, name)
	s.boot(p)
	return p
}

// retire takes a phone off the site in good order, so that all its writes are still promised.
func (s *site) retire(v *server, p *phone) {
	p.hush()
	said := s.run("retire", "--data", v.dir, p.name, "--wait", patience.String())
	select {
	case <-p.Ended():
	case <-time.After(patience):
		must(fmt.Errorf("%s never erased itself: %s", p.name, said))
	}
	s.phones = slices.DeleteFunc(s.phones, func(q *phone) bool { return q == p })
}
