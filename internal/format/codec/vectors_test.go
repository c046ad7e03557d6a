package codec

import (
	"bytes"
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lifeboat/internal/model/event"
)

var updateVectors = flag.Bool("update-vectors", false, "add any vectors that testdata lacks")

// A vector is coded data and the digest of what it decodes to. In JSON, bytes are in base64.
type vector struct {
	First  event.Position `json:"first"`
	Count  int            `json:"count"`
	Index  []byte         `json:"index"`
	Bodies []byte         `json:"bodies"`
	// SHA256 is of all the entries' canonical bytes, end to end: those of the event alone if it has no stamp.
	SHA256    event.Hash `json:"sha256"`
	Canonical []byte     `json:"canonical,omitempty"` // what was hashed, if it is short
}

func canonical(entries []event.Entry) (b []byte) {
	for i := range entries {
		if e := &entries[i]; e.Position == (event.Position{}) {
			b = e.Event.Append(b)
		} else {
			b = e.Append(b)
		}
	}
	return b
}

func writeVectors(t *testing.T) {
	large := sample(5, 1, 30, 0)
	large[3].Body = bytes.Repeat([]byte("large "), maxModelledBody/5)
	for name, entries := range map[string][]event.Entry{
		"stored": sample(1, 7, 2, 0), "families-receipt": sample(2, 1045, 12, 0), "families-odd": sample(3, 1, 150, 0.2),
		"families-large": large, "families-outbox": hurried(sample(4, 0, 60, 0.02), 1),
		"fields":        withSampleFields(sample(8, 1, 200, 0.02), 8),
		"fields-near":   withSampleFields(sample(9, 1, 200, 0.02), 9),
		"families-page": hurried(sample(7, 4097, 1024, 0.002), 2),
	} {
		file := filepath.Join("testdata", name+".json")
		if _, err := os.Stat(file); err == nil {
			continue // what was once written must stay
		}
		v := vector{First: firstOf(entries), Count: len(entries), SHA256: event.Digest(canonical(entries))}
		v.Index, v.Bodies = roundTrip(t, entries, Best)
		if len(entries) <= 12 {
			v.Canonical = canonical(entries)
		}
		text, err := json.MarshalIndent(v, "", "  ")
		if err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(file, append(text, '\n'), 0o644); err != nil {
			t.Fatal(err)
		}
	}
}

// Phones keep pages for good, so what was once written must always decode. The encoder is free to change.
func TestVectorsDecode(t *testing.T) {
	if *updateVectors {
		writeVectors(t)
	}
	files, _ := filepath.Glob("testdata/*.json")
	if !slices.Contains(files, filepath.Join("testdata", "page.json")) {
		t.Fatal("the vectors are missing")
	}
	for _, file := range files {
		var v vector
		text, _ := os.ReadFile(file)
		if err := json.Unmarshal(text, &v); err != nil {
			t.Fatalf("%s: %v", file, err)
		}
		entries, err := DecodeIndex(v.Index, v.First, v.Count)
		if err == nil {
			err = DecodeBodies(v.Bodies, pointersTo(entries), maxModelled)
		}
		if err != nil || event.Digest(canonical(entries)) != v.SHA256 {
			t.Errorf("%s decodes wrongly (error: %v)", file, err)
		}
	}
}
