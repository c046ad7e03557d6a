package flow

import "time"

// A server whose cores are busy reads its sockets late. The air then stands idle until it asks again, unless it had asked for
// that much more. A queue cannot fake this: no radio brings a request's bytes in a small part of their airtime.

const (
	// Messages that are read this close together had been waiting.
	oneReading = 2 * time.Millisecond
	// A longer pause than this is seldom, and to allow for it would lengthen the queue of a plain channel at all other times.
	longestPause = 80 * time.Millisecond
)

// lateHost is how late the server has been reading.
type lateHost struct {
	readAt time.Duration // when it last read anything
	pause  time.Duration // before the messages that it read then
	usual  time.Duration // a running mean, over long requests, of the pauses that they were seen to wait out
}

func (h *lateHost) read(now time.Duration) {
	if now-h.readAt > oneReading {
		h.pause = min(now-h.readAt, longestPause)
	}
	h.readAt = max(h.readAt, now)
}

// note takes a request that needed several turns on the air. Only where apps talk all the time does a silence show how
// long the server was not reading, so their airtime bounds it.
func (h *lateHost) note(airtime, spread, chatter time.Duration) {
	var waited time.Duration
	if spread < min(airtime/4, oneReading) {
		waited = min(h.pause, chatter)
	}
	h.usual += (waited - h.usual) / 8
}
