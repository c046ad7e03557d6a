package replication

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// crowdIn has a phone for each letter, which is its ward. A dash is a phone with none.
func crowdIn(t *testing.T, wards string) *crowd {
	c := newCrowd(t, len(wards))
	for i, ward := range wards {
		if ward != '-' {
			c.phones[i].Client.Member.Ward = string(ward)
		}
	}
	return c
}

// sentTo is the phones that have been promised some entries.
func (c *crowd) sentTo(set event.Spans) []*clients.Session {
	return slices.DeleteFunc(slices.Clone(c.phones), func(p *clients.Session) bool { return len(c.Promised(p).Intersect(set)) == 0 })
}

// mostInOneTent is how many of some phones could be in one ward's tent.
func mostInOneTent(phones []*clients.Session) (most int) {
	in := map[string]int{}
	for _, p := range phones {
		in[wardOf(p.Client)]++
	}
	for ward, n := range in {
		if ward != noWard {
			most = max(most, n)
		}
	}
	return most + in[noWard]
}

func (c *crowd) confirm(keeper *clients.Session, set event.Spans) {
	c.Acknowledged(keeper, &wire.Ack{Runs: []wire.Held{{Span: set, Parts: run.Whole, Kept: true}}})
}

// pass sends all that is queued, lets some time go by, and has a round of copies.
func (c *crowd) pass(d time.Duration) {
	for len(c.lanes.Waiting(delivery.Express)) > 0 {
		for _, job := range c.lanes.Start(delivery.Express, false) {
			c.lanes.Finish(job())
		}
	}
	c.clock.Now.Mono += d
	c.SpreadCopies(Round{})
}

func TestNoTentHasAllThreeCopies(t *testing.T) {
	for _, wards := range []string{"AAAAAABBBBBBCCCCCC", "AAAAAAAAB", "----AAAABB", "A-A-A-B", "AaAaB"} {
		for shift := range len(wards) {
			c := crowdIn(t, wards)
			c.clock.Now.Mono += time.Duration(shift) * keeperShift
			written := c.stamp(1)
			c.SpreadCopies(Round{})
			if keepers := c.sentTo(written); len(keepers) != event.SafeCopies || mostInOneTent(keepers) == event.SafeCopies {
				t.Errorf("%s, shift %d: %d keepers, and %d in one tent", wards, shift, len(keepers), mostInOneTent(keepers))
			}
		}
	}
}

func TestOneWardKeepsAllIfNoOtherCan(t *testing.T) {
	for name, spoil := range map[string]func(*clients.Session){
		"is away":     func(b *clients.Session) { b.Client.Session = nil },
		"has no room": func(b *clients.Session) { b.Client.Space = clients.Space{Full: true} },
	} {
		c := crowdIn(t, "AAAAB")
		spoil(c.phones[4])
		written := c.stamp(1)
		c.SpreadCopies(Round{})
		if keepers := c.sentTo(written); !slices.Equal(keepers, c.phones[:3]) {
			t.Errorf("the other ward's phone %s, and %d keepers were sent the write", name, len(keepers))
		}
	}
}

func TestAWardThatAnswersLateIsGivenWhatWasSavedWithoutIt(t *testing.T) {
	c := crowdIn(t, "AAAABB")
	c.history.Ledger.OpenTerm(c.history.Roster.Highest()) // phones are sent nothing of a term that the roster lacks
	late := c.phones[4:]
	round := func(d time.Duration) []*clients.Session {
		for _, p := range c.phones {
			c.lanes.Cancel(p, delivery.Bulk)
		}
		if c.clock.Now.Mono += d; c.SecondWardDue() {
			c.SpreadToSecondWard(Round{})
		}
		return slices.DeleteFunc(slices.Clone(c.phones), func(p *clients.Session) bool { return c.lanes.Idle(p, delivery.Bulk) })
	}
	for _, p := range late {
		p.Client.Session = nil
	}
	written := c.stamp(1)
	c.SpreadCopies(Round{})
	for _, p := range c.sentTo(written) {
		c.confirm(p, written)
	}
	if safe := c.Count(noShares); !slices.Equal(safe, written) || len(round(time.Second)) > 0 {
		t.Fatalf("with one ward in reach, %v is safe, or a fourth phone was sent it", safe)
	}
	for _, p := range late {
		p.Client.Session = p
	}
	first := round(time.Second)
	if len(first) != 1 || !slices.Contains(late, first[0]) || len(round(time.Second)) > 0 {
		t.Fatalf("%d phones were sent it, and not one of the other ward", len(first))
	}
	second := round(recopyPatience)
	if len(second) != 1 || !slices.Contains(late, second[0]) || second[0] == first[0] {
		t.Fatalf("when that did not confirm it, %d were sent it", len(second))
	}
	c.confirm(second[0], written)
	if len(round(time.Minute)) > 0 || c.SecondWardDue() {
		t.Error("it is still being sent")
	}
}

