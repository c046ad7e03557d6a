package share

import (
	"testing"

	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store/memstore"
)

func TestTheBestOfTwoLengthsOutlivesACrash(t *testing.T) {
	const long, short = 9, 4
	sound := func(s Share) bool { return s.Proved(1, oneKey{signerOf(1).Secret.Key()}) }
	cases := map[string]struct {
		harm func(*Held) []byte
		want int
	}{
		"both are sound":        {func(h *Held) []byte { return pack.Record(h.Share) }, long},
		"the longer is damaged": {func(*Held) []byte { return []byte("rot") }, short},
		"the longer is forged":  {func(h *Held) []byte { spoil(h, 2); return pack.Record(h.Share) }, short},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			disk, held := memstore.New(), sharesOf(NewCoder(pageOf(1, 500), Rest), 1, long)[0]
			Open(disk).Put(held.Share.First(short))
			longKey := Item{Block: held.Share.Block, Count: long}.key()
			disk.Put(longKey, c.harm(&held))
			s := Open(disk)

			disk.FailReads(func(key string) bool { return key == longKey })
			s.Settle(sound)
			if len(disk.List()) != 2 || s.Items()[0].Count != short {
				t.Fatalf("while the longer cannot be read, %d records are left, and %+v is used", len(disk.List()), s.Items())
			}
			disk.FailReads(nil)
			s.Settle(sound)
			if len(disk.List()) != 1 || s.Items()[0].Count != c.want || s.Bytes() != Open(disk).Bytes() {
				t.Errorf("%d records are left, and %+v is used", len(disk.List()), s.Items())
			}
		})
	}
}
