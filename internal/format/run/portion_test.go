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
	"lifeboat/internal/storage/store/storetest"
)

const wardPhones = 12

// wardPage is a page of drawn writes. Some are about two entities, and some have bodies that are held apart.
func wardPage(t *testing.T, seed uint64) *run.Unfolded {
	random := rand.New(rand.NewPCG(seed, 0))
	entries := withPhotos(256, random.Perm(256)[:seed%3]...)
	for i := range entries {
		e := &entries[i]
		e.ID.Phone = event.PhoneID(1 + random.IntN(wardPhones))
		e.Entities = []event.Entity{patient(random.IntN(1 + random.IntN(60)))}
		if seed%2 == 1 && random.IntN(8) == 0 {
			e.Entities = append(e.Entities, event.Entity{Type: "unit", Key: fmt.Sprint(random.IntN(20))})
			e.Counts = append(e.Counts, 1)
		}
	}
	page, err := apartSigner(entries).SealAll(entries, run.Page, codec.Best)[0].Only(run.Whole).Unfold()
	storetest.Must(t, err)
	return page
}

func touchedBy(page *run.Unfolded, phone event.PhoneID) func(event.Entity) bool {
	return func(entity event.Entity) bool {
		return slices.ContainsFunc(page.Entries, func(e event.Entry) bool { return e.ID.Phone == phone && slices.Contains(e.Entities, entity) })
	}
}

func bodiesIn(t *testing.T, r run.Run) (held []event.Position) {
	t.Helper()
	var read run.Run
	storetest.Must(t, pack.Decode(pack.Encode(r), &read))
	entries, err := read.Open()
	storetest.Must(t, err)
	for _, e := range entries {
		if e.Body != nil {
			held = append(held, e.Position)
		}
	}
	return held
}

func TestThePortionsMakeThePageAndOverlapOnlyWhereEntitiesDo(t *testing.T) {
	for seed := range uint64(12) {
		page := wardPage(t, seed)
		copies := map[event.Position]int{}
		for phone := event.PhoneID(1); phone <= wardPhones; phone++ {
			portion, err := page.Cut(touchedBy(page, phone), phone).Portion(phone)
			storetest.Must(t, err)
			for _, at := range bodiesIn(t, portion) {
				copies[at]++
			}
		}
		for _, e := range page.Entries {
			if n := copies[e.Position]; e.Body != nil && (n == 0 || n > len(e.Entities)) {
				t.Fatalf("seed %d: %s is in %d portions", seed, e.Position, n)
			}
		}
	}
}

// A slice that was cut for no author has the form that 0.4.0 stored.
func TestASliceWithNoPortionApartHoldsAndGivesTheSame(t *testing.T) {
	apart := 0
	for seed := range uint64(6) {
		page := wardPage(t, seed)
		for phone := event.PhoneID(1); phone <= wardPhones; phone++ {
			earlier := page.Cut(touchedBy(page, phone), 0)
			slice := page.Cut(touchedBy(page, phone), phone)
			if earlier.Slice.Portion != nil || !slices.Equal(bodiesIn(t, earlier), bodiesIn(t, slice)) {
				t.Fatalf("seed %d: phone %d's two slices differ", seed, phone)
			}
			if slice.Slice.Portion == nil {
				continue
			}
			apart++
			cut, err := earlier.Portion(phone)
			if err != nil || !bytes.Equal(pack.Encode(cut.Slice), pack.Encode(slice.Slice.Portion)) {
				t.Fatalf("seed %d: phone %d cuts another portion than it would have stored: %v", seed, phone, err)
			}
		}
	}
	if apart == 0 {
		t.Error("no slice had a portion")
	}
}

func TestAStoredPortionIsHandedOverWithoutDecoding(t *testing.T) {
	slice := newPage().sliceWithPortion(t)
	slice.Data[0] = []byte("no index")
	slice.Slice.Bodies = []byte("no bodies")
	if portion, err := slice.Portion(1); err != nil || portion.Slice != slice.Slice.Portion {
		t.Errorf("got %v, %v", portion.Slice, err)
	}
}

func (p page) sliceWithPortion(t *testing.T) run.Run {
	page, err := p.run.Unfold()
	storetest.Must(t, err)
	slice := page.Cut(func(e event.Entity) bool { return e == patient(1) }, 1)
	if slice.Slice.Portion == nil {
		t.Fatal("the slice has no portion")
	}
	return slice
}

func TestNoFlippedBitGetsInThroughAPortion(t *testing.T) {
	p := newPage()
	data := pack.Encode(p.sliceWithPortion(t))
	for i := range 8 * len(data) {
		flipped := bytes.Clone(data)
		flipped[i/8] ^= 1 << (i % 8)
		p.mustBeTrue(t, flipped)
	}
}

func TestAPortionCannotGiveABodyThatItsSliceLeavesOut(t *testing.T) {
	entries := withPhotos(4, 0)
	page, err := apartSigner(entries).SealAll(entries, run.Page, codec.Best)[0].Only(run.Whole).Unfold()
	storetest.Must(t, err)
	slice := page.Cut(func(event.Entity) bool { return true }, 1)
	// The portion's list leaves out a true entry in place of the photo, which it then forges.
	digest := event.Digest(entries[1].Append(nil))
	entries[0].Body = []byte(`{"n":"forged"}`)
	bodies := codec.EncodeBodies([]*event.Entry{&entries[0], &entries[2]}, codec.Quick)
	slice.Slice.Portion.Bodies = slices.Concat([]byte{1, 0, 1}, digest[:], bodies)
	slice.Slice.Chains = run.ChainSet{1}
	if _, err := slice.Open(); !errors.Is(err, run.ErrForged) {
		t.Errorf("got %v", err)
	}
}
