package app

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/service/english"
)

// A busySite has 24 wards, so that each has one follower. Three apps of ward 0 are open, and all others are put away.
type busySite struct {
	*testSite
	open []offline
}

func newBusySite(t *testing.T, phones int) busySite {
	s := busySite{testSite: newTestSite(t, 4096)}
	for n := range phones {
		if n < 3 {
			s.open = append(s.open, s.enrol(fmt.Sprint("nurse", n), "0"))
		} else {
			s.enrol(fmt.Sprint("nurse", n), fmt.Sprint(n%24)).use(time.Second, inPocket)
		}
	}
	for n := range 2 {
		s.write(patient(fmt.Sprint("P-", n)), "register", fmt.Sprintf(`{"ward":"%d"}`, n))
	}
	return s
}

// rush writes ten notes a second, which fills a page within two sync periods. Half are of ward 0's patient.
func (s busySite) rush(d time.Duration) {
	var using sync.WaitGroup
	using.Go(func() { useAll(d, s.open...) })
	for range int(d.Seconds()) {
		for n := range 10 {
			s.write(patient(fmt.Sprint("P-", n%2)), "note", `{}`)
		}
		time.Sleep(time.Second)
	}
	using.Wait()
}

// resting gives the open apps that have not synced lately.
func (s busySite) resting() []offline {
	return slices.DeleteFunc(slices.Clone(s.open), func(a offline) bool {
		return time.Since(time.UnixMilli(a.host.Status().AsOf)) < 2*syncEvery
	})
}

func TestInABusyHourOnlyALargeSitesFollowersSyncEveryFewSeconds(t *testing.T) {
	for phones, want := range map[int]int{48: 0, 49: 2} {
		t.Run(fmt.Sprint(phones, " phones"), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s := newBusySite(t, phones)
				s.rush(time.Minute)
				written := len(must(s.truth().Patient("P-0")).Timeline)
				s.rush(3 * syncEvery)
				resting := s.resting()
				if len(resting) != want {
					t.Fatalf("%d apps have stopped syncing, not %d", len(resting), want)
				}
				for _, a := range s.open {
					stamps, _ := a.stampsOn("P-0")
					if lacks := english.Of(ask[Status](a, "status", "null").Lacks); lacks != "" || stamps < written {
						t.Errorf("an app has %d of its ward's %d records, and says %q", stamps, written, lacks)
					}
				}
				if want > 0 {
					s.wantNoChartsSent()
					s.wantToFindAnotherWardsPatient(resting[0])
					useAll(4*time.Minute, s.open...)
					if n := len(s.resting()); n > 0 {
						t.Errorf("%d apps still do not sync, long after the rush", n)
					}
				}
			})
		})
	}
}

func (s busySite) wantToFindAnotherWardsPatient(a offline) {
	s.write(patient("Q-1"), "register", `{"ward":"1","name":"Zainab"}`)
	if found := ask[Found](a, "find", `"Zainab"`); found.Lacks == "" {
		s.t.Errorf("it finds %d patients, and has no doubt", len(found.Matches))
	}
	s.rush(time.Second)
	if found := ask[Found](a, "find", `"Zainab"`); len(found.Matches) != 1 || found.Lacks != "" {
		s.t.Errorf("a second later it finds %d patients, and says %q", len(found.Matches), english.Of(found.Lacks))
	}
}

// wantNoChartsSent goes on past a sync that falls due. Other wards' summaries would cost as much as the syncs that are declined.
func (s busySite) wantNoChartsSent() {
	s.forgetSent()
	for range 6 {
		if s.rush(time.Minute); s.bytesSent(&wire.Charts{}) > 0 {
			s.t.Fatalf("%d bytes of charts were sent", s.bytesSent(&wire.Charts{}))
		}
	}
}
