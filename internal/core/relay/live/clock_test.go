package live

import (
	"testing"
	"time"
)

// Word of who was heard is dated by the receiver's clock, so an estimate of that clock must never be ahead of it.
func TestSettingTheWallClockForwardDoesNotAdvanceAPeersClock(t *testing.T) {
	v := New(Config{})
	v.Advance(Time{Wall: 1, Now: time.Second})
	p := v.peer(Route{Link: 1})
	before := v.clock + p.offset
	v.Advance(Time{Wall: time.Hour.Milliseconds(), Now: 2 * time.Second})
	if moved := v.clock + p.offset - before; moved != time.Second {
		t.Errorf("in one second, the peer's clock is taken to have moved by %s", moved)
	}
}
