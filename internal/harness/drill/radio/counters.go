package radio

import "time"

// SmallTurn is the number of bytes below which a turn counts as small: a write, a receipt, a request or a ping.
const SmallTurn = 600

// A Class is one kind of turn on the air. Each turn is of exactly one.
type Class int

// The classes. Those of slow stations are of any size.
const (
	UpSmall Class = iota
	UpLarge
	DownSmall
	DownLarge
	UpSlow
	DownSlow
	classes
)

// A Tally adds up the turns of one class. On a plain channel, each packet is a turn.
type Tally struct {
	Turns, Bytes int64
	Airtime      time.Duration
}

// Counters measure traffic. Bytes are all that was given to the sockets, TLS included, once each.
type Counters struct {
	Up, Down int64         // from stations, and to them
	Airtime  time.Duration // with repeats, second crossings, slow stations and contention
	// Pending is, for a station, how long it has had packets on the air or waiting for it, in either direction.
	Pending time.Duration
	ByClass [classes]Tally
}

// Bytes is the traffic in both directions.
func (c Counters) Bytes() int64 { return c.Up + c.Down }

// Plus is the traffic of both.
func (c Counters) Plus(other Counters) Counters { return c.combine(other, 1) }

// Since is the traffic that came after an earlier reading.
func (c Counters) Since(earlier Counters) Counters { return c.combine(earlier, -1) }

func (c Counters) combine(other Counters, sign int64) Counters {
	c.Up += sign * other.Up
	c.Down += sign * other.Down
	c.Airtime += time.Duration(sign) * other.Airtime
	c.Pending += time.Duration(sign) * other.Pending
	for class, tally := range other.ByClass {
		c.ByClass[class].Turns += sign * tally.Turns
		c.ByClass[class].Bytes += sign * tally.Bytes
		c.ByClass[class].Airtime += time.Duration(sign) * tally.Airtime
	}
	return c
}

func (c *Counters) add(t *turn) {
	f := t.packets[0].flow
	bytes := int64(0)
	for _, p := range t.packets {
		bytes += int64(len(p.data))
	}
	if f.up {
		c.Up += bytes
	} else {
		c.Down += bytes
	}
	c.Airtime += t.airtime
	tally := &c.ByClass[classOf(f, bytes)]
	tally.Turns++
	tally.Bytes += bytes
	tally.Airtime += t.airtime
}

func classOf(f *flow, bytes int64) Class {
	slow := f.link.slowMbitS > 0
	switch {
	case f.up && slow:
		return UpSlow
	case slow:
		return DownSlow
	case f.up && bytes < SmallTurn:
		return UpSmall
	case f.up:
		return UpLarge
	case bytes < SmallTurn:
		return DownSmall
	}
	return DownLarge
}
