package scenario

import (
	"fmt"
	"math/rand/v2"
)

const (
	drawnSteps = 10
	drawnQuiet = 400 // seconds with no fault at the end, in which every phone gets to sync
)

// Draw makes a small site and a schedule of faults from a seed. One story happens to the servers, and a few
// mishaps to the phones and the radio around it. It ends with a live server and a quiet spell, so it can be judged.
func Draw(seed uint64) *Scenario {
	d := &draw{Scenario: blank(), random: rand.New(rand.NewPCG(seed, 0x64726177))}
	d.Name = fmt.Sprint("drawn-", seed)
	d.Seed = seed
	d.LeadInS = 2
	d.OutageRealS = 0
	d.WatchS = 0
	d.site()
	d.unharmed = d.random.Perm(d.Phones.Count)
	d.outage = oneOf(d, 3.0, 20, 120)
	oneOf(d, serverStories...)(d)
	for range 1 + d.random.IntN(4) {
		if len(d.Timeline) <= drawnSteps-2 { // no mishap takes more than two steps
			oneOf(d, mishaps...)(d)
		}
	}
	d.radioTroubles()
	for _, step := range d.Timeline {
		d.RunS = max(d.RunS, step.AtS+step.ForS+drawnQuiet)
	}
	return must(d.complete())
}

type draw struct {
	*Scenario
	random   *rand.Rand
	outage   float64 // when the first replacement starts; the first server's trouble comes at 0
	unharmed []int
}

func oneOf[T any](d *draw, choices ...T) T { return choices[d.random.IntN(len(choices))] }

func (d *draw) site() {
	d.Phones = Phones{Count: 6 + d.random.IntN(11), Wards: 1 + d.random.IntN(3)}
	d.Events = 200 + d.random.IntN(2400)
	d.HistoryHours = oneOf(d, 1.0, 6, 24)
	d.WritesPerS = oneOf(d, 1.0, 2)
	d.Custody = d.random.IntN(4) > 0
	d.Sync = Sync{PeriodS: oneOf(d, 30.0, 120, 300), JitterS: 10, ScreenOnShare: oneOf(d, 1, 1, 1, 0.5), Background: true}
	d.Server.FsyncMs = oneOf(d, 0.0, 5, 20)
	d.Server.PageSize = oneOf(d, 64, 256, 1024)
	for range 2 {
		d.Retention = append(d.Retention, Retention{
			Phones: d.some(), Scope: oneOf(d, "site", "ward", "touched"),
			MaxMB: oneOf(d, 0.25, 1, 16), MaxAgeH: oneOf(d, 0, 0, 0.5),
		})
	}
	for _, c := range []Channel{{Name: "north", Phones: d.some()}, {Name: "south", Phones: All}} {
		c.MbitS = oneOf(d, 2.0, 20, 20)
		c.RTTMs = oneOf(d, 2.0, 5, 40)
		c.Loss = oneOf(d, 0, 0.005, 0.05)
		c.QueueKB = oneOf(d, 32.0, 256)
		c.ServerLink = oneOf(d, "wired", "wifi")
		c.ContentionPenalty = 0.004
		c.SlowPhones = []SlowPhones{{Phones: Select(d.random.IntN(d.Phones.Count)), MbitS: 1}}
		d.Channels = append(d.Channels, c)
	}
}

// radioTroubles gives some sites Wi-Fi's costs, and some a link that fades or a phone that freezes.
func (d *draw) radioTroubles() {
	if d.random.IntN(3) == 0 {
		d.Channels[1].Wifi = &Wifi{
			AccessUs: 70, SlowAccessUs: 700, HeaderBytes: 90, Collisions: 0.07, AggregateMs: 4, DozeAfterMs: 50, DTIMMs: 307,
		}
	}
	troubles := []Action{PhoneFades, PhoneFrozen}
	if n := d.random.IntN(8); n < len(troubles) && len(d.Timeline) < drawnSteps {
		passing(troubles[n])(d)
	}
}

func (d *draw) add(steps ...Step) { d.Timeline = append(d.Timeline, steps...) }

// some selects up to half of the phones.
func (d *draw) some() Selector {
	return Select(d.random.Perm(d.Phones.Count)[:1+d.random.IntN(d.Phones.Count/2)]...)
}

// victim takes a phone that no other mishap will destroy.
func (d *draw) victim() Selector {
	phone := d.unharmed[0]
	d.unharmed = d.unharmed[1:]
	return Select(phone)
}

// moment is a time close to the first death or the first rebuild, where faults do most harm, or between them.
func (d *draw) moment() float64 {
	near := oneOf(d, 0, d.outage/2, d.outage, d.outage)
	return near + float64(d.random.IntN(17)-8)/4
}

func (d *draw) spell() float64 { return oneOf(d, 1.0, 3, 8) }
