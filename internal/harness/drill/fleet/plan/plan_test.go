package plan_test

import (
	"math"
	"slices"
	"testing"

	"lifeboat/internal/harness/drill/fleet/plan"
)

func drawn(t *testing.T, machines int) (*plan.Plan, []*plan.Site) {
	t.Helper()
	p := &plan.Plan{Seed: 1, EnrolS: 5, HistoryS: 10, SettleS: 5, LeadInS: 5, RunS: 60, QuietS: 5, Groups: []plan.Group{
		{Name: "large", Count: 2, Phones: 180, Crews: 18, Dedicated: true},
		{Name: "small", Count: 100, Phones: 50, Crews: 5},
	}}
	sites, err := p.Sites(machines)
	if err != nil {
		t.Fatal(err)
	}
	return p, sites
}

func TestPhonesAreNeverBesideTheirServers(t *testing.T) {
	for _, machines := range []int{7, 10, 101} {
		_, sites := drawn(t, machines)
		for _, s := range sites {
			used := slices.Sorted(slices.Values(append([]int{s.First, s.Second}, s.Crews...)))
			if len(s.Crews) == 0 || len(slices.Compact(used)) != 2+len(s.Crews) || slices.Max(used) >= machines {
				t.Fatalf("on %d machines, %s has servers on %d and %d, and crews on %v", machines, s.Name, s.First, s.Second, s.Crews)
			}
			if slices.Min(s.Crews) < 4 || (s.First < 4) != s.Group.Dedicated {
				t.Fatalf("on %d machines, %s is on one that is dedicated to another", machines, s.Name)
			}
		}
	}
}

func TestEveryFirstServerDiesAtOnceAndIsReplacedSoon(t *testing.T) {
	p, sites := drawn(t, 10)
	for _, s := range sites {
		if down := s.Lives[0].FromS - p.ZeroS(); s.Real(0) != p.ZeroS() || down <= 0 || down > 40 {
			t.Fatalf("%s dies at %v, and is down for %v", s.Name, s.Real(0), down)
		}
		for realS := 0.0; realS < p.EndS(); realS += 0.7 {
			if back := s.Real(s.T(realS)); math.Abs(back-realS) > 1e-6 || s.T(realS+0.7) < s.T(realS)+0.69 {
				t.Fatalf("%s: %v is t=%v, which is %v", s.Name, realS, s.T(realS), back)
			}
		}
	}
}

func TestTooFewMachinesAreRefused(t *testing.T) {
	p, _ := drawn(t, 7)
	if _, err := p.Sites(6); err == nil {
		t.Error("two machines were enough for a small site")
	}
}

func TestARealOutageIsNotSqueezed(t *testing.T) {
	p, err := plan.Load("../../../../../bench/fleet/plans/large.json")
	if err != nil {
		t.Fatal(err)
	}
	for realOutage, want := range map[bool]float64{false: 40, true: 1200} {
		p.RealOutage = realOutage
		sites, err := p.Sites(3)
		if err != nil {
			t.Fatal(err)
		}
		if down := sites[0].Last().FromS - p.ZeroS(); down != want {
			t.Errorf("with real_outage %v, there is no server for %v s, want %v", realOutage, down, want)
		}
	}
}
