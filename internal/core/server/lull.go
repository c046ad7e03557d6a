package server

import "time"

// burst is how long after a silence the messages that arrive may still be ones that were held up by it.
const burst = time.Second

// A lull is the longest recent silence on a connection. A message does not say when it was sent, and one that ends
// a silence may have waited out all of it: in a frozen server's socket, or behind a broken network.
type lull struct{ length, ended time.Duration }

// note takes the silence before a message that has just arrived.
func (l *lull) note(now, silence time.Duration) {
	if silence >= l.age(now) {
		*l = lull{silence, now}
	}
}

// age is how old a message that arrives now may be.
func (l *lull) age(now time.Duration) time.Duration {
	if now-l.ended > burst {
		return 0
	}
	return l.length + now - l.ended
}
