package flow

import "time"

// An Order is what a request is for.
type Order struct {
	Bytes   int
	Unready bool // the other end has work to do before the bytes can cross
	Movable bool // another phone could be asked instead
}

// A Request is some bytes on their way to or from a phone.
type Request struct {
	untimed bool // it was made while Network.Untimed held

	link     *Link
	bytes    int
	airtime  time.Duration
	patience time.Duration // the most of its airtime that can pass before its phone is heard
	movable  bool

	// How things stood when it was made.
	asked   time.Duration
	ahead   time.Duration // the airtime that was in flight
	own     time.Duration // of that, to the same phone
	crossed time.Duration // the airtime that had crossed
	chatter time.Duration // Network.chatter
	silence time.Duration // how long its phone had been silent
	asleep  bool          // and so was taken to be dozing
	unready bool          // its time may include other work than the channel's: a phone's waking or reading, or a sync

	began      time.Duration // when its first bytes came, or zero
	overtaken  time.Duration // how much later than it the newest request was made that had been answered by then
	discounted bool
}

// Airtime is what the request is expected to take of the channel.
func (r *Request) Airtime() time.Duration { return r.airtime }

// Discount gives up waiting for the request, so that it takes no room. It may yet be answered.
func (r *Request) Discount() { r.discounted = true }

// Quiet is how long the request has brought nothing.
func (r *Request) Quiet(now time.Duration) time.Duration { return now - max(r.asked, r.began) }

// silent reports whether its phone has sent nothing since it was made.
func (r *Request) silent() bool { return r.link.heard <= r.asked }

// left is the airtime that the request is about to take. A long one makes way for the next before it ends.
func (r *Request) left(now, unit time.Duration) time.Duration {
	switch {
	case r.asleep && r.silent():
		return min(r.airtime, unit/2)
	case r.began == 0 || r.airtime < 2*unit:
		return r.airtime
	}
	return max(r.airtime-(now-r.began), 2*unit)
}
