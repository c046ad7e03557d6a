package share

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"reflect"
	"testing"

	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/memstore"
)

var term = event.NewTerm(1, 1).WithPageSize(64)

type oneKey struct{ trust.Key }

func (k oneKey) Sealer(event.Term, event.Span) (trust.Key, bool) { return k.Key, true }

func signerOf(seed byte) run.Signer {
	secret, _ := trust.NewSecret(rand.NewChaCha8([32]byte{seed}))
	return run.Signer{Term: term, Secret: secret}
}

// pageOf is a page with parts of about the proportions of a real one. Coding does not look inside them.
func pageOf(number uint32, size int) run.Run {
	random := rand.NewChaCha8([32]byte{byte(number)})
	r := run.Run{Seal: run.Seal{Term: term, From: 64*number + 1, To: 64*number + 64}}
	_, _ = random.Read(r.Seal.Signature[:])
	for i, part := range []int{size * 14 / 100, size * 4 / 100, size * 82 / 100} {
		r.Data[i] = make([]byte, part+1)
		_, _ = random.Read(r.Data[i])
	}
	return r
}

func sharesOf(c *Coder, firstPhone int, counts ...int) (held []Held) {
	for i, count := range counts {
		phone := event.PhoneID(firstPhone + i)
		held = append(held, Held{Phone: phone, Share: c.Share(phone, count, signerOf(1))})
	}
	return held
}

func TestAnyEnoughSymbolsReturnTheLayer(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 30 {
		page, layer := pageOf(1, random.IntN(1<<random.IntN(18))), Layers[random.IntN(2)]
		var counts []int
		for left := Enough; left > 0; left -= counts[len(counts)-1] {
			counts = append(counts, min(left, 1+random.IntN(Half)))
		}
		got, err := Decode(sharesOf(NewCoder(page, layer), random.IntN(1<<30), counts...))
		if err != nil || !reflect.DeepEqual(got, page.Only(layer.Parts())) {
			t.Fatalf("shares of %v symbols gave another run, or %v", counts, err)
		}
	}
}

func TestTooFewSymbolsAndRepeatedOnesDecodeNothing(t *testing.T) {
	c := NewCoder(pageOf(1, 5000), Rest)
	short := sharesOf(c, 1, Half, K-Half-1)
	if _, err := Decode(short); !errors.Is(err, ErrTooFew) {
		t.Errorf("one symbol short: %v", err)
	}
	if _, err := Decode(append(short, short[0])); !errors.Is(err, ErrTooFew) {
		t.Errorf("with a clone's share as well: %v", err)
	}
}

func TestOneBadBitSpoilsTheBlockAndItsProofNamesTheShare(t *testing.T) {
	held := sharesOf(NewCoder(pageOf(1, 5000), Rest), 1, Quarter, Quarter, Quarter, Quarter, Quarter)
	held[2].Share.Symbols[77] ^= 4
	if _, err := Decode(held); !errors.Is(err, ErrSpoiled) {
		t.Errorf("decoding gave %v", err)
	}
	for i, h := range held {
		if proved := h.Share.Proved(h.Phone, oneKey{signerOf(1).Secret.Key()}); proved != (i != 2) {
			t.Errorf("share %d: proved is %v", i, proved)
		}
	}
}

func TestAProofSurvivesDroppingSymbolsAndServesOnePhoneAndSite(t *testing.T) {
	c, keys := NewCoder(pageOf(1, 5000), Essentials), oneKey{signerOf(1).Secret.Key()}
	s := c.Share(7, Quarter, signerOf(1)).First(20).First(3)
	if !s.Proved(7, keys) || !bytes.Equal(s.Symbols, c.Share(7, 3, signerOf(2)).Symbols) {
		t.Error("a share that has been cut twice is not the first three symbols, with a good proof")
	}
	if s.Proved(8, keys) || s.Proved(7, oneKey{signerOf(2).Secret.Key()}) {
		t.Error("the proof holds for another phone, or another server")
	}
}

// A sum of pieces that are mostly zeros, with no wrapping, would be mostly zeros too.
func TestSymbolsLookRandomWhateverThePageHolds(t *testing.T) {
	page := pageOf(1, 0)
	page.Data[2] = make([]byte, 1<<18)
	s := NewCoder(page, Rest).Share(1, Half, signerOf(1))
	var counts [256]int
	for _, b := range s.Symbols {
		counts[b]++
	}
	for b, n := range counts {
		if even := len(s.Symbols) / 256; n < even*3/4 || n > even*5/4 {
			t.Fatalf("byte %d comes %d times in %d", b, n, len(s.Symbols))
		}
	}
}

// Shares are stored for a mission, so every later version must make and read the same symbols.
func TestSymbolsNeverChange(t *testing.T) {
	sum := sha256.Sum256(NewCoder(pageOf(1, 5000), Rest).Share(0x01020304, 3, signerOf(1)).Symbols)
	if got := hex.EncodeToString(sum[:]); got != "672a23168a93f5c50de358bc92e4978803c02fd3bcc369662062d557d251f906" {
		t.Errorf("the symbols hash to %s", got)
	}
}

func TestAStoreKeepsOneShareOfEachBlockAndSumsThemUp(t *testing.T) {
	disk := memstore.New()
	s := Open(disk)
	var seals uint64
	for number := range uint32(3) {
		share := NewCoder(pageOf(number, 500), Rest).Share(1, 9, signerOf(1))
		s.Put(share)
		seals += share.Block.Seal
	}
	last, _ := s.Read(s.Items()[2])
	s.Put(last.First(4))
	want := Holdings{
		{Layer: Rest, Count: 9, Spans: event.Spans{{Term: term, From: 1, To: 128}}, Seals: seals - last.Block.Seal},
		{Layer: Rest, Count: 4, Spans: event.Spans{last.Block.Span}, Seals: last.Block.Seal},
	}
	reopened := Open(disk)
	if !reflect.DeepEqual(reopened.Holdings(), want) || reopened.Bytes() != s.Bytes() || len(disk.List()) != 3 {
		t.Errorf("the store holds %+v in %d records", reopened.Holdings(), len(disk.List()))
	}
	if items := reopened.InPage(last.Block.Span); len(items) != 1 || items[0].Count != 4 {
		t.Errorf("the last page has %+v", items)
	}
}

func BenchmarkPage(b *testing.B) {
	page := pageOf(1, 410_000)
	for _, layer := range Layers {
		c, name := NewCoder(page, layer), []string{"essentials", "rest"}[layer]
		b.Run("share/"+name, func(b *testing.B) {
			for b.Loop() {
				c.Share(1, Quarter, signerOf(1))
			}
		})
		held := sharesOf(c, 1, Quarter, Quarter, Quarter, Quarter, 2)
		b.Run("decode/"+name, func(b *testing.B) {
			for b.Loop() {
				if _, err := Decode(held); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
