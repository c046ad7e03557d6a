package codec

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"lifeboat/internal/model/event"
)

func pointersTo(entries []event.Entry) (out []*event.Entry) {
	for i := range entries {
		out = append(out, &entries[i])
	}
	return out
}

func firstOf(entries []event.Entry) event.Position {
	if len(entries) == 0 {
		return event.Position{}
	}
	return entries[0].Position
}

// roundTrip fails unless the entries come back exactly, and returns what they were coded as.
func roundTrip(t testing.TB, entries []event.Entry, effort Effort) (index, bodies []byte) {
	t.Helper()
	index, bodies = EncodeIndex(entries, effort), EncodeBodies(pointersTo(entries), effort)
	got, err := DecodeIndex(index, firstOf(entries), len(entries))
	if err != nil {
		t.Fatalf("index: %v", err)
	}
	if err := DecodeBodies(bodies, pointersTo(got), bodyBytes(pointersTo(entries))); err != nil {
		t.Fatalf("bodies: %v", err)
	}
	for i := range entries {
		if !reflect.DeepEqual(got[i], entries[i]) {
			t.Fatalf("entry %d:\n got %.2000s\nwant %.2000s", i, fmt.Sprintf("%+v", got[i]), fmt.Sprintf("%+v", entries[i]))
		}
	}
	return index, bodies
}

// withBodies makes an ordinary entry for each body.
func withBodies(n int, body func(i int) string) []event.Entry {
	entries := sample(1, 1, n, 0)
	for i := range entries {
		entries[i].Body = []byte(body(i))
	}
	return entries
}

func TestEveryEntryComesBack(t *testing.T) {
	for seed := range uint64(400) {
		r := rand.New(rand.NewPCG(seed, 0))
		n := r.IntN(2 << r.IntN(11))
		first := []uint32{0, 1, 70_000, event.MaxSeq - uint32(n) + 1}[r.IntN(4)]
		entries := sample(seed, min(first, event.MaxSeq), n, []float64{0, 0.01, 0.1, 0.6}[r.IntN(4)])
		roundTrip(t, entries, Quick)
		if index, _ := roundTrip(t, entries, Best); n >= minModelledEntries && index[0] != modelled {
			t.Errorf("seed %d: the index was not modelled", seed)
		}
		if bodyBytes(pointersTo(entries)) >= minModelled {
			throughModel(t, entries)
		}
	}
}

// throughModel is like roundTrip for the bodies, but does not let a smaller format take the model's place.
func throughModel(t *testing.T, entries []event.Entry) {
	t.Helper()
	got := pointersTo(slices.Clone(entries))
	if err := DecodeBodies(modelBodies(pointersTo(entries)), got, maxModelled); err != nil {
		t.Fatal(err)
	}
	for i, e := range got {
		if !bytes.Equal(e.Body, entries[i].Body) {
			t.Fatalf("body %d: got %q, want %q", i, e.Body, entries[i].Body)
		}
	}
}

func TestOddTextComesBackFromTheModel(t *testing.T) {
	for _, a := range oddTexts {
		throughModel(t, withBodies(2*len(oddTexts), func(i int) string {
			b := oddTexts[i/2]
			return fmt.Sprintf(`{"a":"%s","b":%s}`, b+a, a+strings.Repeat(b, i%2))
		}))
	}
}

func TestEncodingIsPureAndRepeatable(t *testing.T) {
	entries := sample(7, 1, 1500, 0.02)
	index, bodies := roundTrip(t, entries, Best)
	var wg sync.WaitGroup
	for seed := range uint64(4) {
		wg.Go(func() {
			EncodeBodies(pointersTo(sample(seed, 1, 300, 0.3)), Best) // leaves its traces in the pool
			if !bytes.Equal(EncodeIndex(entries, Best), index) || !bytes.Equal(EncodeBodies(pointersTo(entries), Best), bodies) {
				t.Error("the same entries gave different bytes")
			}
		})
	}
	wg.Wait()
	if !reflect.DeepEqual(entries, sample(7, 1, 1500, 0.02)) {
		t.Error("encoding changed the entries")
	}
}

