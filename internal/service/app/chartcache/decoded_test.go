package chartcache

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

func nthDose(entity event.Entity, author event.PhoneID, n uint32) event.Entry {
	e := event.Entry{Position: event.Position{Term: term, Seq: n}, Counts: []uint32{n}}
	e.ID, e.Kind, e.Entities, e.Body = event.ID{Phone: author, Boot: 1, Counter: n}, "drug_dose", []event.Entity{entity}, []byte(`{}`)
	return e
}

func followAll(*event.Entry, int) bool { return true }

func TestAPostReadsNoChartOfAWardThatIsTooLargeToKeepDecoded(t *testing.T) {
	st := memstore.New()
	c := open(st)
	var ward []event.Entity
	for p := range event.PhoneID(5) {
		chart := phone.Chart{Chart: wire.Chart{Entity: event.Entity{Type: "patient", Key: fmt.Sprint("P-", p)}, Recent: 1}}
		for n := range uint32(maxDecoded / 2) {
			chart.Entries = append(chart.Entries, nthDose(chart.Entity, p+1, n+1))
		}
		c.FileChart(chart, 0)
		ward = append(ward, chart.Entity)
	}
	round := func(n uint32) {
		for _, entity := range ward {
			if !c.FilePost(nthDose(entity, 9, n).Event, 0, followAll) || c.FilePost(nthDose(entity, 9, n).Event, 0, followAll) || c.Skips(entity) {
				t.Fatalf("post %d of %s is not filed once", n, entity.Key)
			}
		}
	}
	round(1)
	c.Save()
	reads := 0
	st.FailReads(func(string) bool { reads++; return false })
	if round(2); reads > 0 || c.decoded.entries > maxDecoded {
		t.Errorf("%d charts were read, and %d entries are decoded", reads, c.decoded.entries)
	}
}

func TestAnInventoryFollowsEveryChangeToItsChart(t *testing.T) {
	for seed := range uint64(50) {
		random, c := rand.New(rand.NewPCG(seed, 0)), open(memstore.New())
		c.Follow(ours, 0)
		for range 60 {
			e := nthDose(ours, 1, 1+random.Uint32N(20))
			switch random.IntN(8) {
			case 0:
				c.DropUnstamped(ours, func(id event.ID) bool { return id.Counter%2 == 0 })
			case 1:
				c.compact(c.cards[ours])
			case 2:
				c.Save()
			case 3:
				e.Body = nil
				c.file(c.cards[ours], &e)
			case 4, 5:
				c.FilePost(e.Event, 0, followAll)
			default:
				c.file(c.cards[ours], &e)
			}
			stamps := c.stamps(ours)
			kept, real := c.inventoryOf(ours).stamps, census.TallyOf(ours, stamps)
			onChart := slices.ContainsFunc(stamps, func(other event.Entry) bool { return other.ID == e.ID && other.Body != nil })
			if kept.Lacks(real)+real.Lacks(kept) > 0 || c.idsOn(ours)[e.ID] != onChart {
				t.Fatalf("seed %d: the inventory has %v, and the chart %v; on the chart: %v", seed, kept, real, onChart)
			}
		}
	}
}
