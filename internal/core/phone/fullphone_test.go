package phone

import (
	"fmt"
	"testing"
	"time"

	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// The duty is taken away behind the phone's back, so any look through its runs would find them free to be pruned.
func TestAFullPhoneDoesNotLookThroughItsRunsAtEveryInput(t *testing.T) {
	p := fullPhone(t)
	var now clock.Now
	p.Drain(now)
	before := p.runStore.Bytes()
	p.state.Duty = nil
	for range 500 {
		now.Mono += time.Millisecond
		p.Drain(now)
	}
	if p.runStore.Bytes() != before {
		t.Error("it weighed its runs again, though nothing had happened")
	}
}

func TestRememberedFormsPushOutNoDuty(t *testing.T) {
	p := phoneOnDuty(t, 500)
	p.SetBudget(p.runStore.Bytes() * 130 / 100)
	term := event.NewTerm(2, 0)
	for n := range uint32(maxForms) {
		w := p.outbox.byID[p.outbox.add(write, fmt.Sprint(n)).ID]
		w.State = event.Stamped
		w.Position = event.Position{Term: term, Seq: n + 1}
		w.changed()
		p.outbox.release(event.Spans{w.Position.Span()})
		p.Drain(clock.Now{Mono: time.Duration(n) * time.Second})
	}
	if held := p.runStore.Holdings().Whole.Len(); held != 500 || len(p.outbox.forms) != maxForms {
		t.Errorf("with %d forms remembered, it holds %d of 500", len(p.outbox.forms), held)
	}
}
