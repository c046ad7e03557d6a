package sim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// An author draws a story.
type author struct {
	*rand.Rand
	phones int
	losses int           // phones may be lost until two of the first are left
	sync   time.Duration // the period, at a site with shares
	story  strings.Builder
}

// Draw makes the story of a seed. The seed picks the site, which faults happen at all, and how often.
// The site of an even seed has pages that are kept as shares.
func Draw(seed uint64) string { return draw(seed, func(*author) {}) }

// draw calls between after each step of the story's main part.
func draw(seed uint64, between func(*author)) string {
	a := &author{Rand: rand.New(rand.NewPCG(seed, 2))}
	var deck []func(*author)
	if seed%2 == 0 {
		a.codedSite(seed)
		deck = a.deal(shareFaults, 2)
	} else {
		a.site(seed)
		if a.IntN(20) == 0 {
			a.tornFounding()
		}
	}
	deck = append(deck, a.deal(faults, 3)...)
	deck = append(deck, slices.Repeat([]func(*author){(*author).outage}, 1+len(deck)/8)...)
	faultShare := 0.15 + 0.5*a.Float64()
	for range 8 + a.IntN(32) {
		if a.Float64() < faultShare {
			pick(a, deck...)(a)
		} else {
			a.care()
		}
		between(a)
		a.pause()
	}
	return withHolders(withPockets(withPeers(vary(lenient(a.story.String(), seed), seed), seed), seed), seed) + sequel(seed, a.phones)
}

// lenient has the phones with a scope or an age keep what a raid needs, in half of the stories from FirstWithHolders on.
func lenient(story string, seed uint64) string {
	if seed < FirstWithHolders || seed/2%2 == 0 {
		return story
	}
	return strings.ReplaceAll(story, " scope=", " strict=no scope=")
}

// deal takes one in so many of some faults, each up to three times.
func (a *author) deal(from []func(*author), oneIn int) (deck []func(*author)) {
	for _, fault := range from {
		if a.IntN(oneIn) == 0 {
			deck = append(deck, slices.Repeat([]func(*author){fault}, 1+a.IntN(3))...)
		}
	}
	return deck
}

func pick[T any](a *author, choices ...T) T { return choices[a.IntN(len(choices))] }

func (a *author) say(format string, args ...any) { fmt.Fprintf(&a.story, format+"\n", args...) }

func (a *author) site(seed uint64) {
	a.phones = 3 + a.IntN(1+a.IntN(10))
	a.losses = a.phones - 2
	a.say("site seed=%d phones=%d wards=%d patients=%d page=%d custody=%s sync=%s latency=%s fsync=%s work=%s spellings=%d",
		seed, a.phones, 1+a.IntN(3), 1+a.IntN(8), pick(a, 4, 8, 16), pick(a, "on", "on", "off"), pick(a, "3s", "8s", "20s", "1m"),
		pick(a, "2ms", "20ms", "200ms"), pick(a, "1ms", "10ms", "300ms"), pick(a, "0s", "10ms", "200ms"), spellingsOfSeed(seed))
	for range a.IntN(3) {
		a.say("retention %s budget=%d scope=%s max_age=%s",
			a.some(), pick(a, 0, 0, 6000, 12000, 24000), a.scope(), pick(a, "0s", "0s", "5s"))
	}
}

func (a *author) scope() string { return pick(a, "site", "ward", "touched") }

func (a *author) one() int { return a.IntN(a.phones) }

func (a *author) some() string {
	from := a.one()
	return pick(a, fmt.Sprint(from), fmt.Sprint(from), fmt.Sprintf("%d-%d", from, from+a.IntN(a.phones-from)), "all")
}

func (a *author) server() string { return pick(a, "A", "A", "B", "B", "C") }

// between draws a time evenly on a logarithmic scale.
func (a *author) between(least, most time.Duration) time.Duration {
	return time.Duration(float64(least) * math.Pow(float64(most)/float64(least), a.Float64())).Round(time.Millisecond)
}

func (a *author) while() time.Duration { return a.between(200*time.Millisecond, 20*time.Second) }

func (a *author) pause() {
	if a.IntN(5) > 0 {
		a.say("wait %s", a.between(2*time.Millisecond, 8*time.Second))
	}
}

func (a *author) awhile() {
	for range a.IntN(4) {
		a.care()
		a.pause()
	}
}

func (a *author) care() {
	switch a.IntN(12) {
	case 0:
		a.say("double_tap %s", a.some())
	case 1:
		a.say("chart_reads %s", a.some())
	case 2:
		a.say("sync %s", a.some())
	case 3:
		a.say("outside_write")
	case 4:
		a.say("write %d %s", a.one(), pick(a, "n=3", "n=5 bytes=200", "n=20", "n=55", "n=2 bytes=5000", "n=5 bytes=5000"))
	default:
		a.say("write %s", a.some())
	}
}
