//go:build unix

package story

import (
	"fmt"
	"os"
	"strings"
	"time"

	"lifeboat/check/client"
	"lifeboat/check/record"
)

// upgradeTo gives a site of an earlier release some past, and then upgrades it.
func upgradeTo(earlier, later client.Lifeboat) []Act {
	return []Act{
		{"a long backlog goes up", (*site).backlogIsLong}, serverDestroyed, phonesKilled,
		{"the site is upgraded in a drawn order, and its server lost on the way", func(s *site) { s.upgrade(earlier, later) }},
	}
}

// upgrade takes the phones one by one, and the server at a drawn point among them. Before and after that point the
// server may be lost. Phones of the other release than the server's go on writing, and can hand over nothing.
func (s *site) upgrade(earlier, later client.Lifeboat) {
	v := s.servers[0]
	phones := s.draw(len(s.phones))
	serversTurn := s.random.IntN(len(phones))
	serversRelease := earlier
	s.pileUp()
	for i, p := range phones {
		s.lifeboat = serversRelease
		if s.random.IntN(3) == 0 {
			s.destroy(v)
			s.serve(v)
		}
		time.Sleep(s.moment())
		s.lifeboat = later
		if i == serversTurn {
			serversRelease = later
			v.kill()
			s.fault(record.Fault{What: record.Upgraded})
			s.serve(v)
			s.expect(5, "a phone of an earlier release is told to upgrade", s.logsSoon("update the older"))
			s.expect(4, "the operator is told of phones of an earlier release", s.statusSoonSays(v, "older release"))
		}
		if i >= serversTurn && i > 0 { // a blank server has no names until a phone of its own release comes
			s.waitUnheard(v, phones[i:])
		}
		killPhones(p)
		s.lifeboat.Verify(s.log, p.dir, "")
		s.work(p)
	}
	s.recovers(v)
}

// waitUnheard expects an upgraded server to name the phones that are not, though they keep calling, for several sync periods.
func (s *site) waitUnheard(v *server, waiting []*phone) {
	const claim = "phones that wait for their upgrade are named, and the site is not whole"
	named := func(status client.Status) bool { return status.State != record.Whole && namesAll(status, waiting) }
	s.expect(4, claim, s.await(v, named))
	for range 12 {
		time.Sleep(500 * time.Millisecond)
		status, err := v.api.Status(s.ctx)
		s.expect(4, claim, unless(err == nil && named(status), "%+v, %v", status.Standing, err))
	}
}

// logsSoon is a failure unless some process logs some words from now on.
func (s *site) logsSoon(words string) error {
	from := get(s.logs.Stat()).Size()
	return s.soonHas(words, func() string { return string(get(os.ReadFile(s.logs.Name()))[from:]) })
}

func (s *site) statusSoonSays(v *server, words string) error {
	return s.soonHas(words, func() string { return s.run("status", "--data", v.dir) })
}

func (s *site) soonHas(words string, read func() string) error {
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); s.pause(time.Second) {
		if strings.Contains(read(), words) {
			return nil
		}
	}
	return fmt.Errorf("nothing said %q", words)
}
