package flow

import (
	"testing"
	"time"
)

func TestHistoryLeavesACrowdedAccessPointOnlyWhileAnOutboxIsHindered(t *testing.T) {
	m := model{phones: phones(60, 6, 2, 5*ms)}
	now := 3 * time.Second
	m.run(now)
	p, holder, writer := m.net.Near, &Link{}, &Link{}
	meetCrowd := func(l *Link, movable bool) {
		m.net.Received(now, l, 100)
		r := p.Ask(now, l, Order{Bytes: leastRequest, Movable: movable})
		now += 100 * ms
		p.Done(now, r, 11*ms)
	}
	meetCrowd(holder, true)
	if !p.Free(now, holder, true) || p.Yields(now) {
		t.Error("history makes way for nothing")
	}
	meetCrowd(writer, false)
	if p.Free(now, holder, true) || !p.Free(now, writer, false) {
		t.Error("history does not make way")
	}
	if !p.Free(now+yieldFor, holder, true) {
		t.Error("history makes way for good")
	}
}
