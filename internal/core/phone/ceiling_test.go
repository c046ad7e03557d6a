package phone

import (
	"testing"
	"time"

	"lifeboat/internal/model/clock"
)

func TestARefusedWriteCostsOnlySpareCopies(t *testing.T) {
	for _, onDuty := range []bool{true, false} {
		p := phoneOnDuty(t, 500)
		if !onDuty {
			p.setDuty(nil)
		}
		p.cfg.LeastBudget = 1
		p.SetBudget(MostBudget)
		before := p.heldBytes()
		p.StorageRefused(clock.Now{})
		p.SetBudget(MostBudget) // as a host does every minute
		p.Drain(clock.Now{Mono: time.Minute})
		if kept := p.heldBytes() == before; kept != onDuty || p.room() >= before {
			t.Errorf("on duty %v: it keeps %d of %d bytes, with room for %d", onDuty, p.heldBytes(), before, p.room())
		}
	}
}

func TestACeilingLastsThroughARestartAndRisesOnlyIntoRoomThatWasTried(t *testing.T) {
	p := phoneOnDuty(t, 500)
	least := 2 * p.heldBytes()
	p.cfg.LeastBudget = least
	p.SetBudget(MostBudget)
	var now clock.Now
	p.StorageRefused(now)
	p, err := open(p.store, p.cfg, p.id)
	if err != nil {
		t.Fatal(err)
	}
	for _, fitted := range []bool{false, true} {
		if p.budget() != least || p.ReserveWanted(now) != 0 {
			t.Fatalf("its budget is %d, not %d, and it wants %d set aside", p.budget(), least, p.ReserveWanted(now))
		}
		now.Wall += ceilingStands.Milliseconds()
		wanted := p.ReserveWanted(now)
		p.ReserveTried(now, wanted, fitted)
		if p.budget()+ReserveBytes > p.heldBytes()+wanted {
			t.Fatalf("a trial of %d bytes gave a budget of %d", wanted, p.budget())
		}
	}
	if p.budget() <= least {
		t.Error("its budget does not grow again")
	}
}
