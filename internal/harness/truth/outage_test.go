package truth

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/harness/drill/workload"
	"lifeboat/internal/model/event"
)

// This file plays the drill's workload through the fold alone, with no server for its last hours and everyone in reach.

// workloadEnds is the time from which the workload counts back, in the dates that its records give.
var workloadEnds = time.Date(2026, time.March, 14, 3, 0, 0, 0, time.UTC)

// charts holds each entity's entries, in order.
type charts map[event.Entity][]event.Entry

func (c charts) add(e event.Entry) {
	for _, entity := range e.Entities {
		c[entity] = append(c[entity], e)
	}
}

func (c charts) site() clinic.Site {
	return clinic.Site{Read: func(entity event.Entity) ([]event.Entry, error) { return c[entity], nil }}
}

// openAlerts gives the kind of each of a patient's alerts, by its id.
func (c charts) openAlerts(key string) map[string]string {
	kinds := map[string]string{}
	for _, alert := range must(c.site().Summary(key)).Alerts {
		kinds[alert.ID] = alert.Kind
	}
	return kinds
}

// A longOutage is one workload written twice: with a server throughout, and with an outage that is stamped at the end.
type longOutage struct {
	served, stamped charts
	backlog         []event.Entry // the outage's writes, phone by phone
}

func playLongOutage(p workload.Params, outage time.Duration, flags event.Circumstances) longOutage {
	o, live := longOutage{served: charts{}, stamped: charts{}}, charts{}
	term, counters := event.NewTerm(1, 0), map[int]uint32{}
	var seq, beforeOutage uint32
	upTo := func(seq uint32) event.Seen {
		return event.Seen{All: event.Spans{{Term: term, From: 1, To: max(seq, 1)}}}
	}
	for line, err := range workload.Generate(p) {
		check(err)
		seq++
		counters[line.Phone]++
		w, at := line.Write, workloadEnds.UnixMilli()+int64(line.T*1000)
		r := rand.New(rand.NewPCG(uint64(line.Phone), 0)) // real ids are random, and so cost more to store
		id := event.ID{Phone: event.PhoneID(r.Uint32() | 1), Boot: r.Uint64N(1 << event.BootBits), Counter: counters[line.Phone]}
		e := event.Entry{
			Event:    event.Event{ID: id, Time: at, Kind: w.Kind, Entities: w.Entities, Body: w.Body, Seen: upTo(seq - 1)},
			Position: event.Position{Term: term, Seq: seq}, Stamped: at / 1000,
		}
		o.served.add(e)
		if line.T < -outage.Seconds() {
			beforeOutage = seq
			o.stamped.add(e)
		} else {
			w.Basis = must(live.site().Basis(w))
			w.Replaces = w.Basis.Superseded
			e.Position, e.Stamped, e.Seen, e.Fields = event.Position{}, 0, upTo(beforeOutage), w.Fields().WithCircumstances(flags)
			o.backlog = append(o.backlog, e)
		}
		live.add(e)
	}
	slices.SortStableFunc(o.backlog, func(a, b event.Entry) int { return cmp.Compare(a.ID.Phone, b.ID.Phone) })
	for i := range o.backlog {
		e := &o.backlog[i]
		e.Position, e.Stamped = event.Position{Term: term, Seq: beforeOutage + 1 + uint32(i)}, workloadEnds.Unix()+60
		for _, entity := range e.Entities {
			e.Counts = append(e.Counts, uint32(len(o.stamped[entity])+1))
		}
		o.stamped.add(*e)
	}
	return o
}

// needless counts the patients who had care in the outage, and those with an alert that a server would have spared them.
func (o longOutage) needless() (alerted, patients int, byKind map[string]int) {
	byKind = map[string]int{}
	for entity, entries := range o.stamped {
		if entity.Type != "patient" || entries[len(entries)-1].Position.Before(o.backlog[0].Position) {
			continue
		}
		patients++
		alerts := o.stamped.openAlerts(entity.Key)
		for id := range o.served.openAlerts(entity.Key) {
			delete(alerts, id)
		}
		for _, kind := range alerts {
			byKind[kind]++
		}
		alerted += min(len(alerts), 1)
	}
	return alerted, patients, byKind
}

// fieldsShare is how much larger the backlog's pages are for their edges and flags.
func (o longOutage) fieldsShare() float64 {
	const page = 16384
	plain, added := 0, 0
	for entries := range slices.Chunk(slices.Clone(o.backlog), page) {
		withFields := len(codec.EncodeIndex(entries, codec.Best))
		var bodies []*event.Entry
		for i := range entries {
			entries[i].Fields = ""
			bodies = append(bodies, &entries[i])
		}
		index := len(codec.EncodeIndex(entries, codec.Best))
		plain += index + len(codec.EncodeBodies(bodies, codec.Best))
		added += withFields - index
	}
	return float64(added) / float64(plain)
}

// A phone that has slept cannot vouch for its clock.
var clockStates = map[string]event.Circumstances{"awake": event.NoServer | event.InTouch, "slept": event.NoServer | event.InTouch | event.ClockUnchecked}

func TestFourHoursWithNoServerRaiseFewAlertsAndStoreLittleMore(t *testing.T) {
	for name, flags := range clockStates {
		o := playLongOutage(workload.Params{Seed: 48, Events: 20_000, HistoryHours: 12, Phones: 30, Wards: 3}, 4*time.Hour, flags)
		if alerted, patients, kinds := o.needless(); patients < 50 || alerted*50 >= patients {
			t.Errorf("%s: %d of %d patients have a needless alert: %v", name, alerted, patients, kinds)
		}
		if share := o.fieldsShare(); share <= 0 || share > 0.1 {
			t.Errorf("%s: edges add %.1f%% to the stored backlog", name, 100*share)
		}
	}
}

// BenchmarkLongOutage gives both figures for a site of 180 phones.
func BenchmarkLongOutage(b *testing.B) {
	for name, flags := range clockStates {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				o := playLongOutage(workload.Params{Seed: 7, Events: 400_000, HistoryHours: 24, Phones: 180, Wards: 6}, 4*time.Hour, flags)
				alerted, patients, kinds := o.needless()
				b.Logf("%d of %d patients have a needless alert: %v", alerted, patients, kinds)
				b.ReportMetric(100*o.fieldsShare(), "%added")
			}
		})
	}
}
