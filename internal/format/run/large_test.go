package run_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
)

// withPhotos is a page of two patients' entries, with large bodies at some places.
func withPhotos(length int, places ...int) []event.Entry {
	term := event.NewTerm(1, 1).WithPageSize(256)
	entries := make([]event.Entry, length)
	for i := range entries {
		e := &entries[i]
		e.ID = event.ID{Phone: 1, Boot: 1, Counter: uint32(i + 1)}
		e.Position = event.Position{Term: term, Seq: uint32(i + 1)}
		e.Kind = "note"
		e.Entities = []event.Entity{{Type: "patient", Key: fmt.Sprint(i % 2)}}
		e.Counts = []uint32{uint32(i/2 + 1)}
		e.Body = fmt.Appendf(nil, `{"n":%d}`, i)
		if slices.Contains(places, i) {
			e.Body = fmt.Appendf(nil, `{"n":"%0*d"}`, run.LargeBody, i)
		}
	}
	return entries
}

func apartSigner(entries []event.Entry) run.Signer {
	secret, _ := trust.NewSecret(rand.NewChaCha8([32]byte{})) // that source cannot fail
	return run.Signer{Term: entries[0].Position.Term, Secret: secret, HoldsApart: true}
}

func TestAPageLeavesOutItsLargeBodies(t *testing.T) {
	entries := withPhotos(10, 0, 4, 9)
	runs := apartSigner(entries).SealAll(entries, run.Page, codec.Best)
	page := runs[0].Only(run.Whole)
	if len(runs) != 4 || !slices.Equal(page.Omitted(), []uint16{0, 4, 9}) {
		t.Fatalf("%d runs, and the first leaves out %v", len(runs), page.Omitted())
	}
	if err := page.CheckChains(); err != nil {
		t.Fatal(err)
	}
	got := make([][]byte, len(entries))
	for _, r := range runs {
		opened, err := r.Open()
		if err != nil {
			t.Fatal(err)
		}
		for _, e := range opened {
			got[e.Position.Seq-1] = append(got[e.Position.Seq-1], e.Body...)
		}
	}
	for i, e := range entries {
		if !bytes.Equal(got[i], e.Body) {
			t.Errorf("the runs do not give body %d exactly once", i)
		}
	}
}

func TestAPageWithNoLargeBodyIsUnchanged(t *testing.T) {
	entries := withPhotos(10, 3)
	entries[3].Essential = true
	for _, parts := range []run.Parts{run.Page, run.Whole, run.Naming} {
		apart := apartSigner(entries).SealAll(entries, parts, codec.Best)
		signer := apartSigner(entries)
		signer.HoldsApart = false
		inside := signer.SealAll(entries, parts, codec.Best)
		if !bytes.Equal(pack.Encode(apart), pack.Encode(inside)) {
			t.Errorf("parts %b differ", parts)
		}
	}
}

func TestASliceIsProvedWithoutItsLargeBodies(t *testing.T) {
	entries := withPhotos(10, 4, 5)
	page, err := apartSigner(entries).SealAll(entries, run.Page, codec.Best)[0].Only(run.Whole).Unfold()
	if err != nil {
		t.Fatal(err)
	}
	slice := page.Cut(func(e event.Entity) bool { return e.Key == "0" }, 0)
	opened, err := slice.Open()
	if err != nil {
		t.Fatal(err)
	}
	for i, e := range opened {
		if held := e.Body != nil; held != (i%2 == 0 && i != 4) {
			t.Errorf("body %d: held is %t", i, held)
		}
	}
	for _, at := range []int{0, 1, 2, 3} { // the count, the place and the digest of the first body that is left out
		slice.Slice.Bodies[at] ^= 0x40
		if _, err := slice.Open(); !errors.Is(err, run.ErrForged) {
			t.Errorf("with byte %d altered: %v", at, err)
		}
		slice.Slice.Bodies[at] ^= 0x40
	}
}

func TestARunLeavesOutNoMoreThanAKeyCanList(t *testing.T) {
	var places []int
	for i := range run.MaxApart + 5 {
		places = append(places, 2*i)
	}
	entries := withPhotos(2*len(places), places...)
	var omitted []int
	for _, r := range apartSigner(entries).SealAll(entries, run.Page, codec.Quick) {
		if r.Parts().Has(run.Paged) {
			omitted = append(omitted, len(r.Omitted()))
		}
	}
	if !slices.Equal(omitted, []int{run.MaxApart, 5}) {
		t.Fatalf("the runs leave out %v", omitted)
	}
}
