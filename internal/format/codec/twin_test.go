package codec_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lifeboat/internal/format/codec"
	"lifeboat/internal/harness/drill/workload"
	"lifeboat/internal/model/event"
)

func canonical(e *event.Entry) []byte {
	if e.Position.Seq == 0 {
		return e.Event.Append(nil)
	}
	return e.Append(nil)
}

func TestTheTwinReadsTheVectors(t *testing.T) {
	files, _ := filepath.Glob("testdata/*.json")
	formats := map[byte]bool{}
	for _, file := range files {
		var v struct {
			First         event.Position
			Count         int
			Index, Bodies []byte
			SHA256        event.Hash
		}
		text, _ := os.ReadFile(file)
		if err := json.Unmarshal(text, &v); err != nil {
			t.Fatalf("%s: %v", file, err)
		}
		entries := twinIndex(v.Index, v.First, v.Count)
		twinBodies(v.Bodies, event.Pointers(entries))
		sum := sha256.New()
		for i := range entries {
			sum.Write(canonical(&entries[i]))
		}
		if !bytes.Equal(sum.Sum(nil), v.SHA256[:]) {
			t.Errorf("the twin reads %s wrongly", file)
		}
		formats[v.Bodies[0]] = true
	}
	if !formats[1] || !formats[3] || !formats[4] {
		t.Errorf("the vectors have bodies only in formats %v", formats)
	}
}

func expectTheTwinReads(t *testing.T, want []event.Entry) {
	t.Helper()
	expectTheTwinReadsAt(t, codec.Best, want)
}

// expectTheTwinReadsAt returns the formats that the encoder chose.
func expectTheTwinReadsAt(t *testing.T, effort codec.Effort, want []event.Entry) (indexFormat, bodyFormat byte) {
	t.Helper()
	index := codec.EncodeIndex(want, effort)
	bodies := codec.EncodeBodies(event.Pointers(want), effort)
	got := twinIndex(index, want[0].Position, len(want))
	twinBodies(bodies, event.Pointers(got))
	for i := range want {
		if !bytes.Equal(canonical(&got[i]), canonical(&want[i])) {
			t.Fatalf("entry %d of %d is %+v, not %+v", i, len(want), got[i], want[i])
		}
	}
	return index[0], bodies[0]
}

func TestTheTwinReadsStoredEntries(t *testing.T) {
	for seed := range uint64(30) {
		entries := codec.Sample(seed, uint32(seed%3*1000), 1+int(seed), float64(seed%5)/15)
		if index, bodies := expectTheTwinReadsAt(t, codec.Quick, entries); index != 1 || bodies != 1 {
			t.Fatalf("the formats are %d and %d, not stored", index, bodies)
		}
	}
}

func TestTheTwinReadsZippedBodies(t *testing.T) {
	entries := codec.Sample(1, 1, 3, 0)
	for i := range entries {
		entries[i].Body = []byte(`{"scan":"` + strings.Repeat("grey ", 20_000+i) + `"}`)
	}
	if _, bodies := expectTheTwinReadsAt(t, codec.Best, entries); bodies != 2 {
		t.Fatalf("the bodies are in format %d, not zipped", bodies)
	}
}

func TestTheTwinReadsOddEntries(t *testing.T) {
	for seed := range uint64(60) {
		entries := codec.Sample(seed, uint32(seed%3*1000), 3+int(seed*seed/10), float64(seed%5)/15)
		expectTheTwinReads(t, codec.Hurried(entries, seed))
	}
}

// Only long runs fill tallies, grow trees deep and have groups of authors.
func TestTheTwinReadsAWardsWrites(t *testing.T) {
	var entries []event.Entry
	for w, err := range workload.Generate(workload.Params{Seed: 9, Events: 3000, HistoryHours: 2, Phones: 30, Wards: 3}) {
		if err != nil {
			t.Fatal(err)
		}
		id := event.ID{Phone: event.PhoneID(w.Phone), Counter: uint32(1 + len(entries))}
		e := event.Event{ID: id, Time: int64(w.T * 1000), Kind: w.Write.Kind, Entities: w.Write.Entities, Body: slices.Clone(w.Write.Body)}
		entries = append(entries, event.Entry{Event: e})
	}
	expectTheTwinReads(t, entries)
}

// A context's tally is halved only after some 11,000 uses.
func TestTheTwinReadsALongIndex(t *testing.T) {
	entries := make([]event.Entry, 12_000)
	for i := range entries {
		entity := event.Entity{Type: []string{"patient", "unit"}[i%7/6], Key: "1"}
		entries[i].Event = event.Event{ID: event.ID{Counter: uint32(1 + i)}, Kind: "note", Entities: []event.Entity{entity}}
	}
	expectTheTwinReads(t, entries)
}
