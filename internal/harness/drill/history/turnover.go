package history

import (
	"context"
	"errors"
	"os"

	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/harness/drill/workload"
	"lifeboat/internal/host/wake"
)

// carryOut makes a step that falls in the history.
func (p *past) carryOut(ctx context.Context, step scenario.Step) error {
	if isBackup(step) {
		return p.backUp(ctx, step)
	}
	return wake.Each(ctx, step.Phones.List(len(p.phones)), 1, func(ctx context.Context, n int) error {
		if step.Do == scenario.PhoneLost {
			return p.leave(n)
		}
		if at, late := p.Scenario.JoinsAt(n); !late || at != step.AtS || p.phones[n] != nil {
			return nil // only a phone's first step can bring it, since its name stays taken once it has left
		}
		return p.join(ctx, n)
	})
}

// leave takes a phone away with no word to the server. The judge is not told of a loss either: the server has over a
// day to notice and repair it, so every safe write must again outlive any two phones by the end.
func (p *past) leave(n int) error {
	h := p.phones[n]
	if h == nil {
		return nil
	}
	p.phones[n] = nil
	err := h.Close()
	p.site.PeakBytes = max(p.site.PeakBytes, h.PeakBytes())
	return errors.Join(err, os.RemoveAll(h.Dir()))
}

// serviceTest says whether a phone is at the site at some time in the history. It goes by the scenario, since writes
// are read ahead of the steps that bring their phones.
func (p *past) serviceTest() func(phone int, t float64) bool {
	stays := make([]workload.Period, p.Scenario.Phones.Count)
	for n := range stays {
		stays[n] = p.Scenario.StayOf(n, p.Until)
	}
	return func(phone int, t float64) bool { return stays[phone].Has(t) }
}
