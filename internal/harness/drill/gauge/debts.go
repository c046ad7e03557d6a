package gauge

import (
	"lifeboat/internal/harness/drill/logbook"
	"lifeboat/internal/harness/drill/pool"
)

// Came notes that a phone has opened a link to the server.
func (g *Gauge) Came(phone int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if a := g.accounts[phone]; a != nil && !a.came {
		a.came = true
		g.newcomers = true
	}
}

// Excuse forgets a phone whose disk is gone or harmed, unless the server has all that it could give.
func (g *Gauge) Excuse(phone int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.excused[phone] = true
	if a := g.accounts[phone]; a != nil && !a.part.paid() {
		delete(g.accounts, phone)
		g.reckonAll()
	} else if a != nil {
		a.unsafe = nil
	}
}

// reckonAll works out every debt, from the phones that count.
func (g *Gauge) reckonAll() {
	g.everything = pool.Recover(g.held(func(*account) bool { return true }), 0)
	awake := g.held(func(a *account) bool { return a.Awake })
	g.awake = g.renew(g.awake, pool.Recover(awake, 0), awake)
	g.reckonCame()
}

// reckonCame works out the debts that change as phones come. One that has come can help only with what those who
// have come can recover. One that has not might help with anything.
func (g *Gauge) reckonCame() {
	came := g.held(func(a *account) bool { return a.came })
	g.came = g.renew(g.came, pool.Recover(came, 0), came)
	for _, a := range g.accounts {
		of := g.everything
		if a.came {
			of = g.came.yield
		}
		a.part = g.renew(a.part, a.Held.Part(of), []pool.Holding{a.Held})
	}
	g.newcomers = false
}

func (g *Gauge) held(counts func(*account) bool) (held []pool.Holding) {
	for _, a := range g.accounts {
		if counts(a) {
			held = append(held, a.Held)
		}
	}
	return held
}

// renew gives the debt that takes the place of an old one, if there is one. Whatever was paid of the old keeps its
// time, unless the new one asks for more than the last reading showed.
func (g *Gauge) renew(old *debt, yield pool.Yield, phones []pool.Holding) *debt {
	d := newDebt(yield, phones, g.recent)
	if old == nil {
		return d
	}
	d.settle(g.last, g.book)
	if d.essentialsAt != logbook.Never {
		d.essentialsAt = min(d.essentialsAt, old.essentialsAt)
	}
	if d.paid() {
		d.paidAt = min(d.paidAt, old.paidAt)
	}
	return d
}
