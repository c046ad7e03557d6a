//go:build unix

package story

import (
	"fmt"
	"slices"
	"time"

	"lifeboat/check/client"
	"lifeboat/check/record"
)

// RaidedWards are those of the site on which Raids is played.
var RaidedWards = []string{"Gate", "Resus", "Theatre", "ICU", "North", "South"}

// raidedPhones is enough that a few copies of a write cannot reach every ward by chance.
const raidedPhones = 24

// Raids is the acts for a site with RaidedWards.
func Raids() []Act {
	return []Act{
		{"a raid takes the server, the hubs and most phones", func(s *site) { s.isRaided(func() {}) }},
		{"a raid comes while there is no server", func(s *site) { s.isRaided(s.beginOutage) }},
	}
}

// isRaided lets staff work, and waits two sync periods. It then tries a rebuild from each ward alone, from each of two shifts,
// and from a random third. None has a hub.
func (s *site) isRaided(before func()) {
	v := s.servers[0]
	for len(s.phones) < raidedPhones {
		s.enrol(v, fmt.Sprint("phone-", len(s.phones)))
	}
	hubs := s.powerHubs()
	before()
	s.pause(6 * time.Second)
	s.quiet()
	for _, p := range s.phones {
		s.expect(11, "a write becomes copied or safe", p.reaches(p.write("last", `{}`, ""), record.Copied, record.Safe))
	}
	time.Sleep(2 * syncPeriod)
	s.fault(record.Fault{What: "every phone killed at once"})
	killPhones(s.phones...)
	s.destroy(v)

	others := without(s.phones, hubs...) // in order of enrolment, so each half has every ward
	for _, ward := range s.wards {
		s.tryRaid("ward "+ward, without(s.inWard(ward), hubs...))
	}
	s.tryRaid("the day shift", others[:len(others)/2])
	s.tryRaid("the night shift", others[len(others)/2:])
	s.tryRaid("a random third", without(s.draw(len(s.phones)), hubs...)[:len(others)/3])

	s.work(s.phones...)
	s.watch()
	s.serve(v)
	s.recovers(v)
}

// tryRaid has copies of the spared phones meet a blank server, writes off the rest, and records the history.
func (s *site) tryRaid(what string, spared []*phone) {
	v := s.servers[0]
	copies := s.startTrial(v, spared)
	s.expect(4, "a rebuild ends", s.await(v, func(status client.Status) bool { return len(status.Unheard) > 0 && hasHeard(status, copies) }))
	for _, p := range without(s.phones, spared...) {
		s.run("write-off", "phone", "--data", v.dir, p.name)
	}
	s.expect(4, "a rebuild ends", s.await(v, func(status client.Status) bool { return status.State != record.Rebuilding }))
	s.endTrial(v, copies, record.View{Source: record.Raid, Of: v.api.URL, Spared: what})
}

func hasHeard(status client.Status, phones []*phone) bool {
	return !slices.ContainsFunc(phones, func(p *phone) bool { return slices.Contains(status.Unheard, p.name) })
}
