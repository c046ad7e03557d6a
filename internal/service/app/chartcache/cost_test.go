package chartcache

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

func nthPatient(n int) event.Entity {
	return event.Entity{Type: "patient", Key: fmt.Sprintf("P-%06d", n)}
}

// withCharts has so many patients, each with so many doses.
func withCharts(patients, doses int) (c *Cache, entities []event.Entity) {
	c = open(memstore.New())
	list := &census.List{}
	for p := range patients {
		chart := phone.Chart{Chart: wire.Chart{Entity: nthPatient(p), Recent: 1}}
		for n := range uint32(doses) {
			chart.Entries = append(chart.Entries, nthDose(chart.Entity, event.PhoneID(p+1), n+1))
		}
		c.FileChart(chart, 0)
		entities = append(entities, chart.Entity)
		list.Lines = append(list.Lines, census.Line{Entity: chart.Entity, Tally: census.TallyOf(chart.Entity, chart.Entries)})
	}
	c.Adopt(list, 1, "", 0)
	return c, entities
}

func TestACardHasItsOwnLineOfEveryList(t *testing.T) {
	random, c := rand.New(rand.NewPCG(1, 2)), open(memstore.New())
	for range 500 {
		list := &census.List{}
		for p := range 8 {
			if random.IntN(2) == 0 {
				list.Lines = append(list.Lines, census.Line{Entity: nthPatient(p)})
			}
		}
		c.Adopt(list, 1, "", 0)
		delete(c.cards, nthPatient(random.IntN(8)))
		for p := range 8 {
			want, wantListed := list.Find(nthPatient(p))
			if got, listed := c.lineOf(new(c.Card(nthPatient(p)))); listed != wantListed || got.Entity != want.Entity {
				t.Fatalf("patient %d has the line %v of %v", p, got, list.Lines)
			}
		}
	}
}

func TestTheChartsThatWereLastReadStayDecoded(t *testing.T) {
	random, entries := rand.New(rand.NewPCG(1, 2)), make([]event.Entry, maxDecoded+1)
	var d decoded
	var want []event.Entity // the least recently read first
	sizes := map[event.Entity]int{}
	total := func() (n int) {
		for _, entity := range want {
			n += sizes[entity]
		}
		return n
	}
	for range 2000 {
		entity := nthPatient(random.IntN(8))
		want = slices.DeleteFunc(want, func(other event.Entity) bool { return other == entity })
		if random.IntN(5) == 0 {
			d.drop(entity)
		} else {
			want, sizes[entity] = append(want, entity), len(entries)>>random.IntN(5)
			d.put(entity, decodedChart{entries: entries[:sizes[entity]]})
		}
		for len(want) > 1 && total() > maxDecoded {
			want = want[1:]
		}
		lost := func(entity event.Entity) bool { return d.charts[entity].entries == nil }
		if len(d.charts) != len(want) || slices.ContainsFunc(want, lost) || d.entries != total() {
			t.Fatalf("%d charts are decoded, with %d entries; want %v, with %d", len(d.charts), d.entries, want, total())
		}
	}
}

func TestTheStampOfAPostDoesNotHaveItsChartCopied(t *testing.T) {
	c, charts := withCharts(1, 3000)
	copies, first := 0, &c.stamps(charts[0])[0]
	for n := range uint32(30) {
		postAndStamp(c, nthDose(charts[0], 9, 3001+n))
		if now := &c.stamps(charts[0])[0]; now != first {
			copies, first = copies+1, now
		}
	}
	if n := len(c.stamps(charts[0])); copies > 1 || n != 3030 {
		t.Errorf("the chart was copied %d times, and has %d entries", copies, n)
	}
}

func TestFilingChangesNoChartThatAppsShare(t *testing.T) {
	c, charts := withCharts(1, 30)
	last := nthDose(charts[0], 9, 31)
	c.FilePost(last.Event, 0, followAll)
	c.Save()
	c.forgetRead(charts[0])
	var shared, want []event.Entry
	c.TakeShortcuts(Shortcuts{Decode: func(_ [][]byte, decode func() []event.Entry) []event.Entry {
		shared, want = slices.Grow(decode(), 10), decode()
		return shared
	}})
	postAndStamp(c, last)
	if len(want) != 31 || !reflect.DeepEqual(shared, want) {
		t.Errorf("the shared chart is now %v, and was %v", shared, want)
	}
}

func BenchmarkBehind(b *testing.B) {
	for _, patients := range []int{30, 3000} {
		b.Run(fmt.Sprint(patients, " charts"), func(b *testing.B) {
			c, entities := withCharts(patients, 2)
			for n := 0; b.Loop(); n++ {
				c.Behind(entities[n*997%patients])
			}
		})
	}
}

func BenchmarkReadADecodedChart(b *testing.B) {
	for _, patients := range []int{30, 3000} {
		b.Run(fmt.Sprint(patients, " charts"), func(b *testing.B) {
			c, entities := withCharts(patients, 2)
			for n := 0; b.Loop(); n++ {
				c.stamps(entities[n*997%patients])
			}
		})
	}
}

// A post is followed by its stamp, and the chart is read after each. The chart is made afresh before it has grown much.
func BenchmarkAPostAndItsStamp(b *testing.B) {
	for _, doses := range []int{30, 3000} {
		b.Run(fmt.Sprint(doses, " records"), func(b *testing.B) {
			b.ReportAllocs()
			var c *Cache
			for n := 0; b.Loop(); n = (n + 1) % 30 {
				if n == 0 {
					b.StopTimer()
					c, _ = withCharts(1, doses)
					c.idsOn(nthPatient(0))
					b.StartTimer()
				}
				postAndStamp(c, nthDose(nthPatient(0), 9, uint32(doses+n+1)))
			}
		})
	}
}

func postAndStamp(c *Cache, e event.Entry) {
	c.FilePost(e.Event, 0, followAll)
	c.stamps(e.Entities[0])
	c.file(c.cards[e.Entities[0]], &e)
	c.stamps(e.Entities[0])
}