func TestAScratchKeepsNothingOfItsLastUse(t *testing.T) {
	var room Scratch
	for seed, n := range []int{300, 40, 1, 900, 900, 30} {
		entries := sample(uint64(seed), uint32(seed%2), n, 0.3*float64(seed%3))
		index, bodies := roundTrip(t, entries, Best)
		got, err := room.DecodeIndex(index, firstOf(entries), n)
		if err != nil || bodyBytes(pointersTo(got)) > 0 {
			t.Fatalf("use %d: an index alone gave bodies, or an error: %v", seed, err)
		}
		if err := room.DecodeBodies(bodies, pointersTo(got), maxModelled); err != nil || !reflect.DeepEqual(got, entries) {
			t.Fatalf("use %d gave other entries (error: %v)", seed, err)
		}
	}
}

func TestSizeAgainstZstd(t *testing.T) {
	s := &sampler{Rand: rand.New(rand.NewPCG(1, 2))}
	large := `{"scan":"` + base64.StdEncoding.EncodeToString(s.noise(event.MaxBody*3/4-12)) + `"}`
	ordinary := sample(2, 1, 2000, 0)
	mixed := slices.Clone(ordinary)
	mixed[5].Body, mixed[900].Body = []byte(large), []byte(large)
	for name, c := range map[string]struct {
		entries []event.Entry
		percent int
	}{
		"ordinary":     {ordinary, 60},
		"some large":   {mixed, 100},
		"only large":   {withBodies(2, func(int) string { return large }), 100},
		"noise":        {withBodies(500, func(int) string { return string(s.noise(200)) }), 100},
		"base64":       {withBodies(500, func(int) string { return `{"k":"` + base64.StdEncoding.EncodeToString(s.noise(300)) + `"}` }), 100},
		"data as keys": {withBodies(3000, func(i int) string { return fmt.Sprintf(`{"k%d":%d}`, i*7919%1500, i%7) }), 100},
		"long runs":    {withBodies(20, func(i int) string { return strings.Repeat(fmt.Sprint(i%9, ",", 9-i%9, ","), 15_000) }), 100},
	} {
		_, bodies := roundTrip(t, c.entries, Best)
		if plain := zip(storeBodies(pointersTo(c.entries))); len(bodies) > len(plain)*c.percent/100+len(c.entries)/2 {
			t.Errorf("%s: %d bytes, against zstd's %d", name, len(bodies), len(plain))
		}
	}
}

// A perfectly regular index needs more memory than its few bytes would earn, so it is padded.
func TestRegularIndexComesBack(t *testing.T) {
	entries := slices.Repeat(sample(1, 1, 1, 0), MaxEntries)
	for i := range entries {
		entries[i].Position.Seq, entries[i].Entities, entries[i].Counts = uint32(i+1), []event.Entity{{Key: fmt.Sprint(i)}}, []uint32{1}
	}
	if index, _ := roundTrip(t, entries, Best); len(index) > len(entries)/4 {
		t.Errorf("%d bytes for %d entries", len(index), len(entries))
	}
}

func TestLargeBase64Shrinks(t *testing.T) {
	s := &sampler{Rand: rand.New(rand.NewPCG(3, 4))}
	entries := withBodies(1, func(int) string { return base64.StdEncoding.EncodeToString(s.noise(event.MaxBody * 3 / 4)) })
	if _, bodies := roundTrip(t, entries, Best); len(bodies) > event.MaxBody*76/100 {
		t.Errorf("%d bytes of %d", len(bodies), event.MaxBody)
	}
}

func TestTooMuchForAModelIsZipped(t *testing.T) {
	entries := withBodies(maxValues/60+2, func(i int) string {
		var body []byte
		for j := range 60 {
			body = fmt.Append(body, ",", 60*i+j)
		}
		return string(body)
	})
	if modelBodies(pointersTo(entries)) != nil {
		t.Error("the model took more values than its limit")
	}
	roundTrip(t, entries, Best)
}

func TestLongListsOfNumbersAreKeptOutOfTheModelAndOrdinaryBodiesAreNot(t *testing.T) {
	for _, list := range []string{"[0" + strings.Repeat(",1,-2", 2500) + "]", `"0` + strings.Repeat(" 1 -2", 2500) + `"`} {
		entries := withBodies(400, func(i int) string { return fmt.Sprintf(`{"n":%d,"samples":%s}`, i, []string{list, "7"}[i%2]) })
		if small, _, _ := bySize(pointersTo(entries)); len(small) <= 200 || len(small) > 220 {
			t.Errorf("%d bodies are modelled, of which 200 are ordinary", len(small))
		}
		roundTrip(t, entries, Best)
	}
}

