package run_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
)

// oneKey lets one key seal anything.
type oneKey trust.Key

func (k oneKey) Sealer(event.Term, event.Span) (trust.Key, bool) { return trust.Key(k), true }

// A page is twelve entries by three authors on four patients, sealed.
type page struct {
	entries []event.Entry
	run     run.Run
	keys    oneKey
}

func patient(n int) event.Entity { return event.Entity{Type: "patient", Key: fmt.Sprint(n)} }

func newPage() page {
	secret, _ := trust.NewSecret(rand.NewChaCha8([32]byte{}))
	p := page{keys: oneKey(secret.Key())}
	term := event.NewTerm(1, 0xfffffff8)
	for i := range 12 {
		p.entries = append(p.entries, event.Entry{
			Event: event.Event{
				ID:   event.ID{Phone: event.PhoneID(1 + i%3), Boot: 9, Counter: uint32(1 + i/3)},
				Kind: "note", Entities: []event.Entity{patient(i % 4)}, Body: fmt.Appendf(nil, `{"n":%d}`, i),
			},
			Position: event.Position{Term: term, Seq: uint32(1 + i)}, Counts: []uint32{uint32(1 + i/4)}, Essential: i%5 == 0,
		})
	}
	p.run = run.Signer{Term: term, Secret: secret}.Seal(p.entries, run.Page, codec.Best)
	return p
}

func (p page) slice(tb testing.TB) run.Run {
	tb.Helper()
	unfolded, err := p.run.Unfold()
	if err != nil {
		tb.Fatal(err)
	}
	slice := unfolded.Cut(func(e event.Entity) bool { return e == patient(1) }, 3)
	return slice
}

// receive takes a run as a server does.
func (p page) receive(data []byte) ([]event.Entry, error) {
	var r run.Run
	if err := pack.Decode(data, &r); err != nil {
		return nil, err
	}
	if err := r.Verify(p.keys); err != nil {
		return nil, err
	}
	return r.Open()
}

// mustBeTrue fails unless the bytes are refused or yield only what was sealed.
func (p page) mustBeTrue(t *testing.T, data []byte) {
	t.Helper()
	entries, _ := p.receive(data)
	for i, got := range entries {
		want := p.entries[i]
		if got.Body == nil {
			want.Body = nil
		}
		if !bytes.Equal(got.Append(nil), want.Append(nil)) {
			t.Fatalf("accepted %+v in place of %+v", got, want)
		}
	}
}

func TestEachFormHoldsItsBodies(t *testing.T) {
	p := newPage()
	for name, form := range map[string]struct {
		run   run.Run
		holds func(e event.Entry) bool
	}{
		"whole":      {p.run.Only(run.Whole), func(event.Entry) bool { return true }},
		"index":      {p.run.Only(run.Index), func(event.Entry) bool { return false }},
		"essentials": {p.run.Only(run.Index | run.Essential), func(e event.Entry) bool { return e.Essential }},
		"slice":      {p.slice(t), func(e event.Entry) bool { return e.Entities[0] == patient(1) || e.ID.Phone == 3 }},
	} {
		entries, err := p.receive(pack.Encode(form.run))
		if err != nil || len(entries) != len(p.entries) || form.run.Audit(p.keys) != nil {
			t.Fatalf("%s: %d entries, %v", name, len(entries), err)
		}
		for _, e := range entries {
			if (e.Body != nil) != form.holds(e) {
				t.Errorf("%s: %s has body %q", name, e.Position, e.Body)
			}
		}
	}
}

func TestNoFlippedBitGetsIn(t *testing.T) {
	p := newPage()
	data := pack.Encode(p.slice(t))
	for i := range data {
		flipped := bytes.Clone(data)
		flipped[i] ^= 1 << (i % 8)
		p.mustBeTrue(t, flipped)
	}
}

func TestSliceWithAnEditedBodyIsRefused(t *testing.T) {
	p := newPage()
	slice := p.slice(t)
	var edited []*event.Entry
	for i := range p.entries {
		if e := &p.entries[i]; e.Entities[0] == patient(1) || e.ID.Phone == 3 {
			edited = append(edited, e)
		}
	}
	edited[0].Body = []byte(`{"n":99}`)
	slice.Slice.Bodies = codec.EncodeBodies(edited, codec.Best)
	if _, err := p.receive(pack.Encode(slice)); !errors.Is(err, run.ErrForged) {
		t.Fatalf("got %v", err)
	}
}

func TestAuthorHeadsRefuteAnEditedResend(t *testing.T) {
	p := newPage()
	witness := p.run.Only(run.Naming)
	if right, wrong := witness.CheckAuthors(p.entries); len(wrong) != 0 || len(right) != len(p.entries) {
		t.Fatalf("refuted the true entries at %v", wrong)
	}
	p.entries[4].Body = []byte(`{"n":99}`)
	if _, wrong := witness.CheckAuthors(p.entries); len(wrong) != 4 || wrong[1] != p.entries[4].Position {
		t.Fatalf("refuted %v, not the second author's four entries", wrong)
	}
}

func FuzzRun(f *testing.F) {
	p := newPage()
	f.Add(pack.Encode(p.run))
	f.Add(pack.Encode(p.slice(f)))
	f.Fuzz(p.mustBeTrue)
}
