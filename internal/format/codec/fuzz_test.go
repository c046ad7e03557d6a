package codec

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"lifeboat/internal/model/event"
)

const (
	fuzzEntries = 60
	fuzzLimit   = 1 << 20
)

// checkIndex decodes any bytes. What comes out must have canonical bytes that can be read back.
func checkIndex(t *testing.T, data []byte, first event.Position) {
	entries, err := DecodeIndex(data, first, fuzzEntries)
	if err != nil {
		return
	}
	if _, err := loadIndex(storeIndex(entries), first, fuzzEntries); err != nil {
		t.Fatalf("%x decodes to entries that cannot be stored: %v", data, err)
	}
}

func checkBodies(t *testing.T, data []byte, entries []event.Entry) {
	got := pointersTo(slices.Clone(entries))
	if DecodeBodies(data, got, fuzzLimit) == nil && bodyBytes(got) > fuzzLimit {
		t.Fatalf("%x decodes to %d bytes", data, bodyBytes(got))
	}
}

func FuzzDecodeIndex(f *testing.F) {
	for seed := range uint32(6) {
		f.Add(EncodeIndex(sample(uint64(seed), seed%2, fuzzEntries, float64(seed)/20), Effort(min(seed, 1))), seed%2 == 1)
	}
	f.Add(EncodeIndex(withSampleFields(sample(1, 1, fuzzEntries, 0), 1), Best), true)
	f.Fuzz(func(t *testing.T, data []byte, stamped bool) {
		checkIndex(t, data, event.Position{Term: event.Term(one(stamped)), Seq: uint32(one(stamped))})
	})
}

func FuzzDecodeBodies(f *testing.F) {
	entries := hurried(sample(1, 1, fuzzEntries, 0.2), 1)
	plain := storeBodies(pointersTo(entries))
	for _, data := range [][]byte{plain, zip(plain), modelBodies(pointersTo(entries))} {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) { checkBodies(t, data, entries) })
}

// FuzzRoundTrip puts its input, a line each, in bodies and keys, and insists on the model.
func FuzzRoundTrip(f *testing.F) {
	for _, text := range oddTexts {
		f.Add([]byte(`{"a":"`+text+`"}`+"\n"+`{"a":`+text+`,"b":1}`), int64(len(text)))
	}
	f.Fuzz(func(t *testing.T, input []byte, number int64) {
		lines := bytes.Split(input[:min(len(input), 4096)], []byte("\n"))
		entries := sample(1, 1, max(len(lines), 8)+20, 0)
		for i := range entries[20:] {
			e, line := &entries[i], lines[i%len(lines)]
			e.Body, e.Entities[0].Key = append([]byte(nil), line...), string(line[:min(len(line), event.MaxName)])
			e.Time, e.Stamped = number*int64(i), number>>i
		}
		roundTrip(t, entries, Best)
		throughModel(t, entries)
	})
}

func TestDamagedDataIsHarmless(t *testing.T) {
	r := rand.New(rand.NewPCG(8, 9))
	damage := func(data []byte) []byte {
		data = slices.Clone(data[:len(data)-r.IntN(2)*r.IntN(len(data))])
		data[r.IntN(len(data))] ^= byte(r.Uint32())
		return data
	}
	var before, after runtime.MemStats
	for seed := range uint64(52) {
		entries := hurried(sample(seed, uint32(seed%3), fuzzEntries, float64(seed%4)/20), seed)
		if seed >= 40 {
			entries = withSampleFields(entries, seed)
		}
		index, bodies := roundTrip(t, entries, Best)
		for range 100 {
			runtime.ReadMemStats(&before)
			checkIndex(t, damage(index), firstOf(entries))
			checkBodies(t, damage(bodies), entries)
			runtime.ReadMemStats(&after)
			if used, bound := after.TotalAlloc-before.TotalAlloc, 64*allowance(len(index)+len(bodies)); used > uint64(bound) {
				t.Fatalf("seed %d: %d bytes of damaged data took %d of memory", seed, len(index)+len(bodies), used)
			}
		}
	}
}
