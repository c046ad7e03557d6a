package app

import (
	"slices"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/topics"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/silence"
)

// Staff who open another ward's chart may be about to give a dose. The phone says so, and if it then falls silent, that
// chart's doses are doubted as its own ward's are.

// A visit is the last time that one such chart was shown.
type visit struct {
	chart uint32 // as in silence.Opened
	at    time.Time
}

// noteVisit takes a chart that is being shown.
func (a *App) noteVisit(p *clinic.Patient) {
	if ward := a.host.Status().Self.Ward; ward == "" || p.InWard(ward) || len(p.Chains) == 0 {
		return
	}
	chart := uint32(topics.Doses(p.Chains[0]))
	a.visits = slices.DeleteFunc(a.visits, func(v visit) bool { return v.chart == chart })
	a.visits = append(record.Tail(a.visits, len(silence.Opened{})-1), visit{chart, time.Now()})
	a.host.Do(func(p *phone.Phone, _ clock.Now) { p.SetOpened(a.visited()) })
}

// visited gives those that were shown lately.
func (a *App) visited() (charts silence.Opened) {
	for i, v := range a.visits {
		if since(v.at) < record.CloseCare {
			charts[i] = v.chart
		}
	}
	return charts
}
