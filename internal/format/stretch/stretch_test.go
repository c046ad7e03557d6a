package stretch_test

import (
	"bytes"
	"crypto/ecdh"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
)

var (
	site      = trust.Key{1}
	author, _ = trust.NewSecret(rand.NewChaCha8([32]byte{1}))
)

func writes(from, to uint32) (events []event.Event) {
	for n := from; n <= to; n++ {
		events = append(events, event.Event{
			ID: event.ID{Phone: 7, Boot: 9, Counter: n}, Time: int64(n), Kind: "dose",
			Entities: []event.Entity{{Type: "patient", Key: "P-1"}}, Body: fmt.Appendf(nil, `{"drug":"morphine","mg":%d}`, n),
		})
	}
	return events
}

func TestJoinedStretchesNeedOnlyTheLastSignature(t *testing.T) {
	chain := stretch.Sign(site, author, event.Hash{}, writes(5, 6))
	if chain.Join(stretch.Sign(site, author, chain.Head, writes(8, 8))) {
		t.Fatal("it joined across a hole")
	}
	if !chain.Join(stretch.Sign(site, author, chain.Head, writes(7, 40))) {
		t.Fatal("it did not join the next stretch")
	}
	opened, err := chain.Pack().Open(site, author.Key())
	if err != nil || !reflect.DeepEqual(opened.Events, writes(5, 40)) {
		t.Fatalf("got %d writes, %v", len(opened.Events), err)
	}
}

func TestEveryChainOfAJoinedStretchIsChecked(t *testing.T) {
	forger, _ := trust.NewSecret(rand.NewChaCha8([32]byte{2}))
	for forged := range uint32(4) {
		sign := func(n uint32) stretch.Chain {
			if n == forged {
				return stretch.Sign(site, forger, event.Hash{}, writes(n, n))
			}
			return stretch.Sign(site, author, event.Hash{byte(n % 2)}, writes(n, n))
		}
		chain := sign(1)
		if !chain.Join(sign(2)) || !chain.Join(sign(3)) {
			t.Fatal("it did not join across a break")
		}
		if _, err := chain.Pack().Open(site, author.Key()); (err == nil) != (forged == 0) {
			t.Errorf("with write %d forged: %v", forged, err)
		}
		for from := uint32(1); from <= 3; from++ {
			bundle := stretch.BundleOf([]stretch.Chain{chain.From(from), stretch.Sign(site, author, event.Hash{}, writes(5, 9)).From(7)})
			chains := bundle.Open(site, map[event.PhoneID]trust.Key{7: author.Key()})
			if (len(chains) == 2) != (forged < from) || !reflect.DeepEqual(chains[len(chains)-1].Events, writes(7, 9)) {
				t.Errorf("with write %d forged, a bundle from %d opens as %+v", forged, from, chains)
			}
		}
	}
}

func TestNoChangedBitGivesOtherWrites(t *testing.T) {
	want := writes(3, 5)
	joined := stretch.Sign(site, author, event.Hash{9}, writes(3, 4))
	joined.Join(stretch.Sign(site, author, event.Hash{}, writes(5, 5)))
	data := pack.Encode(joined.Pack())
	for bit := range 8 * len(data) {
		altered := bytes.Clone(data)
		altered[bit/8] ^= 1 << (bit % 8)
		var s stretch.Stretch
		if pack.Decode(altered, &s) != nil {
			continue
		}
		if chain, err := s.Open(site, author.Key()); err == nil && !reflect.DeepEqual(chain.Events, want) {
			t.Fatalf("with bit %d flipped it opens as %+v", bit, chain.Events)
		}
	}
}

