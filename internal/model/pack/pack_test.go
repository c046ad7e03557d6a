package pack_test

import (
	"slices"
	"testing"

	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store/memstore"
)

func TestAStoreMayHoldALongerListThanAPeerMaySend(t *testing.T) {
	long, st := make([]int, 1<<17+1), memstore.New()
	st.Put("list", pack.Record(long))
	var got []int
	if err := pack.Load(st, "list", &got); err != nil || !slices.Equal(got, long) {
		t.Errorf("loaded %d of %d items: %v", len(got), len(long), err)
	}
	if pack.Decode(pack.Encode(long), &got) == nil {
		t.Error("a peer's list of that length was read")
	}
}
