package phone

import (
	"fmt"
	"testing"
	"time"

	"lifeboat/internal/model/clock"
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
	const forms = 7000
	for n := range forms {
		makeSafe(p.outbox, p.outbox.add(write, fmt.Sprint(n)).ID)
		p.Drain(clock.Now{Mono: time.Duration(n) * time.Second})
	}
	if held := p.runStore.Holdings().Whole.Len(); held != 500 || len(p.outbox.forms.byHash) != forms {
		t.Errorf("with %d forms remembered, it holds %d of 500", len(p.outbox.forms.byHash), held)
	}
}
