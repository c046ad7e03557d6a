package roster_test

import (
	"maps"
	"slices"
	"testing"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store/storetest"
)

func TestRecordsAfterADamagedPieceCountOnceItIsFetchedAgain(t *testing.T) {
	s := newSite(t, 1)
	st := s.stored(t)
	want := roster.Load(st, s.key).Vector()
	firstKey := slices.Min(slices.Collect(maps.Keys(st.List())))
	var first roster.Piece
	storetest.Must(t, pack.Load(st, firstKey, &first))
	st.Put(firstKey, nil)

	r := roster.Load(st, s.key)
	storetest.Must(t, r.Merge([]roster.Piece{first}))
	if afterRestart := roster.Load(st, s.key).Vector(); !slices.Equal(afterRestart, want) {
		t.Fatalf("after a restart it has %v, not %v", afterRestart, want)
	}
	if !slices.Equal(r.Vector(), want) {
		t.Errorf("until a restart it has only %v of %v", r.Vector(), want)
	}
}
