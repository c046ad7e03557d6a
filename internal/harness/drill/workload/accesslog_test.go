package workload_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"lifeboat/internal/core/server/reading/auditing"
	"lifeboat/internal/format/access"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/run"
	"lifeboat/internal/harness/drill/workload"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/memstore"
)

const pageSize = 16384

var term = event.NewTerm(1, 1).WithPageSize(pageSize)

// pages adds up the sealed size of a history.
type pages struct {
	entries  []event.Entry
	position uint32
	counters map[event.PhoneID]uint32
	counts   map[event.Entity]uint32
	bytes    int
}

func (p *pages) add(phone event.PhoneID, ms int64, w event.Write) {
	p.position++
	p.counters[phone]++
	e := event.Entry{Position: event.Position{Term: term, Seq: p.position}, Stamped: ms / 1000}
	e.Event = event.Event{ID: event.ID{Phone: phone, Counter: p.counters[phone]}, Time: ms, Kind: w.Kind, Entities: w.Entities, Body: w.Body}
	for _, entity := range w.Entities {
		p.counts[entity]++
		e.Counts = append(e.Counts, p.counts[entity])
	}
	if p.entries = append(p.entries, e); len(p.entries) == pageSize {
		p.seal()
	}
}

func (p *pages) seal() {
	if len(p.entries) > 0 {
		secret, _ := trust.NewSecret(rand.NewChaCha8([32]byte{}))
		p.bytes += len(pack.Encode(run.Signer{Term: term, Secret: secret}.Seal(p.entries, run.Whole, codec.Best)))
	}
	p.entries = nil
}

// logBeside plays a workload in which each phone has a new carer every twelve hours. A carer opens the board and the chart
// for every write, and also looks at one other chart, which somebody on the ward has lately written on.
func logBeside(tb testing.TB, params workload.Params) (entries, logBytes, historyBytes float64) {
	const began = 1_800_000_000
	dice := rand.New(rand.NewPCG(params.Seed, 1))
	disk := memstore.New()
	log := auditing.New(disk, nil, nil, []trust.SharedKey{{1}})
	history := pages{counters: map[event.PhoneID]uint32{}, counts: map[event.Entity]uint32{}}
	repeats := make([]access.Repeats, params.Phones)
	written := make([][]event.Entity, params.Wards)
	for e, err := range workload.Generate(params) {
		if err != nil {
			tb.Fatal(err)
		}
		ms := int64((began + e.T) * 1000)
		actor := access.Actor{Phone: event.PhoneID(uint32(e.Phone+1) * 2654435761), Name: fmt.Sprintf("Carer %d %d", e.Phone, ms/43_200_000%2), Verified: true}
		history.add(actor.Phone, ms, e.Write)
		ward := &written[e.Phone%params.Wards]
		*ward = append(*ward, e.Write.Entities[0])
		for _, entry := range []access.Entry{
			{Action: access.SignedIn},
			{Action: access.ReadList, Detail: "board"},
			{Action: access.OpenedChart, Chart: e.Write.Entities[0]},
			{Action: access.OpenedChart, Chart: (*ward)[len(*ward)-1-dice.IntN(min(len(*ward), 200))]},
		} {
			if entry.Time, entry.Actor = ms/1000, actor; !repeats[e.Phone].IsRepeat(entry) {
				log.Add(entry.ToTheMinute())
			}
		}
		if history.position%256 == 0 {
			log.Store(term)
		}
	}
	history.seal()
	return float64(log.Store(term).To), float64(access.OpenShelf(disk).Bytes()), float64(history.bytes)
}

var sites = map[string]workload.Params{
	"ridgeback": {Seed: 11, Events: 1_200_000, HistoryHours: 72, Phones: 180, Wards: 6},
	"mission":   {Seed: 12, Events: 450_000, HistoryHours: 72, Phones: 180, Wards: 6},
	"clinic":    {Seed: 13, Events: 60_000, HistoryHours: 720, Phones: 12, Wards: 2},
}

func BenchmarkAccessLogSize(b *testing.B) {
	for name, params := range sites {
		b.Run(name, func(b *testing.B) {
			entries, logBytes, historyBytes := logBeside(b, params)
			b.ReportMetric(100*logBytes/historyBytes, "%-of-history")
			b.ReportMetric(logBytes/entries, "B/entry")
			b.ReportMetric(entries/float64(params.Events), "entries/event")
			b.ReportMetric(historyBytes/float64(params.Events), "B/event")
		})
	}
}

func TestTheAccessLogAddsAtMostATwentiethToTheHistory(t *testing.T) {
	if _, logBytes, historyBytes := logBeside(t, sites["clinic"]); logBytes > historyBytes/20 {
		t.Errorf("the log has %.0f bytes, and the history %.0f", logBytes, historyBytes)
	}
}
