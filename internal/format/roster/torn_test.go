package roster_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/storage/store/memstore"
)

// stored is a site's roster on a disk, one piece to a record.
func (s site) stored(t *testing.T) *memstore.Store {
	t.Helper()
	st := memstore.New()
	if err := roster.Load(st, s.key).Merge(s.pieces); err != nil || st.Sync() != nil {
		t.Fatal(err)
	}
	return st
}

// A compaction drops a damaged record, and the next start has no report of it.
func TestARosterKnowsWhenAnyPieceHasVanished(t *testing.T) {
	s := newSite(t, 1)
	intact := s.stored(t)
	if roster.Load(intact, s.key).Torn() {
		t.Fatal("an intact roster is torn")
	}
	for key := range intact.List() {
		st := intact.Clone()
		st.Delete(key)
		r := roster.Load(st, s.key)
		short := !slices.Equal(r.Vector(), s.full.Vector())
		if err := roster.Verify(st, s.key); r.Torn() != short || (err != nil) != short {
			t.Errorf("without %q it holds %v; torn is %v, and verify says %v", key, r.Vector(), r.Torn(), err)
		}
		if err := r.Merge(s.full.Beyond(r.Vector())); err != nil || roster.Load(st, s.key).Torn() {
			t.Errorf("without %q it is not mended by another copy: %v", key, err)
		}
	}
}

func TestDamageThatTakesTheCountTooLeavesARosterTorn(t *testing.T) {
	s := newSite(t, 1)
	for seed := range uint64(200) {
		dice := rand.New(rand.NewPCG(seed, 0))
		st := s.stored(t)
		lost := st.Corrupt(dice, 2)
		st.Crash(dice)
		if r := roster.Load(st, s.key); !r.Torn() {
			t.Fatalf("without %q it holds %v, and is not torn", lost, r.Vector())
		}
	}
}
