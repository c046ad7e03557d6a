package app

import (
	"maps"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/topics"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/silence"
	"lifeboat/internal/storage/store"
)

// Staff who open another ward's chart may be about to give a dose. The phone says so, and if it then falls silent, that
// chart's doses are doubted as its own ward's are. visitors.go has the other end of that.

const (
	visitsKey = "visits"
	// A chart that stays on the screen is noted again this often.
	noteVisitEvery = time.Minute
)

// visits is the charts of other wards that were lately shown. They are stored, since a restart ends no visit.
type visits struct {
	noted    map[uint32]int64 // in Unix milliseconds, by chart as in silence.Opened
	unsynced bool
}

func loadVisits(st store.Store) visits {
	v := visits{noted: map[uint32]int64{}}
	_ = pack.Load(st, visitsKey, &v.noted) // most phones have none
	return v
}

// noteVisit takes a chart that is being shown.
func (a *App) noteVisit(p *clinic.Patient) {
	if ward := a.host.Status().Self.Ward; ward == "" || p.InWard(ward) || len(p.Chains) == 0 || a.chartsErased {
		return
	}
	v, chart := &a.visits, uint32(topics.Doses(p.Chains[0]))
	if at, noted := v.noted[chart]; noted && since(time.UnixMilli(at)) < noteVisitEvery {
		return
	}
	maps.DeleteFunc(v.noted, func(_ uint32, at int64) bool { return visitHasLapsed(at) })
	v.noted[chart], v.unsynced = now(), true
	a.cache.Put(visitsKey, pack.Record(v.noted))
	a.host.Do(func(p *phone.Phone, _ clock.Now) { p.SetOpened(v.opened()) })
}

func visitHasLapsed(noted int64) bool {
	return since(time.UnixMilli(noted)) >= silence.OpenedFor+noteVisitEvery
}

func (v *visits) opened() silence.Opened {
	var charts []uint32
	for chart, at := range v.noted {
		if !visitHasLapsed(at) {
			charts = append(charts, chart)
		}
	}
	return silence.OpenedOf(charts...)
}