func TestBodiesPastTheLimitAreRefused(t *testing.T) {
	entries := pointersTo(sample(3, 1, 200, 0))
	entries[9].Body = bytes.Repeat([]byte("x"), maxModelledBody+1)
	size := bodyBytes(entries)
	for _, data := range [][]byte{storeBodies(entries), zip(storeBodies(entries)), modelBodies(entries)} {
		for _, limit := range []int{0, size / 2, size - 1} {
			if err := DecodeBodies(data, entries, limit); !errors.Is(err, ErrTooLarge) {
				t.Errorf("format %d, limit %d of %d: %v", data[0], limit, size, err)
			}
		}
	}
}

func TestEntriesWithNoCanonicalBytesAreRefused(t *testing.T) {
	for name, spoil := range map[string]func(*event.Entry){
		"wide boot":      func(e *event.Entry) { e.ID.Boot = 1 << event.BootBits },
		"long kind":      func(e *event.Entry) { e.Kind = strings.Repeat("k", event.MaxName+1) },
		"missing count":  func(e *event.Entry) { e.Counts = nil },
		"backwards span": func(e *event.Entry) { e.Seen.All = event.Spans{{Term: 1, From: 9, To: 3}} },
	} {
		entries := sample(4, 1, 20, 0)
		spoil(&entries[10])
		if _, err := DecodeIndex(EncodeIndex(entries, Best), firstOf(entries), len(entries)); !errors.Is(err, event.ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAWeightTreeMatchesAPlainList(t *testing.T) {
	r := rand.New(rand.NewPCG(7, 8))
	var u weightTree
	for _, size := range []int{300, 1, 16, 17, 70} { // each reuses the memory of the last
		u.empty()
		var weights []uint32
		for n := range size {
			s, more := r.IntN(n+1), 1+r.Uint32N(9)
			weights = append(weights, r.Uint32N(3))
			u.push(weights[n])
			weights[s] += more
			u.add(symbol(s), more)
			point := r.Uint32N(sum(weights))
			got, before := u.find(point)
			if before != sum(weights[:got]) || before != u.before(got) || point < before || point >= before+weights[got] {
				t.Fatalf("weights %v: %d is in symbol %d, after %d", weights, point, got, before)
			}
		}
	}
}

// A phone chooses its entity keys, and so could make two fields share a context.
func TestAnotherVocabularysSymbolIsRefused(t *testing.T) {
	for _, s := range []symbol{0, 1} { // one that the shared tally lacks, and one that it has
		var m model
		var large, small vocabulary
		m.restart(newEncoder())
		m.choose(&large, 0)
		m.choose(&large, 1, golden)
		m.choose(&small, 0)
		if got, _ := m.choose(&small, s, golden); !m.failed || got >= small.size {
			t.Errorf("symbol %d gave %d of %d, and failed is %v", s, got, small.size, m.failed)
		}
	}
}

func TestSortRowsMatchesAPlainSort(t *testing.T) {
	r := rand.New(rand.NewPCG(5, 6))
	for range 300 {
		c := corpus{classes: 2, counts: make([]uint32, 6)}
		var rows []symbol
		var keys [][]symbol // a row's text so far, backwards, then the text's number and the row's index
		for text := range symbol(r.IntN(12)) {
			past := []symbol{1 + r.Uint32N(2), text}
			for left := r.IntN(20); left >= 0; left-- {
				next := (3 + r.Uint32N(3)*r.Uint32N(2)) * symbol(min(left, 1))
				rows, keys = append(rows, past[0]), append(keys, append(slices.Clone(past), symbol(len(rows))))
				c.counts[past[0]]++
				past = slices.Insert(past, 0, next)
			}
		}
		slices.SortFunc(keys, slices.Compare)
		c.findStarts()
		for i, row := range c.sortRows(rows) {
			if want := keys[i][len(keys[i])-1]; row != want {
				t.Fatalf("rows %v: place %d has row %d, not %d", rows, i, row, want)
			}
		}
	}
}
