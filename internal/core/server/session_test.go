package server

import (
	"testing"

	"lifeboat/internal/format/wire"
)

// Working the answer out afresh would visit every waiting outbox, for each ping of each phone.
func TestAPingIsAnsweredAsOfTheLastDrain(t *testing.T) {
	c := newCrowd(t, 2)
	expect := func(when string, rebuilding bool) {
		t.Helper()
		c.Receive(*c.now, c.phones[0].Conn, wire.Encode(&wire.Ping{}))
		if got := sent[*wire.Ping](c); len(got) != 1 || got[0].Rebuilding != rebuilding {
			t.Errorf("%s, the answer should have rebuilding %v", when, rebuilding)
		}
	}
	c.Drain(*c.now)
	c.declare(1000, c.phones[1])
	expect("before the next Drain", false)
	c.Drain(*c.now)
	expect("with an outbox coming", true)
	c.Closed(*c.now, c.phones[1].Conn)
	c.Drain(*c.now)
	expect("with nothing left to fetch", false)
}
