package post_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"lifeboat/internal/format/post"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

var (
	site      = trust.Key{1}
	author, _ = trust.NewSecret(rand.NewChaCha8([32]byte{1}))
)

func dose(n uint32) post.Post {
	return post.Sign(site, author, &event.Event{
		ID: event.ID{Phone: 1, Boot: 1, Counter: n}, Kind: "drug_dose", Entities: []event.Entity{{Type: "patient", Key: "P-1"}},
		Body: fmt.Appendf(nil, `{"drug":"morphine","route":"IV","given":true,"dose":"%d mg"}`, n),
	})
}

func TestNoBitOfAPostCanBeChanged(t *testing.T) {
	good := dose(1)
	if _, err := good.Event(); err != nil || !good.SignedBy(site, author.Key()) || good.SignedBy(trust.Key{2}, author.Key()) {
		t.Fatalf("a post should be good at its own site alone: %v", err)
	}
	for bit := range 8 * len(good) {
		changed := slices.Clone(good)
		changed[bit/8] ^= 1 << (bit % 8)
		if _, err := changed.Event(); err == nil && changed.SignedBy(site, author.Key()) {
			t.Fatalf("bit %d can be changed", bit)
		}
	}
}

func TestLaterBatchesAreCompressedAgainstEarlierOnes(t *testing.T) {
	var sender, receiver post.Stream
	for n := range uint32(1000) {
		batch := []post.Post{dose(n + 1)}
		signatures, packed := sender.Pack(batch)
		if got, err := receiver.Unpack(signatures, packed); err != nil || !reflect.DeepEqual(got, batch) {
			t.Fatalf("batch %d came as %q: %v", n, got, err)
		}
		if n > 0 && len(packed) > (len(batch[0])-len(signatures))/2 {
			t.Fatalf("batch %d takes %d bytes", n, len(packed))
		}
	}
}

func TestABatchThatExpandsPastTheLimitIsRefused(t *testing.T) {
	packed := new(post.NewsStream).Compress(bytes.Repeat([]byte{1}, post.MaxBatchBytes+1))
	if _, err := new(post.NewsStream).Expand(packed); err == nil {
		t.Fatal("it was expanded")
	}
	signatures, packed := new(post.Stream).Pack(slices.Repeat([]post.Post{dose(1)}, post.MaxBatchBytes/len(dose(1))+1))
	if _, err := new(post.Stream).Unpack(signatures, packed); err == nil {
		t.Fatal("its posts were unpacked")
	}
}

func FuzzUnpack(f *testing.F) {
	signatures, packed := new(post.Stream).Pack([]post.Post{dose(1), dose(2)})
	f.Add(signatures, packed)
	f.Fuzz(func(t *testing.T, signatures, packed []byte) {
		posts, _ := new(post.Stream).Unpack(signatures, packed)
		for _, p := range posts {
			if e, err := p.Event(); err == nil && p.SignedBy(site, author.Key()) && !bytes.Equal(p, dose(e.ID.Counter)) {
				t.Fatal("a post that nobody signed is taken")
			}
		}
	})
}

func TestASenderMayShortenItsStreamAtAnyTime(t *testing.T) {
	var out, in post.Stream
	for n := range 200 {
		out.Short = n/50%2 == 1
		batch := slices.Repeat([]post.Post{dose(uint32(n%40 + 1))}, 10)
		if got, err := in.Unpack(out.Pack(batch)); err != nil || !reflect.DeepEqual(got, batch) {
			t.Fatalf("batch %d is %q: %v", n, got, err)
		}
	}
}
