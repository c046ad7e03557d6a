package mesh

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/harness/knownbug"
)

// promised is how soon a colleague's record should be shown. A write should be copied as soon.
const promised = 2 * time.Second

// afterServer is a crowd whose server has just died.
func afterServer(phones int, mbitS float64) *crowd {
	c := newCrowd(1, phones)
	c.mbitS = mbitS
	c.serve(10 * time.Second)
	return c
}

func (c *crowd) expectKeepsUp(t *testing.T, when string) {
	t.Helper()
	if copied, seen := c.longestWait(c.local, 2*time.Second), c.longestWait(c.unseen, 2*time.Second); max(copied, seen) > promised {
		t.Errorf("%s, a write took %v to be copied, and one %v to be seen", when, copied, seen)
	}
}

func TestACrowdKeepsUpFromItsServersDeath(t *testing.T) {
	t.Parallel()
	c := afterServer(180, 20)
	busy := c.busy
	if c.serve(time.Minute); c.busy-busy > time.Minute/1000 {
		t.Errorf("ready links took %v of a minute's air", c.busy-busy)
	}
	clear(c.sent)
	if copied, seen := c.longestWait(c.local, 2*time.Second), c.longestWait(c.unseen, 3*time.Second); copied > promised || seen > 3*time.Second {
		t.Errorf("a write took %v to be copied, and one %v to be seen", copied, seen)
	}
	if c.sent["dial"] > 10 {
		t.Errorf("%d phones had to dial", c.sent["dial"])
	}
	clear(c.sent)
	written := c.written
	c.expectKeepsUp(t, "on a sound channel")
	if written = c.written - written; c.sent["posts uploaded alone"] > written/10 {
		t.Errorf("%d of %d writes were uploaded twice", c.sent["posts uploaded alone"], written)
	}
}

func TestCopyingKeepsUpOnANarrowChannel(t *testing.T) {
	t.Parallel()
	c := afterServer(180, 5)
	c.play(12 * time.Second)
	if waited := c.longestWait(c.local, 10*time.Second); waited > 3*time.Second {
		t.Errorf("a write took %v to be copied", waited)
	}
}

func TestACrowdCatchesUpSoonAfterAFaultOfTheChannel(t *testing.T) {
	for name, fault := range map[string]func(c *crowd){
		"a jam":    func(c *crowd) { c.mbitS = 2; c.play(10 * time.Second) },
		"no Wi-Fi": func(c *crowd) { c.down = true; c.play(5 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := afterServer(180, 20)
			c.play(5 * time.Second)
			fault(c)
			c.mbitS, c.down = 20, false
			c.play(4 * time.Second)
			if waited := c.longestWait(c.local, 4*time.Second); waited > promised {
				t.Errorf("4 s later, a write took %v to be copied", waited)
			}
			c.expectKeepsUp(t, "8 s later")
		})
	}
}

func TestCopyingGoesOnWhenTheReadyHubIsLostWithTheServer(t *testing.T) {
	t.Parallel()
	c := afterServer(180, 20)
	c.lose(c.phones[0])
	if waited := c.longestWait(c.local, 10*time.Second); waited > 6*time.Second {
		t.Errorf("a write took %v to be copied", waited)
	}
}

// Four wards of six are lost, and the hub still has their links.
func TestCopyingRecoversSoonAfterARaidThatTakesMostWards(t *testing.T) {
	for name, raid := range map[string]struct {
		hubsLost int
		longest  time.Duration
	}{
		"no hub is lost": {0, 3 * time.Second},
		"one is":         {1, 9 * time.Second},
		"both are":       {2, 9 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := afterServer(180, 20)
			c.writesPerS = 20
			c.play(40 * time.Second)
			hubs := c.phones[179].routes()
			for i, p := range c.phones {
				rank := slices.IndexFunc(hubs, func(l *link) bool { return l.twin == nil && l.peer == p.self.Phone })
				if rank < 0 && i%6 < 4 || rank >= 0 && rank < raid.hubsLost {
					c.lose(p)
				}
			}
			if waited := c.longestWait(c.local, 20*time.Second); waited > raid.longest {
				t.Errorf("a write took %v to be copied", waited)
			}
			if waited := c.longestWait(c.local, 5*time.Second); waited > promised {
				t.Errorf("20 s later, a write took %v to be copied", waited)
			}
		})
	}
}

func TestCopyingRecoversWhenTheOnlyHubTurnsSlow(t *testing.T) {
	t.Parallel()
	c := afterServer(180, 20)
	c.play(20 * time.Second)
	c.phones[0].slow = true
	c.play(30 * time.Second)
	if waited := c.longestWait(c.local, 3*time.Second); !c.phones[0].self.Slow || waited > promised {
		t.Errorf("the hub has stepped down: %v; a write took %v to be copied", c.phones[0].self.Slow, waited)
	}
}

func TestACellsHubThatTurnsSlowStepsDown(t *testing.T) {
	t.Parallel()
	c := afterServer(270, 20)
	c.play(15 * time.Second)
	i := 1 + slices.IndexFunc(c.phones[1:], func(p *crowdPhone) bool { return len(p.hub.members) > cellSize/2 })
	if i == 0 {
		t.Fatal("the site has one hub")
	}
	c.phones[i].slow = true
	c.play(30 * time.Second)
	seen := c.longestWait(c.unseen, time.Second)
	knownbug.Expect(t, "N4303", c.phones[i].self.Slow, "it is still a hub, and a record has not been shown for %v", seen)
}

// Such a site is divided into cells. Here they share one channel, and write twice as fast as any promise allows for.
func TestAVeryLargeSiteShowsRecordsInTime(t *testing.T) {
	t.Parallel()
	c := afterServer(390, 20)
	c.writesPerS = 130
	c.play(25 * time.Second)
	if waited := c.longestWait(c.local, time.Second); waited > 2*promised {
		t.Errorf("a write took %v to be copied", waited)
	}
	seen := c.longestWait(c.unseen, time.Second)
	knownbug.Expect(t, "R19", seen <= promised, "a record has not been shown for %v", seen)
}

func TestMembersLeaveTheSearchForAServerToTheirHub(t *testing.T) {
	t.Parallel()
	c := afterServer(60, 20)
	c.play(5 * time.Second)
	hub, member := c.phones[0], c.phones[59]
	if hubs, members := hub.ServerSearchGap(time.Hour), member.ServerSearchGap(time.Hour); hubs > time.Second || members < 5*time.Second {
		t.Errorf("the hub searches every %v, and a member every %v", hubs, members)
	}
	hub.served = true
	if c.play(time.Second); !member.sought {
		t.Error("the member is not told that its hub has found a server")
	}
}

func TestReadyLinksFollowTheServersList(t *testing.T) {
	t.Parallel()
	c := afterServer(60, 20)
	old, list := c.phones[0], &wire.Hubs{}
	for _, p := range c.phones[1:] {
		list.Best = append(list.Best, p.Self())
	}
	slices.SortFunc(list.Best, wire.Hub.Compare)
	for _, p := range c.phones {
		p.Listed(&wire.Hubs{Best: list.Best[:8], Slow: p == old})
	}
	c.serve(20 * time.Second)
	for i, p := range c.phones {
		if first := p.routes()[0].route.hub; first.Phone != list.Best[0].Phone {
			t.Fatalf("phone %d would use %+v", i, first)
		}
	}
}