func TestAStretchIsGoodOnlyAtItsSiteAndInFull(t *testing.T) {
	chain := stretch.Sign(site, author, event.Hash{}, writes(1, 3))
	if _, err := chain.Pack().Open(trust.Key{2}, author.Key()); !errors.Is(err, stretch.ErrForged) {
		t.Errorf("at another site: %v", err)
	}
	chain.Events = chain.Events[:2]
	if _, err := chain.Pack().Open(site, author.Key()); !errors.Is(err, stretch.ErrForged) {
		t.Errorf("without its last write: %v", err)
	}
	bad := writes(1, 1)
	bad[0].Body = []byte("not JSON")
	if _, err := stretch.Sign(site, author, event.Hash{}, bad).Pack().Open(site, author.Key()); !errors.Is(err, stretch.ErrMalformed) {
		t.Errorf("with a write that no server would stamp: %v", err)
	}
}

func TestOnlyTheHandoverKeyUnlocks(t *testing.T) {
	key, _ := ecdh.X25519().NewPrivateKey(bytes.Repeat([]byte{8}, 32))
	other, _ := ecdh.X25519().NewPrivateKey(bytes.Repeat([]byte{16}, 32))
	lock, _ := stretch.NewKey((*[32]byte)(key.PublicKey().Bytes()), rand.NewChaCha8([32]byte{1}))
	locked, err := stretch.Sign(site, author, event.Hash{}, writes(1, 1)).Pack().Lock(lock, rand.NewChaCha8([32]byte{}))
	if data := pack.Encode(locked); err != nil || bytes.Contains(data, []byte("morphine")) || bytes.Contains(data, []byte("P-1")) {
		t.Fatalf("it can be read: %q, %v", data, err)
	}
	if _, err := locked.Unlock(other); !errors.Is(err, stretch.ErrLocked) {
		t.Errorf("with another key: %v", err)
	}
	unlocked, _ := locked.Unlock(key)
	if _, err := unlocked.Open(site, author.Key()); err != nil {
		t.Error(err)
	}
}

func TestRangesAgreeWithPlainSets(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	var universe []event.ID
	for n := range 48 {
		universe = append(universe, event.ID{Phone: event.PhoneID(1 + n/24), Boot: uint64(n / 12 % 2), Counter: uint32(1 + n%12)})
	}
	draw := func() (ranges stretch.Ranges, plain map[event.ID]int) {
		plain = map[event.ID]int{}
		for range dice.IntN(90) {
			if id := universe[dice.IntN(len(universe))]; dice.IntN(4) > 0 {
				ranges.Add(id)
				plain[id] = 1
			} else {
				ranges.Remove(id)
				delete(plain, id)
			}
		}
		return ranges, plain
	}
	for range 500 {
		a, inA := draw()
		b, inB := draw()
		c, inC := draw()
		check := func(name string, got stretch.Ranges, has func(event.ID) bool) {
			want := slices.DeleteFunc(slices.Clone(universe), func(id event.ID) bool { return !has(id) })
			if !got.Valid() || got.Len() != len(want) || !slices.Equal(slices.Collect(got.All()), want) {
				t.Fatalf("%s of %v and %v is %v", name, a, b, got)
			}
		}
		check("has", a, a.Has)
		check("union", a.Union(b), func(id event.ID) bool { return inA[id]+inB[id] > 0 })
		check("minus", a.Minus(b), func(id event.ID) bool { return inA[id] > inB[id] })
		check("intersect", a.Intersect(b), func(id event.ID) bool { return inA[id]+inB[id] == 2 })
		check("of", a.Of(2), func(id event.ID) bool { return inA[id] == 1 && id.Phone == 2 })
		check("in two", stretch.InAtLeast(2, []stretch.Ranges{a, b, c}), func(id event.ID) bool { return inA[id]+inB[id]+inC[id] >= 2 })
	}
}

func FuzzOpen(f *testing.F) {
	f.Add(pack.Encode(stretch.Sign(site, author, event.Hash{}, writes(1, 30)).Pack()))
	f.Fuzz(func(t *testing.T, data []byte) {
		var s stretch.Stretch
		if pack.Decode(data, &s) != nil {
			return
		}
		if chain, err := s.Open(site, author.Key()); err == nil && !reflect.DeepEqual(chain.Events, writes(1, 30)) {
			t.Fatal("it opens as writes that were not signed")
		}
	})
}
