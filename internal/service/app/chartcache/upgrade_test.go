package chartcache

import (
	"testing"

	"lifeboat/internal/format/census"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/silence"
	"lifeboat/internal/storage/store/memstore"
)

func TestACacheThatDidNotNoteWhomItHadMetFindsThatOut(t *testing.T) {
	for held, missed := range map[int]bool{0: false, 1: true} {
		st := memstore.New()
		c := open(st)
		read(c, pages()...)
		list := &census.List{}
		list.Header.Held = event.Spans{{Term: term, From: 1, To: 4 * pageSize}}
		c.Adopt(list, 1, "A", 0)
		c.unfollow(c.cards[away])
		c.forget(c.cards[away])
		c.read = progress{Held: c.read.Held, Slices: c.read.Slices} // all that releases up to 0.5.0 stored
		c.Save()

		c = open(st)
		read(c, pages()[held:]...)
		if c.MayHaveMissed(ours) != missed || !c.Card(away).Met || len(c.Unread(pages()[held:])) > 0 {
			t.Errorf("with the pages from %d, it may have missed someone: %v; the dropped card is %+v", held, c.MayHaveMissed(ours), c.Card(away))
		}
		want(t, c, ours, chartOf(ours))
	}
}

func TestTheSilencesThatRelease080StoredAreKept(t *testing.T) {
	stored := map[string]any{"AsOf": 5, "Silences": []any{[]any{7, "A", 10, 20, ours, []byte{1, 2, 3, 4}}}}
	c := open(memstore.New())
	if err := pack.DecodeStored(pack.Encode(stored), c.read.Assurance); err != nil {
		t.Fatal(err)
	}
	want := silence.Silence{Phone: 7, Ward: "A", Knew: 10, Until: 20, Held: ours}
	if got := c.Assurance().Silences; len(got) != 1 || got[0] != want {
		t.Errorf("they are %+v", got)
	}
}
