//go:build unix

package story

import (
	"time"

	"lifeboat/check/client"
	"lifeboat/check/record"
)

// upgradeTo gives a site of an earlier release some past, and then upgrades it.
func upgradeTo(later client.Lifeboat) []Act {
	return []Act{
		serverDestroyed, phonesKilled,
		{"the site is upgraded, and its server lost halfway", func(s *site) { s.upgrade(later) }},
	}
}

// upgrade takes the server first, and the phones one by one. Those that wait go on writing, and can hand over nothing.
func (s *site) upgrade(later client.Lifeboat) {
	v, phones := s.servers[0], s.draw(len(s.phones))
	s.fault(record.Fault{What: record.Upgraded})
	v.kill()
	s.lifeboat = later
	s.lifeboat.Verify(s.log, v.dir)
	s.serve(v)
	for i, p := range phones {
		s.pause(time.Second)
		killPhones(p)
		s.lifeboat.Verify(s.log, p.dir)
		s.work(p)
		if i == len(phones)/2 {
			s.staysUnheard(v, phones[i+1:])
			s.destroy(v)
			s.serve(v)
		}
	}
	s.recovers(v)
}