// The late keeper may yet confirm, and would then make a third in its tent.
func TestALateKeepersPlaceGoesToAnotherWard(t *testing.T) {
	c := crowdIn(t, "AAAABB")
	written := c.stamp(1)
	c.SpreadCopies(Round{})
	c.confirm(c.phones[0], written)
	c.confirm(c.phones[4], written)
	c.pass(keeperPatience + CopyEvery)
	if keepers := c.sentTo(written); !slices.Equal(keepers, []*clients.Session{c.phones[1], c.phones[5]}) {
		t.Errorf("%d keepers are awaited, of which %d are in one tent", len(keepers), mostInOneTent(keepers))
	}
}

func TestAWriteDoesNotWaitLongForWardsThatHaveGoneSilent(t *testing.T) {
	c := crowdIn(t, "AAA"+"BBBBBBBBBBBBBBBBBBBBBBBB")
	written := c.stamp(1)
	began := c.now()
	for safe := false; !safe; safe = len(c.Count(noShares)) > 0 {
		if c.now()-began > 1600*time.Millisecond {
			t.Fatal("it is still not safe")
		}
		c.pass(CopyEvery)
		for _, p := range c.phones[:3] {
			if p.LastHeard = c.now(); len(c.Promised(p)) > 0 {
				c.confirm(p, written)
			}
		}
	}
}

func TestABacklogsLastCopyWaitsForABusyPhoneOfAnotherWard(t *testing.T) {
	c := crowdIn(t, "AAAAB")
	other := c.phones[4]
	c.lanes.Add(other, delivery.Bulk, delivery.Ready(&wire.Safe{}))
	other.Awaited = c.now()
	written := c.stamp(1)
	c.Defer(written)
	c.SpreadCopies(Round{})
	if keepers := c.sentTo(written); len(keepers) != 2 {
		t.Fatalf("%d phones of one ward were sent it", len(keepers))
	}
	c.lanes.Cancel(other, delivery.Bulk)
	c.SpreadCopies(Round{})
	if keepers := c.sentTo(written); len(keepers) != 3 || keepers[2] != other {
		t.Errorf("%d phones were sent it, of which %d are in one tent", len(keepers), mostInOneTent(keepers))
	}
}

func TestHoldersOfTwoWardsConvertTheirCopies(t *testing.T) {
	c := crowdIn(t, "AAABB")
	c.Convert(c.stamp(5)[0], c.phones, nil)
	c.SpreadOutlines(func() Pressure { return Pressure{} })
	if tried := c.conversions[0].tried; len(tried) != event.SafeCopies || mostInOneTent(tried) == event.SafeCopies {
		t.Errorf("%d holders were asked, of which %d are in one tent", len(tried), mostInOneTent(tried))
	}
}

func TestALostCopyIsMadeAgainInAnotherWard(t *testing.T) {
	c := crowdIn(t, "AAAABB")
	c.history.Ledger.OpenTerm(c.history.Roster.Highest()) // phones are sent nothing of a term that the roster lacks
	written := c.stamp(1)
	for _, p := range []*clients.Session{c.phones[0], c.phones[1], c.phones[4]} {
		c.confirm(p, written)
	}
	c.Count(noShares)
	c.phones[4].Client.Member.WrittenOff = true
	recopier := NewRecopier(c.Replicator)
	copies, _ := recopier.Count(Census{ReliedOn: (*clients.Client).Keeps})
	recopier.Send(copies, Mending{ShareBytes: func(*clients.Client) int64 { return 0 }})
	if sent := c.lanes.Waiting(delivery.Bulk); !slices.Equal(sent, c.phones[5:]) {
		t.Errorf("%d phones were sent it, and not the other ward's alone", len(sent))
	}
}
