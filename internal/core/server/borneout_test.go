package server_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/service/rescue"
	"lifeboat/internal/service/rescue/bundle"
)

// stampedAgainAfterATheft has a day's phone bring a write that the stolen server had stamped. Only the night's phones, which are
// away, have that stamp. It gives the history as it should be once they have come.
func stampedAgainAfterATheft(t *testing.T) (s *site, night []*phone.Phone, want []string) {
	s, author := siteWithAPhoneToLose(t, 10)
	night, day := s.phones[:3], s.phones[3:]
	s.writeOn(day, 1)
	s.syncAll()
	for _, p := range day {
		s.unplug(p)
	}
	written := s.now.Wall
	s.plantAt(written, night[0], author, author, "ketamine")
	s.run(5 * time.Second)
	s.syncAll()
	want = s.history()

	s.replaceAndRevoke(day)
	s.writeOn(day, 1)
	want = append(want, s.history()[1])
	s.plantAt(written, day[0], author, author, "ketamine")
	s.run(5 * time.Second)
	if got := s.history(); len(got) != len(want) || slices.Equal(got, want) {
		t.Fatalf("the write should be at a new position, and the history is %q", got)
	}
	return s, night, want
}

// The night's phones come at each point of the server's rounds, and it dies as soon as it has released them.
func TestAFirstStampIsBackAndSafeBeforeItsExcludedRunIsDropped(t *testing.T) {
	for late := time.Duration(0); late < time.Second; late += 200 * time.Millisecond {
		t.Run(fmt.Sprint(late), func(t *testing.T) {
			s, night, want := stampedAgainAfterATheft(t)
			s.run(late)
			s.connect(night...)
			s.run(20 * time.Millisecond)
			withholds := func(p *phone.Phone) bool { return len(p.RunStore().Withheld()) > 0 }
			for end := s.now.Mono + 10*time.Second; slices.ContainsFunc(night, withholds); s.run(20 * time.Millisecond) {
				if s.now.Mono > end {
					t.Fatal("the night's phones are never released")
				}
			}
			s.replaceFor(s.phones...)
			s.run(10 * time.Second)
			if got := s.history(); !slices.Equal(got, want) {
				t.Errorf("the history is\n%q\nand not\n%q", got, want)
			}
		})
	}
}

func TestARescuePutsAWriteBackAtARevokedServersStamp(t *testing.T) {
	s, _, want := stampedAgainAfterATheft(t)
	var pool rescue.Pool
	for _, p := range s.phones {
		check(t, pool.Add(bundle.Of(p)))
	}
	var rescued strings.Builder
	check(t, must(pool.Merge()).WriteLines(&rescued))
	next := s.successor(3)
	next.importText(rescued.String())
	if got := next.history(); !slices.Equal(got, want) {
		t.Errorf("the history is %q", got)
	}
	if gaps, held := next.server.FormerGaps(), next.server.ForReview(); len(gaps)+len(held) > 0 {
		t.Errorf("the new site lacks %v, and holds %d records for review", gaps, len(held))
	}
}
