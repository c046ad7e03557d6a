package codec

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"lifeboat/internal/harness/drill/workload"
	"lifeboat/internal/model/event"
)

var eventsFile = flag.String("events", "", "event lines to measure, in place of the drill's generator")

const benchEntries = 1 << 16

// benchHistory leaves out the first events, when the hospital is still filling.
func benchHistory(b *testing.B) []event.Entry {
	entries := wholeBenchHistory(b)
	return entries[max(0, len(entries)-benchEntries):]
}

// wholeBenchHistory stamps a workload as a server would. Each phone has synced within the last five minutes.
func wholeBenchHistory(b *testing.B) (entries []event.Entry) {
	const phones, start, syncMs = 180, 1_800_000_000_000, 300_000
	source := workload.Generate(workload.Params{Seed: 1, Events: 1_200_000, HistoryHours: 72, Phones: phones, Wards: 6})
	if *eventsFile != "" {
		source = workload.File(*eventsFile, math.MaxUint16)
	}
	r, term := rand.New(rand.NewPCG(1, 2)), event.NewTerm(1, 0x9f3a41cd)
	authors, counts := map[int]*author{}, map[event.Entity]uint32{}
	for w, err := range source {
		if err != nil {
			b.Fatal(err)
		}
		if authors[w.Phone] == nil {
			authors[w.Phone] = &author{id: event.ID{Phone: event.PhoneID(r.Uint32()), Boot: r.Uint64() >> 16}}
		}
		a, now, seq := authors[w.Phone], start+int64(math.Round(w.T*1000)), uint32(len(entries)+1)
		if a.id.Counter++; now >= a.time+syncMs && seq > 20 {
			a.time, a.seen.All = now, event.Spans{{Term: term, From: 1, To: seq - 1 - r.Uint32N(20)}}
		}
		e := event.Entry{Position: event.Position{Term: term, Seq: seq}, Stamped: (now + 20) / 1000}
		e.Event = event.Event{ID: a.id, Time: now, Kind: w.Write.Kind, Entities: w.Write.Entities, Seen: a.seen, Body: w.Write.Body}
		e.Essential = slices.Contains(essentialKinds, e.Kind)
		for _, entity := range e.Entities {
			counts[entity]++
			e.Counts = append(e.Counts, counts[entity])
		}
		if entries = append(entries, e); len(entries) == 2*benchEntries {
			break
		}
	}
	return entries
}

// partsOf splits a run's entries as its bodies are split: essential, and the rest.
func partsOf(run []event.Entry) (parts [2][]*event.Entry) {
	for i := range run {
		parts[one(run[i].Essential)] = append(parts[one(run[i].Essential)], &run[i])
	}
	return parts
}

// perEvent runs a benchmark for each size of run. Prepare is not timed, and the work that it returns gives a size.
func perEvent(b *testing.B, prepare func(run []event.Entry) (work func() int)) {
	history := benchHistory(b)
	for _, size := range []int{1, 4, 12, 400, 4096, 8192, 16384, 32768} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			entries := history[:min(len(history), 256*size)]
			var jobs []func() int
			for run := range slices.Chunk(entries, size) {
				jobs = append(jobs, prepare(run))
			}
			bytes := 0
			for b.Loop() {
				for _, job := range jobs {
					bytes += job()
				}
			}
			b.ReportMetric(float64(bytes)/float64(b.N*len(entries)), "B/event")
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(entries)), "ns/event")
		})
	}
}

// perPart is perEvent for a way of encoding bodies.
func perPart(b *testing.B, encode func([]*event.Entry) []byte) {
	perEvent(b, func(run []event.Entry) func() int {
		parts := partsOf(run)
		return func() int { return len(encode(parts[0])) + len(encode(parts[1])) }
	})
}

func BenchmarkEncodeIndex(b *testing.B) {
	perEvent(b, func(run []event.Entry) func() int { return func() int { return len(EncodeIndex(run, Best)) } })
}

func BenchmarkEncodeBodies(b *testing.B) {
	perPart(b, func(part []*event.Entry) []byte { return EncodeBodies(part, Best) })
}

func BenchmarkDecodeIndex(b *testing.B) {
	perEvent(b, func(run []event.Entry) func() int {
		data := EncodeIndex(run, Best)
		return func() int {
			if _, err := DecodeIndex(data, run[0].Position, len(run)); err != nil {
				b.Error(err)
			}
			return len(data)
		}
	})
}

func BenchmarkDecodeBodies(b *testing.B) {
	perEvent(b, func(run []event.Entry) func() int {
		parts := partsOf(slices.Clone(run))
		data := [2][]byte{EncodeBodies(parts[0], Best), EncodeBodies(parts[1], Best)}
		return func() int {
			for i, part := range parts {
				if err := DecodeBodies(data[i], part, math.MaxInt32); err != nil {
					b.Error(err)
				}
			}
			return len(data[0]) + len(data[1])
		}
	})
}

// essentialKinds are the clinic's. It stands on this package, and so cannot be imported here.
var essentialKinds = []string{
	"register", "triage", "allergy", "drug_order", "transfusion", "blood_receive", "blood_handover", "blood_return", "blood_discard",
	"merge", "split", "move", "discharge", "correction", "filing", "task",
}
