package chartcache

import (
	"slices"
	"testing"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

func TestALostPageIsRuledOutOnlyAsFarAsThePhoneHadReadIt(t *testing.T) {
	lost := event.Spans{pages()[1].Span}
	for lastRead, want := range map[uint32]event.Spans{
		pageSize:     lost,
		pageSize + 3: {{Term: term, From: pageSize + 4, To: 2 * pageSize}},
		2 * pageSize: nil,
	} {
		c := open(memstore.New())
		read(c, item(1, lastRead, run.Whole))
		c.FileChart(phone.Chart{Chart: wire.Chart{Entity: ours, Recent: 1, Sought: lost}}, 0)
		if got := c.Sought(ours); !slices.Equal(got, want) {
			t.Errorf("having read up to %d, it doubts %v, want %v", lastRead, got, want)
		}
	}
}
